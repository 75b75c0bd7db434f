package chaos

import "testing"

func TestPromisesHoldForAgedQueries(t *testing.T) {
	runTrials(t, AgedSeeds+*firstSeed, *seeds/5)
	for _, kind := range []uint64{
		OnDemandSeeds, SecondTrySeeds, LateReadSeeds, EditSeeds, StandstillSeeds, LoneSeeds, AnyStopSeeds, TerseSeeds, CrowdSeeds,
		PartitionSeeds, PartitionSeeds + LateReadSeeds + EditSeeds, PartitionSeeds + AnyStopSeeds,
	} {
		runTrials(t, AgedSeeds+kind+*firstSeed, max(2, *seeds/30))
	}
}
