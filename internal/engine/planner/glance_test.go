package planner

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestRoundThatGlancesAtPartsProvesWhatItsSlowTwinDoes(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*twinSeeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 8))
			p, told, glances := newPlant(random, motley(random, 20), Config{Piece: 16}), toldNeeds{}, map[bool]int{}
			p.ticked = func() { told.add(p.Requests) }
			for range 1500 {
				if p.run(time.Duration(random.IntN(2<<(seed%3*2))) * ms); random.IntN(15) == 0 {
					p.disturb()
				} else if random.IntN(30) == 0 {
					p.lapse(random.Int32N(int32(len(p.sensors))))
				}
				text := p.someQuestion()
				if !strings.HasPrefix(text, "count") && random.IntN(3) > 0 {
					text = strings.Replace(text, ")", fmt.Sprintf(`{id!="t%07d"})`, random.IntN(len(p.sensors))), 1)
				}
				r, g := p.unreadRound(text)
				w := &waiter{Ask: Ask{Request: request(text, float64(random.IntN(2))*1e6, 1000), question: r.lane.Question}}
				w.asker, r.waiters = client{w}, []*waiter{w}
				if p.reader.readAll(p.now, r, g); len(g.glanced) > 0 {
					want, _ := slowRead(p.store, p.now, r, g.members)
					if got, want := g.total.Known(r.lane.Arithmetic), want.Known(r.lane.Arithmetic); math.Abs(got.Lo-want.Lo)+math.Abs(got.Hi-want.Hi) > 1e-9 {
						t.Fatalf("%s at %+v: a glance gave %v, want %v", text, r.instant, got, want)
					}
					glances[g.memory.isShared]++
					p.reader.readLoose(p.now, r, g)
				}
				// A min's waiter may tolerate a deadband, of which the twin knows nothing.
				if r.waiters = nil; r.lane.Extreme {
					p.reader.readAll(p.now, r, g)
				}
				testtool.Must(t, agreesWithTwin(p, told, r, g, text))
			}
			if glances[false] == 0 || glances[true] == 0 {
				t.Errorf("the glances, by whether their memory was shared, were %v", glances)
			}
		})
	}
}

func TestNewSumsAndMaximaReadOnlyThePartsThatHaveChanged(t *testing.T) {
	const sensors, questions = 12_000, 200
	for _, aggregate := range []string{"sum", "max"} {
		random := rand.New(rand.NewPCG(1, 1))
		p, asked := newPlant(random, utility(random, sensors), Config{}), 0
		flood := func() (spent int) {
			spent = p.Spent()
			for range questions {
				p.ask(request(fmt.Sprintf(`%s(temperature{id!="t%07d"})`, aggregate, 25*asked), sensors, 1000))
				p.run(5 * ms)
				asked++
			}
			return p.Spent() - spent
		}
		flood()
		// Recalling each of the 1,000 parts is one unit, and reading it is 16.
		if each := flood() / questions; each > 2000 {
			t.Errorf("a %s took %d units of work", aggregate, each)
		}
		for _, reply := range p.replies {
			if reply.Status != api.Answer {
				t.Fatalf("got %+v", reply)
			}
		}
		p.Close()
	}
}

func TestNewSumsShareTheirMemoryForAsLongAsARecurringOneKeepsItsOwn(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	p := newPlant(random, utility(random, 2400), Config{})
	for i, gap := range []time.Duration{memoryLife, memoryLife - ms, memoryLife} {
		p.run(gap)
		if _, g := p.someRound(fmt.Sprintf(`sum(temperature{id!="t%07d"})`, i)); g.memory.isShared != (gap < memoryLife) {
			t.Errorf("after %v, it is shared: %v", gap, g.memory.isShared)
		}
	}
}

func TestSetsThatShareRunsOfSensorsAreLaidOutAsIfAlone(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	p := newPlant(random, motley(random, 60), Config{})
	for range 300 {
		var members []int32
		for sensor, odds := int32(0), 2<<random.IntN(7); int(sensor) < len(p.sensors); sensor++ {
			if random.IntN(odds) > 0 {
				members = append(members, sensor)
			}
		}
		got, names := p.reader.layOut(members), map[partName]bool{}
		var slowest time.Duration
		var cost float64
		for _, part := range got.parts {
			own := members[part.first:part.end]
			for _, sensor := range own {
				brief := p.store.Brief(sensor)
				if slowest, cost = max(slowest, brief.Latency), cost+float64(brief.StreamingCost); brief.SampleGroup != part.sampleGroup {
					t.Fatalf("%d is in %+v", sensor, part)
				}
			}
			if part.name != p.reader.partOf(part.sampleGroup, members[part.first:]).name || part.name != noName && names[part.name] {
				t.Fatalf("%v are misnamed in %+v", own, part)
			}
			names[part.name] = true
		}
		if got.laidOut() != len(members) || got.slowest != slowest || math.Abs(got.streamingCost-cost) > 1e-5*cost {
			t.Fatalf("got %v and %g, want %v and %g", got.slowest, got.streamingCost, slowest, cost)
		}
	}
}
