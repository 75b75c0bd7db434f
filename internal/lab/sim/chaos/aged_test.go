package chaos

import (
	"fmt"
	"testing"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestPromisesHoldForAgedQueries(t *testing.T) {
	// Only about one seed in 250 has a promise that lapses between a still and its probe.
	for _, seed := range []uint64{310105, 310143, 310236, 310538} {
		runTrials(t, AgedSeeds+seed, 1)
	}
	runTrials(t, AgedSeeds+*firstSeed, *seeds/5)
	for _, kind := range []uint64{
		OnDemandSeeds, SecondTrySeeds, LateReadSeeds, EditSeeds, StandstillSeeds, LoneSeeds, AnyStopSeeds, TerseSeeds, CrowdSeeds,
		PartitionSeeds, PartitionSeeds + LateReadSeeds + EditSeeds, PartitionSeeds + AnyStopSeeds,
	} {
		runTrials(t, AgedSeeds+kind+*firstSeed, (*seeds+29)/30)
	}
}

func TestAgedQueriesForgetNoBreach(t *testing.T) {
	runBreachTrials(t, AgedSeeds+*firstSeed, max(1, *seeds/60))
}

func TestAgedQueriesRelyOnNothingKnownToBeFalse(t *testing.T) {
	eachAgedSeed(t, func(seed uint64) error { return newFalseTrial(seed, sceneTrace(t)).run() })
}

func TestAgedQueriesOfLinkedDevices(t *testing.T) {
	eachAgedSeed(t, func(seed uint64) error {
		_, err := linkedTrial(t, seed)
		return err
	})
}

func eachAgedSeed(t *testing.T, trial func(seed uint64) error) {
	for i := range max(1, *seeds/30) {
		seed := AgedSeeds + *firstSeed + i
		t.Run(fmt.Sprint("seed ", seed-AgedSeeds), func(t *testing.T) {
			t.Parallel()
			testtool.Must(t, trial(seed))
		})
	}
}
