package evidence

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// Helpers apply frames at once, so one that writes the store's recovery must be left to the caller's goroutine.
func TestHelpersLeaveTheReturnOfASlowedSensor(t *testing.T) {
	quick, slow := wire.Health{Sensor: rated, Lag: time.Millisecond}, wire.Health{Sensor: rated, Lag: 400 * time.Millisecond}
	for name, c := range map[string]struct {
		before  wire.Health
		tells   []wire.Health
		returns int
	}{
		"it stays quick":       {quick, []wire.Health{quick}, 0},
		"it slows":             {quick, []wire.Health{slow}, 0},
		"it returns":           {slow, []wire.Health{quick}, 1},
		"it slows and returns": {quick, []wire.Health{slow, quick}, 1},
	} {
		b := newBench(t)
		b.hear(1, wire.Frame{Health: []wire.Health{c.before}})
		b.GatherFrames(1)
		b.gathering.work = 2
		state := &b.stations[0]
		b.take(2, wire.Frame{Station: "s", Incarnation: 1, Seq: state.Seq + 1, Digest: state.WantedDigest, Sampling: midway(2), Health: c.tells})
		b.applyShare(midway(2), b.gathering.shares[0])
		if helped := b.gathering.frames[0].applied; b.recovery.returns > 0 || helped != (c.returns == 0) {
			t.Errorf("when %s, a helper applied the frame: %v, and counted %d returns", name, helped, b.recovery.returns)
		}
		b.gathering.shares[0] = nil
		if b.FinishFrames(b); b.recovery.returns != c.returns {
			t.Errorf("when %s, %d returns were counted", name, b.recovery.returns)
		}
	}
}
