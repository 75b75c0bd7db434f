package check

import (
	"encoding/binary"
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

const (
	blackoutGrace = 10 * time.Second
	// recovery is how long before a query a fault keeps a sensor from being prompt.
	recovery = 3 * time.Second
	// unreachableAfter is how long a sensor may be overdue before it must stand at its limits.
	unreachableAfter = 5 * time.Second
	// overdueAfter is the most that a server may wait for a sample, beyond its round trip, before calling it overdue.
	overdueAfter = time.Second
)

// faults says what the workload's faults excuse, and which sensors they put out of reach.
type faults struct {
	sensors    []inventory.Sensor
	clockError time.Duration
	excused    []period
	field      []fieldFault
}

type period struct{ from, until time.Duration }

func (p period) touches(other period) bool { return p.from <= other.until && other.from <= p.until }

func (p period) covers(inner period) bool { return p.from <= inner.from && inner.until <= p.until }

type fieldFault struct {
	period
	silences bool
	latency  time.Duration
	struck   map[int32]bool
	// unnoticed is the on-demand sensors that are struck apart from their station. Each is overdue only once it is read.
	unnoticed map[int32]bool
	// unreachableFrom is when even the slowest struck sensor has been overdue for long enough.
	unreachableFrom time.Duration
}

// circumstances decide which sensors are out of a query's reach. Many queries share them.
type circumstances struct {
	// faults lists each fault that matters as a varint: twice its index, plus one if it lasts throughout.
	faults string
	// deadline is zero if only unreachable sensors are meant.
	deadline   time.Duration
	roundTrips int
}

func newFaults(run *Run) *faults {
	fs := &faults{sensors: run.Inventory.List(), clockError: run.ClockError}
	for _, f := range run.Faults {
		switch f.Kind {
		case workload.Clock:
		case workload.Slow, workload.Cut, workload.Restart:
			fs.field = append(fs.field, newFieldFault(f, run.Inventory))
		case workload.Blackout:
			fs.excused = append(fs.excused, period{f.At, f.At + f.For + blackoutGrace})
		default:
			if until, lost := run.majorityLostUntil(f.At); lost {
				fs.excused = append(fs.excused, period{f.At, until + blackoutGrace})
			}
		}
	}
	return fs
}

// majorityLostUntil reports whether the faults in force at a time leave no majority of servers, and until when.
// That counts as a blackout.
func (run *Run) majorityLostUntil(at time.Duration) (until time.Duration, lost bool) {
	back := map[int]time.Duration{}
	for _, f := range run.Faults {
		if !f.Kind.InField() && f.Kind != workload.Blackout && f.At <= at && at <= f.At+f.For {
			back[f.Server] = max(back[f.Server], f.At+f.For)
		}
	}
	spare := (run.Servers - 1) / 2
	if run.Servers == 0 || len(back) <= spare {
		return 0, false
	}
	return slices.Sorted(maps.Values(back))[len(back)-spare-1], true
}

func newFieldFault(f workload.Fault, v *inventory.Inventory) fieldFault {
	ff := fieldFault{period: period{f.At, f.At + f.For}, silences: f.Kind != workload.Slow, latency: f.Latency, struck: map[int32]bool{}, unnoticed: map[int32]bool{}}
	strike := func(sensor int32) {
		ff.struck[sensor] = true
		s := &v.List()[sensor]
		ff.unreachableFrom = max(ff.unreachableFrom, f.At+s.Period+s.Latency+overdueAfter+unreachableAfter)
	}
	for _, id := range f.Sensors {
		if sensor, known := v.Find(id); known {
			strike(sensor)
			ff.unnoticed[sensor] = v.List()[sensor].Read != "" && !slices.Contains(f.Stations, v.List()[sensor].Station)
		}
	}
	for _, name := range f.Stations {
		if station, known := v.Station(name); known {
			for sensor := v.Stations[station].First; sensor < v.Stations[station].End; sensor++ {
				strike(sensor)
			}
		}
	}
	return ff
}

func (fs *faults) widened(from, until time.Duration) period {
	return period{from - fs.clockError, until + fs.clockError}
}

// excuses reports whether a reply in this window need not be good.
func (fs *faults) excuses(sent, received time.Duration) bool {
	return slices.ContainsFunc(fs.excused, fs.widened(sent, received).touches)
}

// hindrance puts out of reach the sensors that are not prompt for the query.
func (fs *faults) hindrance(t *trial) circumstances {
	around := fs.widened(t.Sent-recovery, t.Sent+t.deadline())
	c := circumstances{deadline: t.deadline(), roundTrips: 2}
	if t.familiar {
		c.roundTrips = 1
	}
	c.faults = fs.list(around, func(f *fieldFault) bool { return f.touches(around) })
	return c
}

// silence puts out of reach the sensors that are unreachable for the whole of the query's window.
func (fs *faults) silence(t *trial) circumstances {
	window := fs.widened(t.Sent, t.Received)
	return circumstances{faults: fs.list(window, func(f *fieldFault) bool {
		return f.silences && period{f.unreachableFrom, f.until}.covers(window)
	})}
}

func (fs *faults) list(during period, matters func(*fieldFault) bool) string {
	var list []byte
	for i := range fs.field {
		if f := &fs.field[i]; matters(f) {
			code := uint64(2 * i)
			if f.covers(during) {
				code++
			}
			list = binary.AppendUvarint(list, code)
		}
	}
	return string(list)
}

func (fs *faults) outOfReach(c circumstances, sensor int32) bool {
	usual, worst := fs.sensors[sensor].Latency, time.Duration(0)
	for list := []byte(c.faults); len(list) > 0; {
		code, size := binary.Uvarint(list)
		list = list[size:]
		f := &fs.field[code/2]
		if !f.struck[sensor] || c.deadline == 0 && f.unnoticed[sensor] {
			continue
		}
		if f.silences {
			return true
		}
		worst = max(worst, f.latency)
		if code%2 == 1 {
			usual = 0
		}
	}
	return c.deadline > 0 && time.Duration(c.roundTrips)*max(usual, worst)*5/4+50*time.Millisecond > c.deadline
}
