package chaos

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// budgetScene has six stations of 30 meters, and three servers that are so far apart. An exact sum of a station costs 30.
func budgetScene(t *testing.T, seed uint64, apart time.Duration, partitions int) scene {
	return budgetSceneIn(t, seed, Centres{OfServer: []int{0, 1, 2}, RoundTrip: apart}, partitions)
}

func budgetSceneIn(t *testing.T, seed uint64, centres Centres, partitions int) scene {
	var meters []meter
	for i := range 180 {
		meters = append(meters, meter{id: fmt.Sprint("m", i), station: fmt.Sprint("s", i/30), reads: func(second int) float64 { return float64((i + 37*second) % 100) }})
	}
	s := sceneWith(t, seed, 3, 2, meters, func(site *Site) {
		if site.Centres = centres; partitions > 1 {
			site.Split = inventory.SiteOf(site.Inventory).Split(partitions)
		}
	})
	s.wait(3) // Until the first promises have ended, their pushes would answer for nothing.
	return s
}

// askEachServer asks each at once about a station of its own.
func (s scene) askEachServer(client Client, format string, servers ...int) (answers int, cost float64) {
	var tickets []uint64
	for station, server := range servers {
		tickets = append(tickets, s.SendAs(client, server, api.Request{Query: fmt.Sprintf(format, station), Accuracy: api.Within(0), DeadlineMs: 1500}))
	}
	s.wait(1.6)
	for _, ticket := range tickets {
		reply := s.Record(ticket).Reply
		if cost += reply.Cost; reply.Status == api.Answer {
			answers++
		} else if reply.Reason != api.Overloaded {
			s.t.Errorf("got %+v", reply)
		}
	}
	return answers, cost
}

func TestQueriesToSeveralServersAtOnceSpendTheSavingsOnce(t *testing.T) {
	for seed := range max(4, testtool.Sample(16)) { // Any four in a row have each distance, divided and not.
		random := rand.New(rand.NewPCG(seed, 0))
		apart, partitions, covered := time.Duration(seed%2)*50*time.Millisecond, 1+int(seed/2%2)*2, 1+random.IntN(3)
		s := budgetScene(t, seed, apart, partitions)
		s.wait(3.2 + random.Float64()/4)
		client := Client{Name: "c", Budget: 3*float64(covered) + 0.5}
		if answers, cost := s.askEachServer(client, `sum(load{station="s%d"})`, 1, 2, 3); answers != covered || cost > 10*client.Budget {
			t.Errorf("seed %d: savings for %d sums gave %d answers, at a cost of %g", seed, covered, answers, cost)
		}
	}
}

func TestManySmallPlansOnSeveralServersSpendTheSavingsOnce(t *testing.T) {
	for _, format := range []string{`sum(load{station="s%d"}) by (id)`, `quantile(0.5, load{station="s%d"})`, `max(load{station!="s%d"})`} {
		s := budgetScene(t, 1, 50*time.Millisecond, 3)
		s.wait(3.3)
		if _, cost := s.askEachServer(Client{Name: "c", Budget: 3.5}, format, 1, 2, 3); cost == 0 || cost > 3.5*11.5 {
			t.Errorf("%s cost %g", format, cost)
		}
	}
}

func TestAllTheSavingsCanBeSpentWhileAServerIsLost(t *testing.T) {
	for _, partitions := range []int{1, 3} {
		for _, format := range []string{`sum(load{id!="x%d"})`, `sum(load{id!="x%d"}) by (id)`, `quantile(0.5, load{id!="x%d"})`} {
			s := budgetScene(t, 1, 50*time.Millisecond, partitions)
			s.strike(60, workload.Fault{Kind: workload.Kill, Server: 1})
			s.wait(3.3)
			if answers, cost := s.askEachServer(Client{Name: "c", Budget: 18.5}, format, 2); answers != 1 {
				t.Errorf("%s in %d partitions was refused, at a cost of %g", format, partitions, cost)
			}
		}
	}
}

func TestRestartedServerKnowsWhatWasSpent(t *testing.T) {
	s, client := budgetScene(t, 1, 0, 1), Client{Name: "c", Budget: 3.1}
	s.wait(3.3)
	first, _ := s.askEachServer(client, `sum(load{station="s%d"})`, 1)
	s.strike(0.4, workload.Fault{Kind: workload.Kill, Server: 2})
	s.wait(3.4)
	if second, _ := s.askEachServer(client, `sum(load{station="s%d"})`, 2); first != 1 || second != 0 {
		t.Errorf("savings for one sum gave %d answers, and then %d", first, second)
	}
}

func TestRestartOfAllTheServersRefillsNoBudget(t *testing.T) {
	s, client := budgetScene(t, 1, 0, 1), Client{Name: "c", Budget: 3.1}
	s.wait(3.3)
	first, _ := s.askEachServer(client, `sum(load{station="s%d"})`, 1)
	for server := 1; server <= 3; server++ {
		s.strike(0.4, workload.Fault{Kind: workload.Kill, Server: server})
	}
	s.wait(5.4)
	if second, _ := s.askEachServer(client, `sum(load{station="s%d"})`, 2); first != 1 || second != 0 {
		t.Errorf("savings for one sum gave %d answers, and then %d", first, second)
	}
}

func TestDistantServerHoldsUpNoClaimThatLeavesItsShare(t *testing.T) {
	const sum = `sum(load{station="s%d"})`
	for seed := range uint64(4) {
		s := budgetSceneIn(t, seed, Centres{OfServer: []int{0, 0, 1}, RoundTrip: 100 * time.Millisecond}, 1)
		s.wait(5.3)
		request := api.Request{Query: fmt.Sprintf(sum, 0), Accuracy: api.Within(0), DeadlineMs: 200}
		ticket := s.SendAs(Client{Name: "near", Budget: 5}, 1, request)
		if s.wait(2); s.Record(ticket).Reply.Status != api.Answer {
			t.Errorf("seed %d: got %+v", seed, s.Record(ticket).Reply)
		}
		if _, cost := s.askEachServer(Client{Name: "all", Budget: 9.5}, sum, 3, 1, 1, 1, 2); cost > 100 {
			t.Errorf("seed %d: savings of 95 paid for %g", seed, cost)
		}
	}
}

func TestKnownBugDistantServerRefusesAClaimOfItsShare(t *testing.T) {
	s := budgetSceneIn(t, 1, Centres{OfServer: []int{0, 0, 1}, RoundTrip: 100 * time.Millisecond}, 1)
	s.wait(5.3)
	ticket := s.SendAs(Client{Name: "c", Budget: 3.5}, 1, api.Request{Query: `sum(load{station="s0"})`, Accuracy: api.Within(0), DeadlineMs: 200})
	if s.wait(1); s.Record(ticket).Reply.Reason != api.Overloaded {
		t.Errorf("got %+v, so update docs/known-issues.md", s.Record(ticket).Reply)
	}
}
