package feeding

import (
	"slices"
	"strings"
	"testing"
)

// In these a birth is lost and leaves no gap, or a copy fills the gap. That is a known issue too.
var gaplessLosses = map[string][]uint64{
	"TestCopiesOfBirthsBringNothingBack":       {2200014},
	"TestNodesWhoseBirthsHaveOldStampsAreRead": {900249},
}

// onceFailed must pass. Some of them do so only because their runs have changed.
var onceFailed = map[string][]uint64{
	"TestExactAgesKeepTheirOrderThroughRepeatedStops":             {8830092},
	"TestLinkedSensorsStayTrueWhenTheClockStopsJustBeforeASample": {2065},
	"TestPaddedAgesDropNoNewerValue":                              {1100088},
	"TestLateChangesStayTrueBesideAnotherStationAndThroughStops":  {2200309, 2201617, 7700068},
	"TestFedSensorsStayTrueWhateverFeedersAndStationsDo":          {8830136},
	"TestCopiesOfBirthsBringNothingBack":                          {1218, 1229, 1337, 800158, 900138},
	"TestNodesWhoseBirthsHaveOldStampsAreRead":                    {1306},
	"TestPublishedSensorsStayTrueWhenClocksDisagree":              {1787, 21004233},
}

// seedsOf adds the named ones to a run that begins at the first.
func seedsOf(t *testing.T) (all []uint64) {
	for i := range *seeds {
		all = append(all, *firstSeed+i)
	}
	if *firstSeed == 1 && *seeds > 1 {
		return slices.Concat(all, gaplessLosses[t.Name()], onceFailed[t.Name()])
	}
	return all
}

func (w *world) judge(t *testing.T, seed uint64) {
	t.Helper()
	switch gapless := slices.Contains(gaplessLosses[t.Name()], seed); {
	case len(w.faults) == 0 && gapless:
		t.Errorf("seed %d no longer shows its bug: move it to onceFailed", seed)
	case len(w.faults) == 0:
	case gapless && w.failedByAGaplessLoss():
		t.Logf("seed %d fails as expected: %s", seed, w.faults[0])
	case w.failedByAGaplessLoss():
		t.Errorf("seed %d, after a loss that left no gap: %s", seed, w.faults[0])
	default:
		t.Errorf("seed %d: %s", seed, w.faults[0])
	}
}

// The lost birth had newer values, and may have had other aliases.
func (w *world) failedByAGaplessLoss() bool {
	return w.gaplessLoss && (strings.Contains(w.faults[0], "was published at") || strings.Contains(w.faults[0], "which no feeder gave"))
}
