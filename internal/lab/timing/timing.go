// Package timing says where the time of a run on separate machines went: in each phase, and in single queries.
// It puts beside each figure a limit, which no design could beat with that field and that network.
// journal/checking/where-the-time-goes.md says how each is counted.
package timing

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/hostlog"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
)

// settling is how long after a fault a run is not yet steady.
const settling = 10 * time.Second

// Logs is what the hosts noted of themselves.
type Logs struct {
	*hostlog.Run
	// Outages are the faults that the logs show.
	Outages []workload.Fault
	// CPU is by the host's name.
	CPU map[string]hostlog.CPULog
}

// ReadLogs adds the hosts' samples from the folder of results.
func ReadLogs(dir string, run *hostlog.Run, outages []workload.Fault) (logs *Logs, err error) {
	logs = &Logs{Run: run, Outages: outages, CPU: map[string]hostlog.CPULog{}}
	for _, host := range run.Present() {
		if logs.CPU[host.Name], err = hostlog.ReadCPU(host.File(dir, launch.CPUFile)); err != nil {
			return nil, err
		}
	}
	return logs, nil
}

// Table is where a run's time went.
type Table struct {
	// TripMs is the median of the hosts' quickest round trips to the first sender. The limits take it for that of every link.
	TripMs float64 `json:"trip_ms"`
	Phases []Phase `json:"phases"`
	// The steady state lasts SteadyS. It leaves out the warm-up, each fault, and the 10 s after that.
	SteadyS  float64   `json:"steady_s"`
	Steady   RoleCores `json:"steady"`
	Requests []Class   `json:"requests"`
}

// Cores is the shares of some machines' time. They add up to 1, or are all zero if nothing was measured.
type Cores struct {
	Computing float64 `json:"computing"`
	Sending   float64 `json:"sending"`
	OnDisk    float64 `json:"on_disk"`
	Stolen    float64 `json:"stolen"`
	Idle      float64 `json:"idle"`
}

// RoleCores has the shares of each role's machines together.
type RoleCores map[launch.Role]Cores

func coresOf(cpu hostlog.CPU) Cores {
	share := func(use hostlog.Use) float64 { return rounded(cpu.Share(use)) }
	return Cores{share(hostlog.Computing), share(hostlog.Sending), share(hostlog.OnDisk), share(hostlog.Stolen), share(hostlog.Idle)}
}

// span is counted from time zero.
type span struct{ from, until time.Duration }

func (s span) holds(at time.Duration) bool { return s.from <= at && at < s.until }
func (s span) overlaps(other span) bool    { return s.from < other.until && other.from < s.until }

func spanOf(f workload.Fault) span { return span{f.At, f.At + f.For} }

// study is all that is known of a run.
type study struct {
	*Logs
	run    *check.Run
	trip   time.Duration
	hosts  []*host
	fields []*host
}

// Measure takes the readings of each field host that was not lost, in order, and the time over which queries were sent.
func Measure(logs *Logs, run *check.Run, readings [][]sim.Reading, length time.Duration) *Table {
	s := &study{Logs: logs, run: run, trip: tripOf(logs.Machines())}
	s.meetHosts(readings)
	steady := steadySpans(run.Faults, span{run.WarmUp, length})
	t := &Table{TripMs: ms(s.trip), Phases: s.phases(), Steady: s.cores(func(*host) []span { return steady }), Requests: s.requests(steady)}
	for _, part := range steady {
		t.SteadyS += (part.until - part.from).Seconds()
	}
	return t
}

func tripOf(machines []hostlog.Machine) time.Duration {
	var trips []time.Duration
	for _, m := range machines {
		if m.Before != nil && m.Before.WithinMs > 0 {
			trips = append(trips, time.Duration(2*m.Before.WithinMs*float64(time.Millisecond)))
		}
	}
	slices.Sort(trips)
	return percentile(trips, 50)
}

func steadySpans(faults []workload.Fault, rest span) (steady []span) {
	for _, f := range slices.SortedFunc(slices.Values(faults), func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) }) {
		if until := min(f.At, rest.until); until > rest.from {
			steady = append(steady, span{rest.from, until})
		}
		rest.from = max(rest.from, f.At+f.For+settling)
	}
	if rest.from < rest.until {
		steady = append(steady, rest)
	}
	return steady
}

// cores adds up, for each role, its hosts' time in the spans that are given for each.
func (s *study) cores(spansOf func(*host) []span) RoleCores {
	sums := map[launch.Role]hostlog.CPU{}
	for _, h := range s.hosts {
		sum := sums[h.Role]
		for _, part := range spansOf(h) {
			sum.Add(s.cpu(h, part), 1)
		}
		sums[h.Role] = sum
	}
	shares := RoleCores{}
	for role, sum := range sums {
		shares[role] = coresOf(sum)
	}
	return shares
}

func (s *study) cpu(h *host, during span) hostlog.CPU {
	return s.CPU[h.Name].Between(s.Zero.Add(during.from), s.Zero.Add(during.until))
}

// percentile is the first of a sorted list that has so many in a hundred at or before it.
func percentile[T any](sorted []T, percent int) (none T) {
	if len(sorted) == 0 {
		return none
	}
	return sorted[(len(sorted)*percent+99)/100-1]
}

func rounded(v float64) float64  { return math.Round(v*1000) / 1000 }
func ms(d time.Duration) float64 { return rounded(d.Seconds() * 1000) }
