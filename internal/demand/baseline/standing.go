package baseline

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
)

// demandMemory is how long an ask counts.
const demandMemory = 30 * time.Second

// standingSum turns the one-off asks for a sum into the standing query that adaptive filters expect.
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
