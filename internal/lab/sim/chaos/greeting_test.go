package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
)

func TestGreetingsKeepToWhatTheLeadersNetworkCarries(t *testing.T) {
	const processes = 1500
	for name, c := range map[string]struct {
		weather Weather
		// within is the time for every station to send its snapshot.
		within time.Duration
	}{
		"narrow":      {Weather{Passage: 120 * time.Microsecond}, 1500 * time.Millisecond},
		"far field":   {Weather{Reach: 50 * time.Millisecond}, 500 * time.Millisecond},
		"far servers": {Weather{Span: 20 * time.Millisecond}, 500 * time.Millisecond},
	} {
		s := newScene(t, loneMeters(processes, time.Second, twenty)...)
		s.wait(1)
		s.Weather = c.weather
		s.Weather.Delay, s.Weather.Sync = Calm.Delay, Calm.Sync
		s.wait(1)
		snapshots, before := s.countSnapshots(), len(s.leaders)
		s.strike(10, workload.Fault{Kind: workload.Kill, Server: workload.Leader})
		var queue time.Duration
		for end := s.Now() + c.within; s.Now() < end; s.wait(0.002) {
			for _, v := range s.servers {
				queue = max(queue, v.networkFreeAt-s.Now())
			}
		}
		if elections := len(s.leaders) - before; elections != 1 || *snapshots < processes || queue > 80*time.Millisecond {
			t.Errorf("%s: %d elections, %d snapshots, and a queue of %v", name, elections, *snapshots, queue)
		}
	}
}
