package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestStragglerFromASlowSpellDoesNotMakeAQuickLinkSeemSlowAgain(t *testing.T) {
	const quick = 50 * time.Millisecond
	m := newMember(wire.Spec{Period: time.Second}, 0)
	arrives := func(sample int64, lag time.Duration) {
		m.signal(wire.Signal{Sample: sample}, clock.StartOf(sample, time.Second).Add(lag))
	}
	arrives(1, 4*time.Second)
	arrives(6, quick)
	if arrives(5, 4*time.Second); m.lag != quick {
		t.Errorf("after a straggler the lag is %v", m.lag)
	}
	if arrives(7, 4*time.Second); m.lag != 4*time.Second {
		t.Errorf("after a new slow signal the lag is %v", m.lag)
	}
}
