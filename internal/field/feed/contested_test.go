package feed

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const lateCopy = `{"key":"a","value":2,"age_ms":40000,"margin_ms":0}`

// newContestedYard has just sampled a value, and then dropped another.
func newContestedYard() *yard {
	y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
	y.sampler.AskAgain = y.AskAgain
	y.pass(5 * time.Second)
	y.write(`{"key":"a","value":1}`)
	y.pass(200 * ms)
	y.checked = y.now
	y.write(lateCopy)
	return y
}

func TestSampleAfterADroppedValueWaitsForACheckOfTheClock(t *testing.T) {
	for name, c := range map[string]struct {
		then             func(*yard)
		samples, resends int
		latest           float64
	}{
		"nothing":       {func(*yard) {}, 1, 0, 1},
		"a check":       {func(y *yard) { y.checked = y.now }, 2, 0, 1},
		"a proven stop": {func(y *yard) { y.checked, y.stops = y.now, 1 }, 1, 1, 1},
		"a new server":  {func(y *yard) { y.noWitness = true }, 1, 1, 1},
		"a check that could miss a stop too short to matter": {func(y *yard) { y.checked, y.unseen = y.now, 39*time.Second }, 2, 0, 1},
		"a check that could miss a longer one":               {func(y *yard) { y.checked, y.unseen = y.now, 41*time.Second }, 1, 1, 1},
		"a repeat with its age":                              {func(y *yard) { y.noWitness = true; y.write(`{"key":"a","value":1,"age_ms":3200}`) }, 2, 0, 1},
		"a newer value":                                      {func(y *yard) { y.write(`{"key":"a","value":3}`) }, 2, 0, 3},
	} {
		y := newContestedYard()
		y.pass(3 * time.Second)
		c.then(y)
		y.comparisons++
		if y.pass(200 * ms); y.samples != c.samples || len(y.written) != c.resends || y.latest[0] != c.latest {
			t.Errorf("after %s there are %d samples, ending in %v, and the station wrote %q", name, y.samples, y.latest[0], y.written)
		}
	}
}

func TestLateCopiesDoNotPutATurnOff(t *testing.T) {
	y := newContestedYard()
	for range 110 {
		y.pass(LookEvery)
		y.checked, y.comparisons = y.now.Add(-500*ms), y.comparisons+1
		y.write(lateCopy)
	}
	y.expect(t, 5, 1)
}

func TestCheckThatHasPassedIsNotNeededAgain(t *testing.T) {
	y := newContestedYard()
	y.checked = clock.Never
	y.pass(time.Second)
	y.noWitness = true
	y.pass(3 * time.Second)
	y.expect(t, 5, 1)
}

func TestProgramsWithNoAgesNeedNoCheck(t *testing.T) {
	y := newYard(specs(wire.Periodic, "a?heartbeat_ms=60000"))
	y.noWitness = true
	y.pass(5 * time.Second)
	y.write(`{"key":"a","value":1}`)
	y.sampler.Put(y.now, "feed://a", &Value{Number: 2, After: y.now.Add(-LookEvery), By: y.now - 1, Sender: 2})
	y.pass(3 * time.Second)
	y.expect(t, 4, 1)
}
