package check

import (
	"testing"

	"halden.example/bracket/internal/model/inventory"
)

// A workload has a value for each period, and no record of when its sensors were read.
func TestKnownBugWorkloadWithWhenAskedSensorsCannotBeJudged(t *testing.T) {
	run := smallRun(t, asked(2000, "sum(load)", 5, 88, 92))
	run.Inventory.List()[0].Read = inventory.WhenAsked
	if r := Judge(run); r.Failed != 1 || r.Valid {
		t.Errorf("update docs/known-issues.md if the bug has gone: %v", r)
	}
}
