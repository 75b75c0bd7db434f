package feeding

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// These are known issues.
const (
	gaplessLoss = "after a loss that left no gap"
	recentBirth = "just after a birth"
)

var knownFailures = map[string]map[uint64]string{
	"TestCopiesOfBirthsBringNothingBack":                         {2200014: gaplessLoss, 9801140: gaplessLoss},
	"TestNodesWhoseBirthsHaveOldStampsAreRead":                   {900249: gaplessLoss},
	"TestLateChangesStayTrueBesideAnotherStationAndThroughStops": {9700520: recentBirth, 67200697: recentBirth},
	"TestSoundNodesAreAnsweredBesideAnotherStation":              {9800733: recentBirth},
	"TestConformingNodesWithCoarseClocksStayTrue":                {67200584: recentBirth, 67201306: recentBirth},
}

// onceFailed must pass. Some of them do so only because their runs have changed.
var onceFailed = map[string][]uint64{
	"TestLinkedSensorsStayTrueWhenTheClockStopsJustBeforeASample": {2065},
	"TestExactAgesKeepTheirOrderThroughRepeatedStops":             {8830092},
	"TestConformingNodesStayTrue":                                 {67200307},
	"TestValuesWithOneTimestampNeverGoBackwards":                  {67200568},
	"TestPaddedAgesDropNoNewerValue":                              {1100088, 92000382},
	"TestLateChangesStayTrueBesideAnotherStationAndThroughStops":  {2200309, 2201617, 7700068, 9400541, 9400629},
	"TestFedSensorsStayTrueWhateverFeedersAndStationsDo":          {8830136, 92000847},
	"TestPauseAcrossATurnDoesNotStretchAHeartbeat":                {31000006, 31000200},
	"TestValuesKeepTheirOrderWhenSensorsMoveAndStationsRestart":   {31000027},
	"TestOlderInstantsOfFedSensorsStayTrue":                       {31000087},
	"TestCopiesOfBirthsBringNothingBack":                          {1218, 1229, 1337, 800158, 900138, 9400256, 9400512, 9600635, 91000253},
	"TestNodesWhoseBirthsHaveOldStampsAreRead":                    {1306, 2201482, 9401041, 9700804, 67201476},
	"TestConformingNodesWithCoarseClocksStayTrue":                 {9400225, 9400384, 9401751, 43000402},
	"TestPublishedSensorsStayTrueWhenClocksDisagree":              {1787, 21004233},
	"TestStopThatOutlastsTheLinkBreaksNoRate":                     {42000670, 92000847},
}

// seedsOf adds the named ones to a run that begins at the first.
func seedsOf(t *testing.T) (all []uint64) {
	for i := range *seeds {
		all = append(all, *firstSeed+i)
	}
	if *firstSeed == 1 && *seeds > 1 {
		return slices.Concat(all, slices.Sorted(maps.Keys(knownFailures[t.Name()])), onceFailed[t.Name()])
	}
	return all
}

func (w *world) judge(t *testing.T, seed uint64) {
	t.Helper()
	switch expected := knownFailures[t.Name()][seed]; {
	case len(w.faults) == 0 && expected != "":
		t.Errorf("seed %d no longer shows its bug: move it to onceFailed", seed)
	case len(w.faults) == 0:
	case w.knownForm() == "":
		t.Errorf("seed %d: %s", seed, w.faults[0])
	case w.knownForm() == expected:
		t.Logf("seed %d fails as expected: %s", seed, w.faults[0])
	default:
		t.Errorf("seed %d, %s: %s", seed, w.knownForm(), w.faults[0])
	}
}

func (w *world) knownForm() string {
	switch fault := w.faults[0]; {
	case w.broker == nil:
	case strings.Contains(fault, "was published at"), strings.Contains(fault, "which no feeder gave"), strings.Contains(fault, "a newer value had come"):
		// The data is of another life, which had other values and may have had other aliases.
		for _, n := range w.broker.nodes {
			isAbout := func(q *quantity) bool { return strings.Contains(fault, q.id+" was") }
			if slices.ContainsFunc(n.metrics, isAbout) && slices.Contains(w.broker.gapless, filterOf(n.topic("NDATA"))) {
				return gaplessLoss
			}
		}
	case strings.Contains(fault, "the healed site did not answer") && w.lastRefusalMetABirth():
		return recentBirth
	case strings.Contains(fault, "queries were answered") && !slices.ContainsFunc(w.asked, func(a *asking) bool { return a.wasRefused() && !w.metABirth(a, 3*time.Second) }):
		return recentBirth
	}
	return ""
}

func (w *world) lastRefusalMetABirth() bool {
	for _, a := range slices.Backward(w.asked) {
		if a.wasRefused() {
			return w.metABirth(a, 2*time.Second)
		}
	}
	return false
}

func (a *asking) wasRefused() bool { return a.reply == nil || a.reply.Status != api.Answer }

func (w *world) metABirth(a *asking, within time.Duration) bool {
	return slices.ContainsFunc(w.broker.bornAt, func(at clock.Time) bool { return at <= a.sent && a.sent.Sub(at) < within })
}
