package chaos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// There are more dead meters than a refusal has room to name. The others read so near the limit that only probes give their verdict.
func TestEveryGroupWithADeadMeterHasTheVerdictOfItsOthers(t *testing.T) {
	const stations = api.MaxBlockers + 20
	meters := loneMeters(3*stations, time.Millisecond, func(i, _ int) float64 { return 19.9 + 0.2*float64(i/3%2) })
	for i := range meters {
		meters[i].station, meters[i].phase = fmt.Sprintf("s%03d", i/3), 0
		if i%3 == 0 {
			meters[i].outOfService, meters[i].declare = "dead", func(row *inventory.Sensor) { row.Limits.Lo = -500 }
		}
	}
	split := func(site *Site) { site.Split = inventory.SiteOf(site.Inventory).Split(2 * stations) }
	for name, changes := range map[string][]func(*Site){"whole": nil, "split": {split}} {
		s := sceneWith(t, *firstSeed, 3, 1, meters, changes...)
		s.wait(2)
		reply := s.request(api.Request{Query: "sum(load) by (station) > 40", DeadlineMs: 1000})
		if reply.Status != api.Refusal || len(reply.Groups) != stations {
			t.Fatalf("%s: got %+v", name, reply)
		}
		for i, g := range reply.Groups {
			if want := []api.Verdict{api.No, api.Yes}[i%2]; g.Verdict != api.Unknown || g.Unreachable != 1 || g.Reachable == nil || g.Reachable.Sensors != 2 || g.Reachable.Verdict != want {
				t.Fatalf("%s: got %+v with %+v, want %s of the reachable", name, g, g.Reachable, want)
			}
		}
	}
}

// besideADeadMeter gives scenes of a whole site and a split one. The last meter is dead, and each has a station of its own.
func besideADeadMeter(t *testing.T, meters []meter) map[string]scene {
	for i := range meters {
		meters[i].station = fmt.Sprint("s", i)
	}
	meters[len(meters)-1].outOfService = "dead"
	label := func(site *Site) {
		site.Inventory = testtool.MustGet(inventory.New(site.Inventory.List(), map[string][]string{"feeder": slices.Repeat([]string{"a"}, len(meters))}))
	}
	scenes := map[string]scene{"whole": sceneWith(t, *firstSeed, 3, 1, meters, label), "split": sceneWith(t, *firstSeed, 3, 1, meters, label, stationsApart)}
	for _, s := range scenes {
		s.wait(2)
	}
	return scenes
}

func firstReachable(r *api.Reply) *api.Reachable {
	if len(r.Groups) > 0 {
		return r.Groups[0].Reachable
	}
	return r.Reachable
}

func TestSensorWithADeadbandIsEitherNamedOrReachable(t *testing.T) {
	meters := fedMeters(0, 10, 50, 60, 70)
	meters[0] = fedMeters(2, 10)[0]
	for name, s := range besideADeadMeter(t, meters) {
		for _, text := range []string{"sum(load) by (feeder)", "min(load) by (feeder)", "min(load)", "sum(load)"} { // The first makes the others exact.
			r := s.request(api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 1000})
			part := firstReachable(r)
			if !slices.Equal(slices.Sorted(slices.Values(r.Blockers)), []string{"m0", "m3"}) || part == nil || part.Sensors != 2 {
				t.Errorf("%s, %s: %v block, and %+v is reachable", name, text, r.Blockers, part)
			}
		}
	}
}

func TestReachableSensorsHaveAVerdictExactlyOnTheLimit(t *testing.T) {
	for name, s := range besideADeadMeter(t, fedMeters(0, 0.1, 0.2, 0, 70)) {
		for i, text := range []string{"sum(load) <= 0.3", "sum(load) > 0.3", "avg(load) >= 0.1", "avg(load) by (feeder) > 0.1"} {
			want := []api.Verdict{api.Yes, api.No}[i%2]
			if r := s.request(api.Request{Query: text, DeadlineMs: 1000}); firstReachable(r) == nil || firstReachable(r).Verdict != want {
				t.Errorf("%s, %s: %+v is reachable, want %s", name, text, firstReachable(r), want)
			}
		}
	}
}

func TestExtremeWithADeadbandLeavesAReachablePart(t *testing.T) {
	for _, c := range []struct {
		lowest, others float64
		blockers       []string
		reachable      float64
	}{
		{2, 0, []string{"m0", "m3"}, 50}, {2, 0.2, []string{"m0", "m3"}, 50}, {0.2, 0, []string{"m3"}, 10}, {0.2, 0.2, []string{"m3"}, 10},
	} {
		meters := fedMeters(c.others, 10, 50, 60, 70)
		meters[0] = fedMeters(c.lowest, 10)[0]
		for name, s := range besideADeadMeter(t, meters) {
			for i := range 6 {
				accuracy := []api.Accuracy{api.Within(1), {Given: true, Value: 10, Percent: true}}[i%2]
				r := s.request(api.Request{Query: "min(load)", Accuracy: accuracy, DeadlineMs: 1000})
				if part := r.Reachable; !slices.Equal(slices.Sorted(slices.Values(r.Blockers)), c.blockers) || part == nil || part.Low > c.reachable || part.High < c.reachable {
					t.Errorf("%s, %v, at %v: %v block, and %+v is reachable", name, c, s.Now(), r.Blockers, part)
				}
				s.wait(0.4)
			}
		}
	}
}
