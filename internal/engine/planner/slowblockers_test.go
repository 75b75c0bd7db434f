package planner

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// justSlowed has a first meter whose link has slowed to 1.4 s. Its station has left it out of a vouch, and has yet to tell why.
func justSlowed(t *testing.T, meters ...meter) *bench {
	b := newBench(t, meters...)
	b.meters[0].actual = 1400 * ms
	b.runUntil(2030 * ms)
	b.vouch(0)
	return b
}

func TestSlowedSensorIsProbedAtOnceOnlyIfItsBandWouldNotDo(t *testing.T) {
	for _, text := range []string{"sum(load)", "min(load)", "max(load)"} {
		for accuracy, probed := range map[float64][]int32{1: {0}, 12: nil} {
			justSlowed(t, within(5)).expect(2100*ms, request(text, accuracy, 2000), api.Answer, probed...)
		}
	}
}

func TestSlowedSensorThatCannotHoldTheMinIsNotProbed(t *testing.T) {
	justSlowed(t, within(5), within(0).around(20)).expect(2100*ms, request("min(load)", 1, 2000), api.Answer)
}

func TestClientWithABudgetPaysForNoProbeOfASlowedSensor(t *testing.T) {
	b := justSlowed(t, within(5))
	b.runUntil(2100 * ms)
	b.Ask(b.now, 0, Ask{Request: request("sum(load)", 1, 2000), Left: 1965 * ms, Budget: 1}, clock.Never)
	if b.runUntil(2600 * ms); len(b.probed) > 0 {
		t.Errorf("it probed %v", b.probed)
	}
}

func TestSensorThatOnlySeemsTooSlowIsProbed(t *testing.T) {
	for seeming, status := range map[time.Duration]api.Status{2600 * ms: api.Answer, 4000 * ms: api.Refusal} {
		b := newBench(t, within(5).away(1400*ms))
		b.hear(0, wire.Frame{Health: []wire.Health{{Lag: seeming / 2}}})
		if b.send(1600*ms, request("sum(load)", 1, 2000)); b.await().Status != status {
			t.Errorf("with a round trip that seems to be %v, got %+v", seeming, b.replies[0])
		}
	}
}

func TestOthersMakeUpForASensorWithAnOverdueSignalAlthoughItIsBeingProbed(t *testing.T) {
	b := newBench(t, within(1).away(600*ms).cut(2), within(10).away(600*ms))
	b.runUntil(3005 * ms)
	b.Prober.probe(b.now, b.now, 0)
	b.expect(3010*ms, request("sum(load)", 110, 700), api.Answer, 1)
}

func TestLargeRoundWaitsForASignalThatIsDueInTimeFromASensorThatMayBePrompt(t *testing.T) {
	b := newBench(t, append(slices.Repeat([]meter{within(0)}, manyParts), within(1).away(560*ms))...)
	b.expect(2050*ms, request("sum(load)", 5, 500), api.Answer)
}

func TestLargeRoundWaitsForAProbeThatOnlySeemsTooLate(t *testing.T) {
	b := newBench(t, append(slices.Repeat([]meter{within(0)}, manyParts), within(5).away(500*ms))...)
	b.meters[manyParts].actual = 400 * ms
	b.expect(1500*ms, request("sum(load)", 1, 500), api.Answer, manyParts)
}
