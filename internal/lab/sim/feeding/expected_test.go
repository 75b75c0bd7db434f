package feeding

import (
	"slices"
	"strings"
	"testing"
)

// A station restarts just after its clock stood still, before a server has excused the jump.
const soundRateIsBroken = "a sensor that keeps to its rate and its limits was found not to"

// expectedFaults has the seeds of each test that show a known issue.
var expectedFaults = map[string]map[uint64]string{
	"TestValuesKeepTheirOrderWhenSensorsMoveAndStationsRestart": {1: soundRateIsBroken, 97: soundRateIsBroken},
	"TestCopiesOfBirthsBringNothingBack":                        {114: soundRateIsBroken},
}

func isExpected(t *testing.T, seed uint64, faults []string) bool {
	want, listed := expectedFaults[t.Name()][seed]
	return listed && !slices.ContainsFunc(faults, func(fault string) bool { return !strings.Contains(fault, want) })
}
