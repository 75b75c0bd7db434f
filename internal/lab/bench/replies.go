package bench

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

const (
	// aftermath is how long after a server fault ends refusals are still put down to it.
	aftermath = 10 * time.Second
	// runGap is the longest time between the sending of two refused queries of one run.
	runGap = 100 * time.Millisecond
)

// Percentiles describe a set of durations.
type Percentiles struct {
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// DeadlineTimes are the reply times of the queries with one deadline.
type DeadlineTimes struct {
	DeadlineMs int `json:"deadline_ms"`
	Queries    int `json:"queries"`
	Percentiles
}

// Second counts the queries that were sent in one second, and those answered in time or replied to late.
type Second struct {
	Queries int `json:"queries"`
	Answers int `json:"answers"`
	Late    int `json:"late"`
}

// FaultEffect is the refusals from the start of a server fault until its aftermath ends or the next one starts.
type FaultEffect struct {
	Kind workload.Kind `json:"kind"`
	// Server is 0 for a blackout.
	Server   int     `json:"server"`
	AtS      float64 `json:"at_s"`
	ForS     float64 `json:"for_s"`
	Refusals int     `json:"refusals"`
	// LongestRunMs is measured between the sending of a run's first and last query.
	LongestRunMs float64 `json:"longest_refusal_run_ms"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// percentiles sorts its argument.
func percentiles(times []time.Duration) Percentiles {
	if len(times) == 0 {
		return Percentiles{}
	}
	slices.Sort(times)
	at := func(perMille int) float64 { return milliseconds(times[(len(times)*perMille+999)/1000-1]) }
	return Percentiles{at(500), at(990), at(999), at(1000)}
}

func refused(r *check.Record) bool { return r.Reply != nil && r.Reply.Status != api.Answer }

func bySecond(records []check.Record) (seconds []Second) {
	for i := range records {
		r := &records[i]
		at := int(r.Sent / time.Second)
		for len(seconds) <= at {
			seconds = append(seconds, Second{})
		}
		seconds[at].Queries++
		switch {
		case r.Overdue() || refused(r) && r.Reply.Reason == api.NoServer:
			seconds[at].Late++
		case r.Reply != nil && !refused(r):
			seconds[at].Answers++
		}
	}
	return seconds
}

func (r *Report) addReplies(records []check.Record, from time.Duration) {
	r.RefusalsByReason, r.LeastSpareMs = map[api.Reason]int{}, api.MaxDeadlineMs
	var all []time.Duration
	byDeadline, answers := map[int][]time.Duration{}, 0
	for i := range records {
		c := &records[i]
		r.LeastSpareMs = min(r.LeastSpareMs, float64(c.Request.DeadlineMs)-milliseconds(c.Received-c.Sent))
		if refused(c) {
			r.RefusalsByReason[c.Reply.Reason]++
		}
		if c.Sent < from {
			continue
		}
		if c.Reply != nil && !refused(c) {
			answers++
		}
		all = append(all, c.Received-c.Sent)
		byDeadline[c.Request.DeadlineMs] = append(byDeadline[c.Request.DeadlineMs], c.Received-c.Sent)
	}
	r.AnswerShare = float64(answers) / float64(max(1, len(all)))
	r.Percentiles = percentiles(all)
	for _, deadline := range slices.Sorted(maps.Keys(byDeadline)) {
		times := byDeadline[deadline]
		r.ByDeadline = append(r.ByDeadline, DeadlineTimes{deadline, len(times), percentiles(times)})
	}
}

func faultEffects(records []check.Record, faults []workload.Fault) []FaultEffect {
	faults = slices.DeleteFunc(slices.Clone(faults), func(f workload.Fault) bool { return f.Kind.InField() })
	slices.SortFunc(faults, func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
	var refusals []*check.Record
	for i := range records {
		if refused(&records[i]) {
			refusals = append(refusals, &records[i])
		}
	}
	slices.SortFunc(refusals, func(a, b *check.Record) int { return cmp.Compare(a.Sent, b.Sent) })
	effects := []FaultEffect{}
	for i, f := range faults {
		until := f.At + f.For + aftermath
		if next := slices.IndexFunc(faults[i:], func(g workload.Fault) bool { return g.At >= f.At+f.For && g.At > f.At }); next > 0 {
			until = min(until, faults[i+next].At)
		}
		e := FaultEffect{Kind: f.Kind, Server: f.Server, AtS: f.At.Seconds(), ForS: f.For.Seconds()}
		var first, last time.Duration
		for _, r := range refusals {
			if r.Received < f.At || r.Received >= until {
				continue
			}
			if e.Refusals++; e.Refusals == 1 || r.Sent-last > runGap {
				first = r.Sent
			}
			last = r.Sent
			e.LongestRunMs = max(e.LongestRunMs, milliseconds(last-first))
		}
		effects = append(effects, e)
	}
	return effects
}
