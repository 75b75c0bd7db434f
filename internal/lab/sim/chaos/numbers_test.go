package chaos

import (
	"fmt"
	"testing"
)

func TestPromisesHoldForEachSensorsOwnNumbers(t *testing.T) {
	for _, family := range []uint64{0, OnDemandSeeds, EditSeeds, AnyStopSeeds} {
		for _, first := range []uint64{NumberSeeds + family, PartitionSeeds + NumberSeeds + family} {
			t.Run(fmt.Sprint(first), func(t *testing.T) { runTrials(t, first+*firstSeed, *seeds/30) })
		}
	}
}
