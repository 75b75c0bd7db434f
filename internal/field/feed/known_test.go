package feed

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

func TestKnownBugFedSensorIsUnknownAfterARestart(t *testing.T) {
	for _, restarted := range []bool{false, true} {
		y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
		if !restarted {
			y.sampler.First(0)
		}
		y.pass(time.Second)
		y.write(`{"key":"a","value":1,"age_ms":5000,"margin_ms":0}`)
		if y.pass(10 * time.Second); (y.samples == 0) != restarted {
			t.Errorf("with a restart (%v), a value within its heartbeat gave %d samples", restarted, y.samples)
		}
	}
}
