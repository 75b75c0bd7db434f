package baseline

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// demandMemory is how long an ask counts.
const demandMemory = 30 * time.Second

// standingSums is the sums that have been asked lately.
type standingSums struct {
	// rank is how many recent asks make an accuracy a standing one.
	rank  int
	sums  []*standingSum
	byKey map[string]*standingSum
}

func (all *standingSums) note(now clock.Time, q *query.Question, set *query.Set, width float64) {
	if q.Aggregate != query.Sum && q.Aggregate != query.Avg {
		return
	}
	s := all.byKey[set.Key]
	if s == nil {
		s = &standingSum{key: set.Key, members: set.Members}
		all.byKey[set.Key], all.sums = s, append(all.sums, s)
	}
	s.asks = append(s.asks, ask{now, width})
}

// standing returns the sums that recur, each with a budget of so many times its accuracy, and forgets the idle ones.
func (all *standingSums) standing(now clock.Time, accuracies float64) (standing []*standingSum) {
	all.sums = slices.DeleteFunc(all.sums, func(s *standingSum) bool {
		if width, ok := s.accuracy(now, all.rank); ok {
			s.budget, standing = accuracies*width, append(standing, s)
		}
		if len(s.asks) == 0 {
			delete(all.byKey, s.key)
		}
		return len(s.asks) == 0
	})
	return standing
}

func newStandingSums(v values) standingSums {
	return standingSums{rank: int(v["asks"]), byKey: map[string]*standingSum{}}
}

// standingSum turns the one-off asks for a sum into the standing query that the published methods expect.
type standingSum struct {
	key     string
	members []int32
	asks    []ask

	budget, unused float64
}

type ask struct {
	at    clock.Time
	width float64
}

// accuracy is the tightest width that at least rank recent asks needed.
func (s *standingSum) accuracy(now clock.Time, rank int) (width float64, standing bool) {
	s.asks = slices.DeleteFunc(s.asks, func(a ask) bool { return now.Sub(a.at) > demandMemory })
	if len(s.asks) < rank {
		return 0, false
	}
	widths := make([]float64, len(s.asks))
	for i, a := range s.asks {
		widths[i] = a.width
	}
	slices.Sort(widths)
	return widths[rank-1], true
}
