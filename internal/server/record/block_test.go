package record

import (
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestStationWithNoListedSensorComesBackWithAnEmptyList(t *testing.T) {
	records := night(1)
	records[0].BlockedStations = []api.BlockedStation{{Station: "east", Sensors: []string{}}}
	data, _, err := encodeBlock(records)
	testtool.Must(t, err)
	blocks, _ := splitBlocks(data)
	if got := testtool.MustGet(blocks[0].decode(nil))[0].BlockedStations; got[0].Sensors == nil {
		t.Errorf("got %#v", got)
	}
}
