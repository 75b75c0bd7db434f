package span

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/model/interval"
)

func TestEarlierRefusalIsDroppedOnceItsRateIsRefuted(t *testing.T) {
	for refuted, want := range []float64{20, 100} {
		s := newScript(1)
		a := s.ask("max(load)", 1)
		report := deal.Report{Number: 1, Aim: 9, InventoryVersion: 1, Idle: true, Later: time.Millisecond}
		for known := (interval.Interval{Lo: 10, Hi: 20}); s.last == nil; {
			for _, m := range s.step() {
				if m.Open != nil {
					total := blocking(a, a.Mirror(known), 100, 1)
					total.Straddled, total.Spent = total.Blocked, 1
					report.Groups = []deal.Group{{Total: total}}
					s.report(m, new(report))
					known, report.Later, report.Refuted = interval.Interval{Hi: 100}, 0, uint64(refuted)
				}
			}
		}
		if s.last.High != want {
			t.Errorf("after %d refutations, got %+v", refuted, s.last)
		}
	}
}
