package planner

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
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
