package span_test

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
)

// The pacer's own test is told which reports are cold. This one has real planners find that out.
func TestPartitionIsColdUntilItsSensorsHavePromises(t *testing.T) {
	s := newSite(1, 2)
	ask := func() (cold, warm int) {
		s.tap = func(m *deal.Message) {
			switch {
			case m.Report == nil || m.Report.Number > 1:
			case m.Report.Cold:
				cold++
			default:
				warm++
			}
		}
		for server := 1; server <= len(s.servers); server++ {
			s.ask(server, api.Request{Query: "sum(load)", Accuracy: api.Within(400), DeadlineMs: 500}, 0)
		}
		s.pass(130 * time.Millisecond)
		return cold, warm
	}
	if cold, warm := ask(); cold == 0 || warm > 0 {
		t.Errorf("the first queries had %d cold reports and %d warm ones", cold, warm)
	}
	for range 60 {
		ask()
	}
	for range 20 {
		if cold, warm := ask(); cold > 0 || warm == 0 {
			t.Errorf("later ones had %d cold reports and %d warm ones", cold, warm)
		}
	}
}
