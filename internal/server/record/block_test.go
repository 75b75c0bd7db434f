package record

import (
	"testing"

	"halden.example/bracket/api"
)

func TestStationWithNoListedSensorComesBackWithAnEmptyList(t *testing.T) {
	records := night(1)
	records[0].BlockedStations = []api.BlockedStation{{Station: "east", Sensors: []string{}}}
	wanted := records[0]
	if got := find(fill(t, t.TempDir(), 1<<20, records), &wanted); got == nil || got.BlockedStations[0].Sensors == nil {
		t.Errorf("got %+v", got)
	}
}
