package overload

import (
	"flag"
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

var (
	first = flag.Uint64("first", 0, "seed of the first overload")
	seeds = flag.Uint64("seeds", 12, "number of overloads to search; any twelve in a row have each kind, divided and not")
)

// noise is how much less may be answered than before, since each share is of a few hundred queries.
const noise = 0.01

func (o overload) check(t *testing.T) outcome {
	t.Helper()
	got := o.play()
	switch t.Logf("%v: %v", o, got); {
	case got.err != nil || got.late > 0:
		t.Error("a reply was wrong or late")
	case got.before < 0.95:
		t.Error("the site was not calm to begin with")
	case got.after < got.before-noise:
		t.Error("the site did not recover in time")
	case o.isFlood() && got.during < got.before-noise:
		t.Error("the flood took the others' answers")
	}
	return got
}

func TestSearchOfOverloads(t *testing.T) {
	for seed := *first; seed < *first+*seeds; seed++ {
		// Only floods are sampled. The other kinds are cheap, and have no scenario of their own.
		if randomOverload(seed).isFlood() && seed-*first >= testtool.Sample(*seeds) {
			continue
		}
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			randomOverload(seed).check(t)
		})
	}
}

func TestAnswersLevelOffAsAFloodGrows(t *testing.T) {
	for _, kind := range []kind{counts, sums, repeats} {
		for _, partitions := range []int{1, 4} {
			if !testtool.Sampled(kind, partitions) {
				continue
			}
			t.Run(fmt.Sprint(kind, " in ", partitions), func(t *testing.T) {
				t.Parallel()
				best := 0.0
				for _, level := range []struct{ times, kept float64 }{{0.5, 0}, {1, 0}, {2, 0.9}, {5, 0.9}, {10, 0.75}} {
					got := overload{seed: 1, kind: kind, servers: 1, cores: 2, partitions: partitions, times: level.times, lasts: 5 * time.Second}.check(t)
					if best = max(best, got.answers); got.answers < level.kept*best {
						t.Errorf("at %v times, the answers fell to %.0f from %.0f", level.times, got.answers, best)
					}
				}
			})
		}
	}
}
