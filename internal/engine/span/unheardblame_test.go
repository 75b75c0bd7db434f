package span

import (
	"slices"
	"testing"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/interval"
)

func TestVerdictWithheldForASilentPartitionNamesItsSensors(t *testing.T) {
	for _, text := range []string{"max(load) > 105", "count(load > 105) > 0"} {
		s := newScript(2)
		a := s.ask(text, 0)
		total := tally.Total{Tally: a.Empty(), Sensors: 1}
		total.Proven = a.Term(0, interval.Point(100))
		total.Expected = total.Proven
		s.report(s.step()[0], &deal.Report{Number: 1, Aim: 9, InventoryVersion: 1, Idle: true, Groups: []deal.Group{{Total: total}}})
		for s.last == nil {
			s.step()
		}
		if !slices.Equal(s.last.Blockers, []string{"m1"}) {
			t.Errorf("%s: got %+v", text, s.last)
		}
	}
}
