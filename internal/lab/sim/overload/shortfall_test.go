package overload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/sim/chaos"
)

var (
	firstShortfall = flag.Uint64("first-shortfall", 0, "seed of the first link that is too narrow, or stalls")
	shortfalls     = flag.Uint64("shortfalls", 0, "number of such links to search")
)

// randomShortfall is a link that is about as wide as its site needs. It narrows for long, or stalls for a moment.
// Most count no headers, which is the harder case, since joining messages then saves little.
func randomShortfall(seed uint64) jam {
	random := rand.New(rand.NewPCG(seed, 1))
	j := jam{
		seed: seed, cause: squeeze, scale: 0.05 + 0.03*random.Float64(), servers: []int{1, 3, 3}[random.IntN(3)],
		processes: 2 + random.IntN(10), room: 1.1 + 0.4*random.Float64(), squeezed: []float64{1.1, 0.95, 0.8, 0.65, 0.5, 0.4}[seed/2%6], seconds: 25,
	}
	j.partitions = []int{1, 1, 4}[random.IntN(3)]
	j.link.Bloated, j.link.Headerless = random.IntN(2) == 0, random.IntN(4) > 0
	if random.IntN(4) == 0 {
		j.reach = time.Duration(5+random.IntN(20)) * time.Millisecond
	}
	if seed%2 == 1 {
		j.cause, j.seconds = stall, []int{1, 1, 2, 5}[random.IntN(4)]
	}
	return j
}

// owed is the least share that must be answered while the link is narrow.
func (j jam) owed() float64 {
	if j.cause == stall {
		return 0
	}
	return 0.95 * min(1, j.squeezed)
}

func TestSearchOfShortfalls(t *testing.T) {
	for seed := *firstShortfall; seed < *firstShortfall+*shortfalls; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			randomShortfall(seed).checkShortfall(t)
		})
	}
}

func (j jam) checkShortfall(t *testing.T) {
	t.Helper()
	a := j.play(t)
	if t.Logf("%d: %v: %v", j.seed, j, a); a.during < j.owed() || a.lasted > recoverSeconds {
		t.Fail()
	}
}

func TestAnswersFallNoFasterThanTheLinkNarrows(t *testing.T) {
	// The last needs rations. It is a larger site, since the link of a small one would take too long over a single frame.
	rationed := squeezedTo(0.35, 2, 1)
	rationed.scale = 0.15
	for _, j := range []jam{squeezedTo(0.8, 4, 1), squeezedTo(0.55, 2, 4), rationed} {
		t.Run(fmt.Sprint(j.squeezed), func(t *testing.T) {
			t.Parallel()
			j.checkShortfall(t)
		})
	}
}

func squeezedTo(share float64, processes, partitions int) jam {
	link := chaos.Uplink{Bloated: true, Headerless: true}
	return jam{seed: 1, cause: squeeze, scale: 0.06, servers: 3, processes: processes, partitions: partitions, link: link, room: 1.5, squeezed: share, seconds: 15}
}

// The least message of each process then makes a queue that is too long for short deadlines.
func TestKnownBugLinkOfAFifthOfTheNeedAnswersFarLessThanAFifth(t *testing.T) {
	t.Parallel()
	if a := squeezedTo(0.2, 4, 1).play(t); a.during > 0.15 || a.lasted > recoverSeconds {
		t.Errorf("update docs/known-issues.md if the bug has gone: %v", a)
	}
}

func TestSiteRecoversFromAStallOfALinkThatIsJustWideEnough(t *testing.T) {
	t.Parallel()
	jam{seed: 1, cause: stall, scale: 0.06, servers: 3, processes: 4, link: chaos.Uplink{Bloated: true, Headerless: true}, room: 1.1, seconds: 2}.checkShortfall(t)
}
