package planner

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// agedCounts asks one count of a site in which 20 sensors are silent, and returns the work and the replies.
func agedCounts(accuracy float64, ageMs int) (spent int, replies []*api.Reply) {
	random := rand.New(rand.NewPCG(1, 1))
	p := newPlant(random, utility(random, 48_000), Config{})
	for station := range 20 {
		p.silence(p.temperatureAt(station), true)
	}
	p.run(6 * time.Second)
	spent = p.Spent()
	for range 300 {
		count := request("count(temperature > 95)", accuracy, 200)
		count.MaxAgeMs = ageMs
		p.ask(count)
		p.run(2 * ms)
	}
	p.run(200 * ms)
	return p.Spent() - spent, p.replies
}

func TestCountThatNoInstantMeetsIsSeldomSearchedFor(t *testing.T) {
	fresh, _ := agedCounts(0, 0)
	aged, replies := agedCounts(0, 2000)
	if extra := (aged - fresh) / len(replies); len(replies) != 300 || extra > 5000 {
		t.Errorf("an age added %d units of work to each of %d counts", extra, len(replies))
	}
}

func TestCountIsAnsweredFromAnEarlierInstantBetweenSearches(t *testing.T) {
	_, replies := agedCounts(1200, 2000)
	for _, reply := range replies {
		if reply.Status != api.Answer || reply.Probed > 0 {
			t.Fatalf("got %+v", reply)
		}
	}
}

// workOfCounts asks a few counts of 48,000 sensors in turn, one each 2 ms, and returns the work for each.
func workOfCounts(t *testing.T, prepare func(*plant), accuracy float64, ageMs, queries int) (each int) {
	random := rand.New(rand.NewPCG(1, 1))
	p := newPlant(random, utility(random, 48_000), Config{})
	prepare(p)
	spent := p.Spent()
	for i := range queries {
		count := request(fmt.Sprintf("count(temperature > %d)", 90+i%3*5), accuracy, 500)
		count.MaxAgeMs = ageMs
		p.ask(count)
		p.run(2 * ms)
	}
	if p.run(500 * ms); len(p.replies) != queries || slices.ContainsFunc(p.replies, func(r *api.Reply) bool { return r.Status != api.Answer }) {
		t.Errorf("of %d counts, %d had replies, and not all were answers", queries, len(p.replies))
	}
	return (p.Spent() - spent) / queries
}

// A part that has a sensor in trouble is read again in every round that looks back.
func TestLookingBackBesideFaultsTakesLittleOfThePlannersTime(t *testing.T) {
	scatterSilence := func(p *plant) {
		for station := 0; station < len(p.stations); station += 2 {
			p.silence(p.temperatureAt(station), true)
		}
		p.run(time.Second)
	}
	fresh, aged := workOfCounts(t, scatterSilence, 3000, 0, 300), workOfCounts(t, scatterSilence, 3000, 2000, 300)
	if aged-fresh > 5000 {
		t.Errorf("a count took %d units of work with an age, and %d without", aged, fresh)
	}
}

func TestCountsThatWaitForOneStillShareTheirReads(t *testing.T) {
	each := workOfCounts(t, func(p *plant) { p.SetStill(p.now) }, 0, 5000, 100)
	if each > 30_000 {
		t.Errorf("each count took %d units of work", each)
	}
}

func TestRestAfterASearchLeavesOutOtherRoundsWork(t *testing.T) {
	p := New(Config{Piece: 10}, nil)
	defer p.Close()
	own, r := 0, &round{lane: &lane{large: true}, waiters: []*waiter{{}}}
	p.start(0, r, func(p *Planner, _ clock.Time, _ *round) {
		before := p.ownSpent()
		p.spend(20)
		own = p.ownSpent() - before
	})
	if p.spend(1000); r.step == nil {
		t.Fatal("the step did not pause")
	}
	if p.run(r); own != 20 {
		t.Errorf("it counted %d", own)
	}
}
