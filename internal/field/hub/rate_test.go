package hub

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/sensorwire"
)

// jump has the device tell of one that needed 5 s more. It reports whether a band then leaves.
func (b *bench) jump(at, behind, late time.Duration) (answered bool) {
	news := b.news(behind - at)
	news.Reports = []sensorwire.Report{{Number: uint32(len(b.reports) + 1), Urgent: true, Jump: 5, JumpLate: late.Milliseconds(), Values: []float64{1}}}
	b.Receive(noon.Add(at), b, news.Append(nil))
	return b.sendsBand(at + offerWait)
}

func (b *bench) sendsBand(at time.Duration) bool {
	b.sent = b.sent[:1]
	b.Tick(noon.Add(at))
	return slices.ContainsFunc(b.sent, func(m *sensorwire.Message) bool { return len(m.Bands) > 0 })
}

func TestSlowReportOfAJumpIsSettledByAQuickOne(t *testing.T) {
	for devicePaused, late := range map[bool]time.Duration{false: 0, true: 10 * time.Second} {
		b := newBenchOf(100 * ms)
		b.kept = true
		b.say(b.news(0))
		if b.jump(10*time.Second, 10*time.Second, 0) || b.broken || !math.IsNaN(b.reports[0].Values[0]) {
			t.Errorf("a slow report was taken as %+v, and answered with %+v", b.reports[0], b.sent[1:])
		}
		if answered := b.jump(11*time.Second, ms, late); !answered || b.broken == devicePaused {
			t.Errorf("with a lateness of %v, the report is answered: %t, and the rate broken: %t", late, answered, b.broken)
		}
	}
}

func TestDeviceKeepsItsJumpUntilTheServersHaveIt(t *testing.T) {
	b := newBenchOf(100 * ms)
	if b.jump(0, 0, 0) || !b.broken || len(b.sent) != 2 {
		t.Errorf("before the servers had the jump, the device was sent %+v", b.sent[1:])
	}
	if b.kept = true; !b.sendsBand(time.Second) {
		t.Error("the jump was never answered")
	}
}
