package chaos

import "testing"

// In these seeds a server wakes with its clock after an edit, and sheds a query at once.
func TestQueryThatIsShedAsAClockRestartsHasNoOldLimits(t *testing.T) {
	for _, seed := range []uint64{3012498, 1003005701} {
		if _, err := survive(seed, nil); err != nil {
			t.Error(err)
		}
	}
}
