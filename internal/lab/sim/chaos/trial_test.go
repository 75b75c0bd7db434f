package chaos

import (
	"flag"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed")
	seeds     = flag.Uint64("seeds", testtool.Sample(300), "how many seeds to run; with 1, the run is traced")
)

// survive turns a panic into an error, so that its seed is reported.
func survive(seed uint64, trace io.Writer) (result *check.Result, err error) {
	defer func() {
		if p := recover(); p != nil {
			result, err = &check.Result{}, fmt.Errorf("panic: %v\n%s", p, debug.Stack())
		}
	}()
	return Trial(seed, Seams{}, trace)
}

func TestPromisesHoldUnderRandomFaults(t *testing.T) { runTrials(t, *firstSeed, *seeds) }

func TestPromisesHoldWithSensorsOnDemand(t *testing.T) {
	runTrials(t, OnDemandSeeds+*firstSeed, *seeds/3)
}

func TestPromisesHoldForSecondTries(t *testing.T) {
	runTrials(t, SecondTrySeeds+*firstSeed, *seeds/6)
}

func TestPromisesHoldWithLateReads(t *testing.T) {
	runTrials(t, LateReadSeeds+*firstSeed, *seeds/2)
}

func TestPromisesHoldWhileFieldClocksStandStill(t *testing.T) {
	runTrials(t, StandstillSeeds+*firstSeed, *seeds/3)
}

func TestPromisesHoldWhileALoneServersClockStandsStill(t *testing.T) {
	runTrials(t, LoneSeeds+*firstSeed, *seeds/3)
}

func TestPromisesHoldWhicheverClockStopsAtAnyEvent(t *testing.T) {
	runTrials(t, AnyStopSeeds+*firstSeed, *seeds/2)
}

func TestPromisesHoldWhileClocksStopInDistantCentres(t *testing.T) {
	runTrials(t, CentreSeeds+*firstSeed, *seeds/10)
	runTrials(t, PartitionSeeds+CentreSeeds+*firstSeed, *seeds/30)
}

func TestPromisesHoldOnTerseLinks(t *testing.T) {
	for _, kind := range []uint64{0, LateReadSeeds + EditSeeds, AnyStopSeeds, PartitionSeeds} {
		runTrials(t, TerseSeeds+kind+*firstSeed, *seeds/20)
	}
}

func TestPromisesHoldInCrowds(t *testing.T) {
	runTrials(t, CrowdSeeds+*firstSeed, *seeds/5)
	for _, kind := range []uint64{OnDemandSeeds, SecondTrySeeds, LateReadSeeds + EditSeeds, LoneSeeds, AnyStopSeeds, PartitionSeeds} {
		runTrials(t, CrowdSeeds+kind+*firstSeed, max(2, *seeds/20))
	}
}

func runTrials(t *testing.T, first, count uint64) {
	var trace io.Writer
	if *seeds == 1 && count == 1 {
		trace = t.Output()
	}
	var trials errgroup.Group
	trials.SetLimit(runtime.GOMAXPROCS(0))
	var mu sync.Mutex
	var answers, refusals int
	failFast := flag.Lookup("test.failfast").Value.String() == "true"
	for seed := first; seed < first+count && (!failFast || !t.Failed()); seed++ {
		trials.Go(func() error {
			result, err := survive(seed, trace)
			if err != nil {
				t.Errorf("seed %d: %v\nreplay: go test ./internal/lab/sim/chaos -run RandomFaults -seed %d -seeds 1", seed, err, seed)
				return nil
			}
			mu.Lock()
			defer mu.Unlock()
			answers, refusals = answers+result.Answers, refusals+result.Refusals
			return nil
		})
	}
	_ = trials.Wait()
	t.Logf("%d seeds: %d answers and %d refusals were judged", count, answers, refusals)
}

// In this seed a station with no standing order is sent acknowledgements in nearly every sample.
func TestOrderWithoutALeaseIsNotTakenForOne(t *testing.T) {
	if _, err := survive(9637, nil); err != nil {
		t.Error(err)
	}
}

// In this seed two copies of a station get the same incarnation, and the snapshot of the one that ranks higher is lost.
func TestCopyWithTheSameIncarnationIsAskedForASnapshot(t *testing.T) {
	if _, err := survive(102094, nil); err != nil {
		t.Error(err)
	}
}

// In this seed a station's clock stands still, and its last sample then seems to be later than a query's sampled_after.
func TestSampleFromBeforeAClockStoodStillKeepsItsAge(t *testing.T) {
	if _, err := survive(StandstillSeeds+272, nil); err != nil {
		t.Error(err)
	}
}

// In this seed a server copies the evidence of a station with on-demand sensors that has been down for 5 s.
func TestCopyOfASilentStationDoesNotRestartItsSilence(t *testing.T) {
	if _, err := survive(OnDemandSeeds+500160, nil); err != nil {
		t.Error(err)
	}
}

func TestASeedAlwaysGivesTheSameRun(t *testing.T) {
	for seed := range testtool.Sample(16) {
		seed += seed % 2 * CrowdSeeds // Those have helpers on other goroutines.
		var first, second strings.Builder
		_, _ = Trial(seed, Seams{}, &first)
		_, _ = Trial(seed, Seams{}, &second)
		if first.Len() == 0 || first.String() != second.String() {
			t.Errorf("seed %d ran differently the second time", seed)
		}
	}
}

// In the first seed a second copy starts after periods with no read. In the second a sensor returns from a long silence.
// In the third a row answers a probe for a sample that had been vouched for. In the fourth one would wait for several samples.
func TestLateReadSeedsThatOnceFailed(t *testing.T) {
	for _, seed := range []uint64{LateReadSeeds + 1100, LateReadSeeds + 1267, LateReadSeeds + 2010, LateReadSeeds + 20947} {
		if _, err := survive(seed, nil); err != nil {
			t.Error(err)
		}
	}
}

// In these seeds a probe comes while its device waits for its turn, and the device has been read by the time that the reply leaves.
func TestProbeThatGotTheSampleBeforeIsSentAgain(t *testing.T) {
	for _, seed := range []uint64{StandstillSeeds + 4014862, LoneSeeds + 10330} {
		if _, err := survive(seed, nil); err != nil {
			t.Error(err)
		}
	}
}

// These seeds have centres 10 ms apart, and samples every 70 and 100 ms that leave no instant clear.
func TestExactQueriesThatDistanceRulesOutAreRefusedTightlyAndAnsweredWithoutIt(t *testing.T) {
	for _, seed := range []uint64{1507, 3163} {
		if _, err := survive(PartitionSeeds+seed, nil); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

// In this seed an idle station misses the news of its move, while its process is busy with others.
func TestStationThatWasLeftBehindFindsItsNewPartition(t *testing.T) {
	if _, err := survive(PartitionSeeds+2053, nil); err != nil {
		t.Error(err)
	}
}

// In this seed a paused server holds up the last frames of an on-demand station, which has been cut off meanwhile.
func TestHeldUpFrameDoesNotPutOffTheLossOfItsStation(t *testing.T) {
	if _, err := survive(OnDemandSeeds+91000333, nil); err != nil {
		t.Error(err)
	}
}
