package planner

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/wire"
)

// lapse has a sensor's promise end with no reading to follow it.
func (p *plant) lapse(sensor int32) {
	p.hear(p.store.StationOf(sensor), wire.Frame{Promises: []wire.Standing{{Sensor: p.place(sensor), Seq: p.sensors[sensor].reports}}})
}

// temperatureAt is the first at one of a utility's stations.
func (p *plant) temperatureAt(station int) int32 {
	sensor, _ := p.store.Inventory.Find(fmt.Sprintf("t%07d", 25*station))
	return sensor
}

func TestNewCountsReadOnlyThePartsThatHaveChanged(t *testing.T) {
	const sensors, counts = 12_000, 500
	random := rand.New(rand.NewPCG(1, 1))
	p := newPlant(random, utility(random, sensors), Config{})
	for station := range 20 {
		p.lapse(p.temperatureAt(station))
		p.silence(p.temperatureAt(20+station), true)
	}
	p.run(6 * time.Second)
	flood := func() (spent int) {
		spent = p.Spent()
		for range counts {
			p.ask(request(fmt.Sprintf("count(temperature > %.6f)", 60+50*random.Float64()), sensors/40, 1000))
			p.run(2 * ms)
		}
		return p.Spent() - spent
	}
	flood()
	// The pass is 250, and the parts that change between two counts about as much. Reading those in doubt would be 1,000 more.
	if each := flood() / counts; each > 900 {
		t.Errorf("a count took %d units of work", each)
	}
	for _, reply := range p.replies {
		if reply.Status != api.Answer || reply.Probed > 0 {
			t.Fatalf("got %+v", reply)
		}
	}
}

func TestSensorAtItsLimitsSurelyPassesARangeWhoseSidesOverlap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	p := newPlant(random, utility(random, 120), Config{})
	for station := range 10 {
		p.lapse(p.temperatureAt(station))
	}
	p.run(6 * time.Second)
	for range 4 {
		p.ask(request("count(temperature < 1.5 * rating or > 60)", 100, 1000))
		if p.run(50 * ms); p.replies[len(p.replies)-1].Low != 120 {
			t.Fatalf("got %+v", p.replies[len(p.replies)-1])
		}
	}
}
