package evidence

import "testing"

// Servers of two releases compare these during an upgrade.
func TestDigestsOfALayoutNeverChange(t *testing.T) {
	if l := newBench(t).Layout; l.digests[0] != 0x1886b7398897beb6 || l.ID != 0x34b3432465323b41 {
		t.Errorf("the station's is %#x, and the whole's %#x", l.digests[0], l.ID)
	}
}
