package planner

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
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

func TestCountThatGlancesAtPartsProvesWhatItsSlowTwinDoes(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*twinSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 8))
			p, told, glances := newPlant(random, motley(random, 20), Config{}), toldNeeds{}, 0
			p.ticked = func() { told.add(p.Requests) }
			for range 1500 {
				if p.run(time.Duration(random.IntN(2<<(seed%3*2))) * ms); random.IntN(15) == 0 {
					p.disturb()
				} else if random.IntN(30) == 0 {
					p.lapse(random.Int32N(int32(len(p.sensors))))
				}
				text := p.someQuestion()
				if !strings.HasPrefix(text, "count") {
					continue
				}
				r, g := p.unreadRound(text)
				w := &waiter{Ask: Ask{Request: request(text, float64(random.IntN(2)*len(p.sensors)), 1000), question: r.lane.Question}}
				w.asker, r.waiters = client{w}, []*waiter{w}
				if p.reader.readAll(p.now, r, g); g.glanced && r.suffices(g) {
					if want, _ := slowRead(p.store, p.now, r, g.members); g.total.Known(r.lane.Arithmetic) != want.Known(r.lane.Arithmetic) {
						t.Fatalf("%s at %+v: a glance gave %+v, want %+v", text, r.instant, g.total.Tally, want.Tally)
					}
					glances++
					p.reader.readLoose(p.now, r, g)
				}
				testtool.Must(t, agreesWithTwin(p, told, r, g, text))
			}
			if glances == 0 {
				t.Error("no count glanced")
			}
		})
	}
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
