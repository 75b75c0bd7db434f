package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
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
