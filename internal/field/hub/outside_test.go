package hub

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/sensorlink"
)

var declared = interval.Interval{Lo: -math.Pi, Hi: math.Pi}

// limitsHost stretches a sensor's limits as the servers do. A later sample replaces the stretch, and any other value adds to it.
type limitsHost struct {
	*bench
	limits interval.Interval
	after  int64
}

func (h *limitsHost) Report(_ clock.Time, _ int, r *wire.Report) {
	for i, v := range r.Values {
		if !math.IsNaN(v) && r.Sample-int64(len(r.Values)-1-i) > h.after {
			h.limits = declared.Stretch(v)
		}
	}
}

func (h *limitsHost) Outside(_ clock.Time, _ int, _ uint16, after int64, value float64) bool {
	h.limits, h.after = h.limits.Stretch(value), after
	return true
}

// playOldValues returns the limits after the first turn that leaves them other than they should be, or else after the last.
func playOldValues(seed uint64) (got, want interval.Interval) {
	const tooOld = 1000 * time.Hour
	random, p := rand.New(rand.NewPCG(seed, 0)), newPair(100*ms)
	host, value, age, want := &limitsHost{bench: p.bench, limits: declared}, 1.0, time.Duration(0), declared
	p.Host = host
	for turn := range 12 {
		if turn == 0 || random.IntN(5) == 0 {
			read := func(string) (float64, time.Duration) { return value, age }
			p.device = testtool.MustGet(sensorlink.NewDevice(sensorlink.Config{Name: "d", Nonce: random.Uint32(), Read: read}))
			p.pass(5 * time.Second) // It reads nothing until it has a session.
		}
		p.losses = random.IntN(3)
		for range 1 + random.IntN(3) {
			value, age = []float64{1, 1, math.NaN(), 10, 20, 30, -10, -20}[random.IntN(8)], tooOld
			if want = want.Stretch(value); value == 1 && random.IntN(2) == 0 {
				age, want = 0, declared
			}
			p.pass(110 * ms)
		}
		if random.IntN(5) == 0 {
			p.endSession(p.now, p.byName["d"])
		}
		if p.pass(5 * time.Second); host.limits != want {
			return host.limits, want
		}
	}
	return host.limits, want
}

func TestOldValuesOutsideTheLimitsOnlyWidenThemUntilASample(t *testing.T) {
	for seed := range uint64(40) {
		if got, want := playOldValues(seed); got != want {
			t.Errorf("seed %d: the limits are %v, want %v", seed, got, want)
		}
	}
}

// The one good sample is lost, and the session ends before it is sent again.
func TestKnownBugSampleThatIsLostWithItsSessionLeavesTheLimitsWide(t *testing.T) {
	if got, want := playOldValues(94000033); got == want || got.Hull(want) != got {
		t.Errorf("the limits are %v, and no wider than %v: find another seed, or update docs/known-issues.md", got, want)
	}
}
