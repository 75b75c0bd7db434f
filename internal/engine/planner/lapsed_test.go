package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
)

func TestManyCountsProbeTheDearSensorsThatAreInDoubtForAllAndOneAloneDoesNot(t *testing.T) {
	// With few stations every sensor is judged, and with many only the bargains.
	for _, sensors := range []int{2400, 12 * (manyParts + 100)} {
		for _, thresholds := range []int{1, 1000} {
			random := rand.New(rand.NewPCG(1, 1))
			rows, lapsed := utility(random, sensors), sensors/60
			for i := range lapsed {
				rows[25*i].Cost, rows[25*i].Latency = 10, 10*ms
			}
			p := newPlant(random, rows, Config{})
			for i := range lapsed {
				p.lapse(p.temperatureAt(i))
			}
			p.run(evidence.Overdue + time.Second)
			probed := 0
			p.ticked = func() {
				for _, probe := range p.Requests.Probes {
					if !p.store.Promised(probe.Sensor) {
						probed++
					}
				}
			}
			for range 200 {
				p.ask(request(fmt.Sprintf("count(temperature > %g)", 70+float64(random.IntN(thresholds))/100), float64(lapsed), 1000))
				p.run(20 * ms)
			}
			if p.Close(); p.probes == 0 || thresholds == 1 && probed > 0 || thresholds > 1 && probed < lapsed/2 {
				t.Errorf("%d thresholds over %d sensors sent %d probes, and %d to the %d lapsed", thresholds, sensors, p.probes, probed, lapsed)
			}
		}
	}
}
