package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/wire"
)

// blackouts raises the epoch well above the first.
func (s scene) blackouts(times int) {
	for range times {
		s.strike(0.1, workload.Fault{Kind: workload.Blackout})
		s.wait(3)
	}
}

// loseEveryDisk brings the servers back with wall clocks that are wrong by so much.
func (s scene) loseEveryDisk(clockError time.Duration) {
	for server := range s.Servers {
		s.servers[server].bootError = clockError
		s.strike(0.1, workload.Fault{Kind: workload.Wipe, Server: server + 1})
	}
	clear(s.leaders) // The first epoch is used again.
}

func TestVersionRisesAfterEveryDiskIsLostThoughTheFieldIsSilent(t *testing.T) {
	s := restless(t)
	s.blackouts(3)
	before := s.keepAsking("sum(load)", 1000, s.Now().Seconds()+1, api.Answer)
	s.Seams.Up = func(*wire.Up, func(*wire.Down)) time.Duration { return time.Minute }
	s.loseEveryDisk(0)
	s.wait(3)
	if after := s.ask("sum(load)", 1000); after.Version < before.Version {
		t.Errorf("after version %d: %+v", before.Version, after)
	}
}

// The physical limits answer so loose a question, so the new generation needs nothing from the field for it.
func TestNoAnswerComesBeforeTheFieldCanTellOfLostHistory(t *testing.T) {
	s := restless(t)
	s.blackouts(3)
	before := s.keepAsking("sum(load)", 1000, s.Now().Seconds()+1, api.Answer)
	s.loseEveryDisk(-time.Hour)
	s.Seams.Up = func(*wire.Up, func(*wire.Down)) time.Duration { return 400 * time.Millisecond }
	var tickets []uint64
	for range 1000 {
		s.wait(0.002)
		tickets = append(tickets, s.Send(1, api.Request{Query: "sum(load)", Accuracy: api.Within(1000), DeadlineMs: 500}))
	}
	s.wait(0.5)
	answers := 0
	for _, ticket := range tickets {
		if r := s.Record(ticket); r.Reply != nil && r.Reply.Status == api.Answer {
			if answers++; r.Reply.Version < before.Version {
				t.Fatalf("after version %d, a query sent at %v got %+v", before.Version, r.Sent, r.Reply)
			}
		}
	}
	if answers < len(tickets)/2 {
		t.Errorf("%d of %d queries were answered", answers, len(tickets))
	}
}
