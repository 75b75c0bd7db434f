package chaos

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

func TestRefusalNamesEveryBlockedStationWhenItsSensorsDoNotFit(t *testing.T) {
	var meters []meter
	for _, station := range []string{"east", "north", "west"} {
		for i := range api.MaxBlockers + 20 {
			meters = append(meters, meter{id: fmt.Sprint(station, i), station: station, reads: steady(50)})
		}
	}
	s := newScene(t, meters...)
	s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"east", "west"}})
	s.RunUntil(9300 * time.Millisecond)
	for _, query := range []string{"sum(load)", "sum(load) by (station)"} {
		reply := s.ask(query, 1)
		var stations, sensors []string
		for _, blocked := range reply.BlockedStations {
			stations, sensors = append(stations, blocked.Station), append(sensors, blocked.Sensors...)
		}
		if !slices.Equal(stations, []string{"east", "west"}) || !slices.Equal(sensors, reply.Blockers) || len(sensors) != api.MaxBlockers {
			t.Errorf("%s is blocked by %v, with %d sensors of %d", query, stations, len(sensors), len(reply.Blockers))
		}
	}
}
