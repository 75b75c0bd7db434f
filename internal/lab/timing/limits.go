package timing

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/query"
)

// limits works out the least time in which any server could have answered a query.
//
// A reply speaks of an instant in its query's window. A sensor that can jump may be anywhere after each sample, until word of that
// sample has come. So the reply must wait for every such sensor that its accuracy cannot do without. Nothing else is counted:
// a sensor with a max_rate never needs to be heard, no probe is needed, and a station passes on each signal at once.
type limits struct {
	run     *check.Run
	catalog *query.Catalog
	trip    time.Duration
	random  *rand.Rand
}

func newLimits(run *check.Run, trip time.Duration) *limits {
	return &limits{run: run, catalog: query.NewCatalog(run.Inventory), trip: trip, random: rand.New(rand.NewPCG(0, 0))}
}

// of has one round trip for the caller, and one for the servers to agree. The wait for the field can overlap one of those.
func (l *limits) of(r *check.Record) time.Duration {
	var field time.Duration
	if q, err := l.catalog.Resolve(r.Request.Query, false); err == nil {
		for i := range q.Sets {
			field = max(field, l.field(r, q.Aggregate, q.Sets[i].Members))
		}
	}
	return l.trip + max(l.trip, field)
}

// unheard is a sensor whose current sample is still on its way.
type unheard struct {
	wait time.Duration
	// width is what doing without it adds to the reply's.
	width float64
}

func (l *limits) field(r *check.Record, aggregate query.Aggregate, members []int32) time.Duration {
	instant := r.Sent - time.Duration(r.Request.MaxAgeMs)*time.Millisecond
	var waits []unheard
	for _, sensor := range members {
		n := l.run.Inventory.Numbers(sensor)
		if !math.IsInf(n.MaxRate, 1) {
			continue
		}
		taken, _ := l.run.Truth[sensor].Measured(instant, n.Period)
		if wait := taken + sim.OneWay(n.Latency, l.random) - r.Sent; wait > 0 {
			waits = append(waits, unheard{wait, widthWithout(aggregate, n.Limits.Width(), len(members))})
		}
	}
	slices.SortFunc(waits, func(a, b unheard) int { return cmp.Compare(b.wait, a.wait) })
	var spare float64
	if r.Reply != nil {
		spare = r.Request.Accuracy.Allows(r.Reply.Low, r.Reply.High)
	}
	for _, u := range waits {
		if spare -= u.width; spare < 0 {
			return u.wait
		}
	}
	return 0
}

// widthWithout takes it that one sensor at its limits spoils any aggregate but these.
func widthWithout(aggregate query.Aggregate, limits float64, members int) float64 {
	switch aggregate {
	case query.Count:
		return 1
	case query.Sum:
		return limits
	case query.Avg:
		return limits / float64(members)
	default:
		return math.Inf(1)
	}
}
