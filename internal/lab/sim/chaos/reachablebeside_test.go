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

// blamedDeadbands lists the refusals that name more than the dead meter, although the nine others would do with their deadbands.
func blamedDeadbands(t *testing.T, site string) (blamed []string) {
	s := besideADeadMeter(t, fedMeters(1, 10, 18, 26, 34, 42, 58, 66, 74, 82, 50))[site]
	for _, warm := range []bool{false, true} {
		for _, r := range []api.Request{
			{Query: "quantile(0.5, load) > 40"}, {Query: "avg(load) > 42"}, {Query: "spread(load) > 85"}, {Query: "sum(load) > 450"},
			{Query: "topk(3, load)", Accuracy: api.Within(6)}, {Query: "sum(load)", Accuracy: api.Within(20)},
		} {
			for range 3 {
				if warm {
					s.ask(`sum(load{id!="m9"})`, 0)
				}
				r.DeadlineMs = 1000
				if reply := s.request(r); len(reply.Blockers) != 1 || reply.Reachable == nil || reply.Reachable.Sensors != 9 {
					blamed = append(blamed, fmt.Sprintln(r.Query, "is blocked by", reply.Blockers))
				}
				s.wait(1.3)
			}
		}
	}
	return blamed
}

func TestDeadbandsThatWouldDoAreReachableBesideADeadMeter(t *testing.T) {
	if blamed := blamedDeadbands(t, "whole"); blamed != nil {
		t.Error(blamed)
	}
}

func TestDeadbandsThatWouldDoAreReachableOnADividedSite(t *testing.T) {
	if blamed := blamedDeadbands(t, "split"); blamed != nil {
		t.Error(blamed)
	}
}
