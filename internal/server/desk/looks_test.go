package desk

import (
	"math/rand/v2"
	"testing"

	"halden.example/bracket/internal/model/clock"
)

func TestSoonestLookIsAlwaysFirst(t *testing.T) {
	random, queries, want := rand.New(rand.NewPCG(1, 0)), make([]Query, 300), map[*Query]clock.Time{}
	var l looks
	for range 20_000 {
		switch q := &queries[random.IntN(len(queries))]; random.IntN(4) {
		case 0:
			l.remove(q)
			delete(want, q)
		default:
			want[q] = clock.Time(random.IntN(1000))
			l.set(q, want[q])
		}
		for q, at := range want {
			if len(l) != len(want) || l[q.look-1] != (look{at, q}) || at < l[0].at {
				t.Fatalf("a look at %d is at place %d of %d, and the first is at %d", at, q.look, len(l), l[0].at)
			}
		}
	}
}
