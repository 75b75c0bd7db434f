package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

// Nothing can be known of an instant between a station's snapshot and its first read of a device, so a round must leave it.
func TestQueryFromBeforeARestartedStationsFirstReadsIsAnswered(t *testing.T) {
	const each = 60 * time.Millisecond
	meters := append(line("s", 8, time.Second, each, steady(10)), line("t", 2, time.Second, each, steady(20))...)
	for site, changes := range map[string][]func(*Site){"whole": nil, "split": {stationsApart}} {
		for _, text := range []string{"sum(load)", "min(load)", "quantile(0.5, load)", "count(load > 12)"} {
			s := sceneWith(t, *firstSeed, 3, 1, meters, changes...)
			s.RunUntil(5800 * time.Millisecond)
			s.strike(0.2, workload.Fault{Kind: workload.Restart, Stations: []string{"s"}})
			s.wait(0.2)
			if refused := s.askThroughout(1, api.Request{Query: text, Accuracy: api.Within(0), DeadlineMs: 2000}); refused > 0 {
				t.Errorf("%s site: %s was refused %d times", site, text, refused)
			}
		}
	}
}
