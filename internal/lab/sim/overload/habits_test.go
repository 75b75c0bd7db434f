package overload

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstHabit = flag.Uint64("first-habit", 0, "seed of the first flood with habits")
	habitSeeds = flag.Uint64("habits", 8, "number of such floods to search")
)

// habits are how a flood's caller asks. The zero value has one name, and waits for each reply.
type habits struct {
	// longDeadline has it allow the longest, and awaitsSamples has it wait for the next of each sensor.
	longDeadline, awaitsSamples bool
	// It hangs up on each query after hangUpAfter, unless that is zero.
	hangUpAfter time.Duration
	// Its queries go by so many names besides its own.
	names int
}

func (h habits) shape(request api.Request) api.Request {
	if h.longDeadline {
		request.DeadlineMs = api.MaxDeadlineMs
	}
	if h.awaitsSamples {
		request.SampledAfter = "now"
	}
	return request
}

func randomHabits(seed uint64) overload {
	o, random := randomOverload(seed), rand.New(rand.NewPCG(seed, 2))
	o.kind = []kind{counts, sums, repeats}[random.IntN(3)]
	o.longDeadline, o.awaitsSamples = random.IntN(4) > 0, random.IntN(2) == 0
	if seed/2%2 == 0 {
		o.hangUpAfter = time.Duration(1+random.IntN(300)) * time.Millisecond
	}
	if seed/4%2 == 1 {
		o.names = 400
	}
	return o
}

func TestSearchOfHabits(t *testing.T) {
	for seed := *firstHabit; seed < *firstHabit+testtool.Sample(*habitSeeds); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkHabits(t, seed)
		})
	}
}

func checkHabits(t *testing.T, seed uint64) {
	t.Helper()
	if randomHabits(seed).check(t).lingering > usualRate/2 {
		t.Error("the queries of a caller that had hung up were kept")
	}
}

func TestQueriesThatHangUpOutsideTheGateAreNotKept(t *testing.T) { t.Parallel(); checkHabits(t, 0) }
func TestThousandsThatHangUpTogetherDelayNobody(t *testing.T)    { t.Parallel(); checkHabits(t, 48) }
func TestFloodThatMakesTicksLongIsHeldAtTheGate(t *testing.T)    { t.Parallel(); checkHabits(t, 12) }
func TestRoundsThatAwaitSamplesTakeTheirTurns(t *testing.T)      { t.Parallel(); checkHabits(t, 47) }

func TestFloodUnderManyNamesIsOnTimeAndCostsOthersNothing(t *testing.T) {
	for _, seed := range []uint64{14, 15, 36} {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			checkHabits(t, seed)
		})
	}
}

func TestKnownBugFloodUnderManyNamesDoesHarmAsItBegins(t *testing.T) {
	t.Parallel()
	harmed := false
	recurring := overload{seed: 1, kind: recurrent, servers: 1, cores: 2, partitions: 1, times: 10, lasts: 4 * time.Second, habits: habits{names: 400}}
	for _, o := range []overload{randomHabits(103), recurring} {
		got := o.play()
		if t.Logf("%v: %v", o, got); got.after < got.before-noise || got.during < 0.8 || float64(got.late) > o.rate()/10 {
			t.Error("the harm was not brief")
		}
		harmed = harmed || got.late > 0 || got.during < got.before-noise
	}
	if !harmed {
		t.Error("neither flood did any harm, so update docs/known-issues.md")
	}
}
