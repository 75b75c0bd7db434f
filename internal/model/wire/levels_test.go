package wire

import "testing"

func TestHighestSharedLevelIsThatOfTheOldestProgramMet(t *testing.T) {
	var f InForce
	for _, step := range []struct{ theirs, want uint32 }{{99, Supported().Highest}, {Level2, Level2}, {1, 1}, {Level2, 1}} {
		if f.Meet(Levels{Lowest: 1, Highest: step.theirs}); f.HighestShared() != step.want {
			t.Errorf("after a program of level %d, the shared level is %d, not %d", step.theirs, f.HighestShared(), step.want)
		}
	}
}
