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

// In this seed a silent partition's only sensor in a group has the factor 0, so the refusal names the group's other sensor.
func TestReachablePartIsNeverMadeOfANamedBlocker(t *testing.T) { runTrials(t, 109125001018, 1) }
