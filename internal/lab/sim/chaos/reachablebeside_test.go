package chaos

import (
	"fmt"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
)

func readOnDemand(id string, value, rate float64) meter {
	return meter{id: id, reads: steady(value), declare: func(row *inventory.Sensor) { row.Read, row.MaxRate = inventory.OnDemand, rate }}
}

func TestSensorThatCannotBeNarrowLeavesAReachablePart(t *testing.T) {
	for kind, wide := range map[string]meter{"deadband": fedMeters(2, 90)[0], "on demand": readOnDemand("m0", 90, 5)} {
		for _, among := range []string{`m[0-2]`, `m.`} {
			for _, form := range []string{"sum(%s)", "avg(%s)", "max(%s)"} {
				meters := fedMeters(0, 90, 10, 20, 30)
				meters[0] = wide
				for name, s := range besideADeadMeter(t, meters) {
					text := fmt.Sprintf(form, `load{id=~"`+among+`"}`)
					for range 2 { // Later ones show the known bug below.
						if form == "max(%s)" { // A max does not itself tighten those far below it.
							s.ask(`sum(load{id=~"m[12]"})`, 0)
						}
						r := s.request(api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 1000})
						if slices.Contains(r.Blockers, "m0") && (r.Reachable == nil || r.Reachable.Sensors != 2) {
							t.Errorf("at %v, %s, %s: %s has the blockers %v and the reachable part %+v", s.Now(), kind, name, text, r.Blockers, r.Reachable)
							break
						}
						s.wait(1.3)
					}
				}
			}
		}
	}
}

func TestKnownBugRepeatedRefusalForADeadbandLacksAReachablePart(t *testing.T) {
	for _, text := range []string{`sum(load{id!="m3"})`, `avg(load{id!="m3"})`, `topk(1, load{id!="m3"})`} {
		meters := fedMeters(0, 90, 10, 20, 30)
		meters[0] = fedMeters(2, 90)[0]
		lacking := 0
		for _, s := range besideADeadMeter(t, meters) {
			for range 5 {
				s.ask(`sum(load{id=~"m[12]"})`, 0)
				if s.request(api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 1000}).Reachable == nil {
					lacking++
				}
				s.wait(1.3)
			}
		}
		if lacking == 0 {
			t.Errorf("every refusal of %s has a reachable part, so update docs/known-issues.md", text)
		}
	}
}
