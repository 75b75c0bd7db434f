package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

// rob takes about that share of the time until the end, in freezes of a fifth of the longest or more.
func (s scene) rob(share float64, longest, end time.Duration, freeze func(time.Duration)) {
	length := (longest/5 + s.upTo(longest*4/5)).Truncate(step)
	if gap := step + s.upTo(time.Duration(2*float64(length)*(1-share)/share)); s.Now()+gap < end {
		s.after(gap, func() {
			freeze(length)
			s.after(length, func() { s.rob(share, longest, end, freeze) })
		})
	}
}

// askUntil asks every 10 ms while the callers run, and returns the records.
func (s scene) askUntil(end time.Duration, request api.Request) []check.Record {
	first := len(s.Records)
	for ; s.Now() < end; s.wait(0.01) {
		if s.frozenFor() <= 0 {
			s.Ask(request)
		}
	}
	s.wait(1)
	return s.Records[first:]
}

func TestCallersLeaveARobbedServerAlthoughNoneIsSteady(t *testing.T) {
	for seed := range uint64(4) {
		s := sceneWith(t, *firstSeed+seed, 5, 3, loneMeters(3, 0, jumping(50)))
		end, robbed := s.Now()+20*time.Second, s.servers[seed%5]
		for _, victim := range s.servers {
			share, longest := 0.4, 30*time.Millisecond
			if victim == robbed {
				share, longest = 0.65, 110*time.Millisecond
			}
			s.rob(share, longest, end, func(d time.Duration) {
				s.strike(d.Seconds(), workload.Fault{Kind: workload.Pause, Server: victim.number})
			})
		}
		s.wait(5)
		asked, avoided := 0, 0
		for ; s.Now() < end; s.wait(0.05) {
			s.Ask(api.Request{Query: "sum(load)", Accuracy: api.Within(110), DeadlineMs: 200})
			if asked++; s.races[len(s.races)-1].running[robbed.number-1] == nil && robbed.checks.Avoided {
				avoided++
			}
		}
		if s.wait(1); avoided < asked*8/10 {
			t.Errorf("seed %d: %d queries of %d avoided it", seed, avoided, asked)
		}
	}
}

func TestFrozenCallersGetTheRepliesThatCameMeanwhile(t *testing.T) {
	for seed := range uint64(8) {
		s := seededScene(t, *firstSeed+seed, 3, loneMeters(3, 0, jumping(50))...)
		s.wait(3)
		for range 10 {
			s.after(s.upTo(200*time.Millisecond), func() { s.freezeCallers(90*time.Millisecond + s.upTo(150*time.Millisecond)) })
			for _, r := range s.askUntil(s.Now()+500*time.Millisecond, api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 200}) {
				if r.Reply == nil || r.Reply.Reason == api.NoServer {
					t.Fatalf("seed %d: the query sent at %v got %+v", seed, r.Sent, r.Reply)
				}
			}
		}
	}
}
