package baseline

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// The published method has notify = 1, no bound on growth and a budget of 1.
var filterSettings = []setting{
	{"shrink", 0.05, 0, 1},        // of each width, in a period
	{"period", 5, 0.5, 600},       // seconds between adjustments
	{"growth", 1, 0, math.Inf(1)}, // the most that a width gains in a period, in even shares of the budget
	{"notify", 4, 1, math.Inf(1)}, // growth by less than this factor waits for the sensor's next contact
	{"budget", 1, 0.01, 100},      // the widths' total, in accuracies; probes make up any excess
	{"asks", 3, 1, 10_000},        // recent asks that make an accuracy a standing one
}

// filters is adaptive filters (Olston, Jiang and Widom, 2003) for the members of recurring sums, and adaptive for
// all other sensors. Widths shrink at both ends with no message. Each period the room that this frees goes to the
// sensors whose pushes cost most for their width.
type filters struct {
	*adaptive
	standingSums
	period                 time.Duration
	growth, notify, budget float64
	// shrinkRate is per second.
	shrinkRate float64

	members []member
	next    clock.Time
}

// member is one sensor's filter. It is in use while the sensor belongs to a standing sum.
type member struct {
	sums []*standingSum
	// width is allotted as of shrunk, and shrinks in step with the promise made at contacted.
	width             float64
	contacted, shrunk clock.Time
	pushes            int
	// excess is the burden less the targets of its sums.
	excess float64
}

func newFilters(store *evidence.Store, v values) Policy {
	return &filters{
		adaptive: newAdaptive(store, v),
		period:   time.Duration(v["period"] * float64(time.Second)), shrinkRate: v["shrink"] / v["period"],
		growth: v["growth"], notify: v["notify"], budget: v["budget"],
		standingSums: newStandingSums(v), members: make([]member, store.NumSensors()),
	}
}

func (f *filters) Asked(now clock.Time, q *query.Question, set *query.Set, width float64, _ time.Duration) {
	f.note(now, q, set, width)
}

func (f *filters) Terms(now clock.Time, sensor int32, pushed bool) wire.Terms {
	m := &f.members[sensor]
	if len(m.sums) == 0 {
		return f.adaptive.Terms(now, sensor, pushed)
	}
	if pushed {
		m.pushes++
	}
	m.shrink(now, f.shrinkRate)
	m.contacted = now
	return wire.Terms{Rule: wire.Centred, Width: m.width, Shrink: f.shrinkRate * f.store.Inventory.Numbers(sensor).Period.Seconds()}
}

func (m *member) shrink(now clock.Time, rate float64) {
	m.width *= (1 + rate*m.shrunk.Sub(m.contacted).Seconds()) / (1 + rate*now.Sub(m.contacted).Seconds())
	m.shrunk = now
}

func (f *filters) Renewals(now clock.Time) []int32 {
	renewals := f.adaptive.Renewals(now)
	if now < f.next {
		return renewals
	}
	f.next = now.Add(f.period)
	standing, covered := f.register(now)
	for _, s := range standing {
		f.fit(s)
	}
	f.weigh(standing, covered)
	return append(renewals, f.grow(standing, covered)...)
}

// register finds the standing sums and their members. A new member starts with an even share.
func (f *filters) register(now clock.Time) (standing []*standingSum, covered []int32) {
	for i := range f.members {
		m := &f.members[i]
		if len(m.sums) == 0 {
			*m = member{contacted: now, shrunk: now, width: -1}
		}
		m.sums = m.sums[:0]
	}
	standing = f.standing(now, f.budget)
	for _, s := range standing {
		for _, i := range s.members {
			m := &f.members[i]
			if m.sums = append(m.sums, s); len(m.sums) == 1 {
				covered = append(covered, i)
			}
		}
	}
	for _, i := range covered {
		m := &f.members[i]
		m.shrink(now, f.shrinkRate)
		if m.width < 0 {
			m.width = m.evenShare()
		}
	}
	return standing, covered
}

func (m *member) evenShare() float64 {
	share := math.Inf(1)
	for _, s := range m.sums {
		share = min(share, s.budget/float64(len(s.members)))
	}
	return share
}

func (f *filters) allotted(s *standingSum) (total float64) {
	for _, i := range s.members {
		total += f.members[i].width
	}
	return total
}

// fit scales widths down when a sum's accuracy has tightened. The probes that it then needs carry the new widths.
func (f *filters) fit(s *standingSum) {
	if total := f.allotted(s); total > s.budget {
		for _, i := range s.members {
			f.members[i].width *= s.budget / total
		}
	}
}

// weigh finds each member's excess burden. The targets are solved by Gauss-Seidel iteration.
func (f *filters) weigh(standing []*standingSum, covered []int32) {
	const sweeps = 8
	for _, i := range covered {
		m := &f.members[i]
		floor := f.least * f.store.Sensor(i).Limits.Width()
		m.excess = f.store.Inventory.Numbers(i).Cost * float64(m.pushes) / max(m.width, floor, math.SmallestNonzeroFloat32)
		m.pushes = 0
	}
	for range sweeps {
		for _, s := range standing {
			mean := 0.0
			for _, i := range s.members {
				mean += f.members[i].excess / float64(len(s.members))
			}
			for _, i := range s.members {
				f.members[i].excess -= mean
			}
		}
	}
}

// grow hands out unused width, and returns the sensors that must be told.
func (f *filters) grow(standing []*standingSum, covered []int32) (notified []int32) {
	for _, s := range standing {
		s.unused = s.budget - f.allotted(s)
	}
	slices.SortFunc(covered, func(i, j int32) int { return cmp.Compare(f.members[j].excess, f.members[i].excess) })
	for _, i := range covered {
		m := &f.members[i]
		gain := math.Inf(1)
		if share := m.evenShare(); share > 0 {
			gain = f.growth * share
		}
		for _, s := range m.sums {
			gain = min(gain, s.unused)
		}
		if gain <= 1e-9*m.width { // what is left is rounding error
			continue
		}
		for _, s := range m.sums {
			s.unused -= gain
		}
		if m.width+gain > f.notify*m.width {
			notified = append(notified, i)
		}
		m.width += gain
	}
	return notified
}
