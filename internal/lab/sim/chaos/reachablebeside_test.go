package chaos

import (
	"fmt"
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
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
					for range 3 {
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

// lackReachable counts the refusals with no reachable part, of five on each kind of site.
func lackReachable(t *testing.T, text string) (lacking int) {
	meters := fedMeters(0, 90, 10, 20, 30)
	meters[0] = fedMeters(2, 90)[0]
	for _, s := range besideADeadMeter(t, meters) {
		for range 5 {
			s.ask(`sum(load{id=~"m[12]"})`, 0)
			if part := s.request(api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 1000}).Reachable; part == nil || part.Sensors != 2 {
				lacking++
			}
			s.wait(1.3)
		}
	}
	return lacking
}

func TestRepeatedRefusalForADeadbandHasAReachablePart(t *testing.T) {
	for _, text := range []string{`sum(load{id!="m3"})`, `avg(load{id!="m3"})`, `topk(1, load{id!="m3"})`} {
		if n := lackReachable(t, text); n > 0 {
			t.Errorf("%d refusals of %s have no reachable part", n, text)
		}
	}
}
