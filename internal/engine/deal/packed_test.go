package deal

import (
	"encoding/json"
	"math"
	"math/rand"
	"reflect"
	"testing"
	"testing/quick"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// checkPacking fills a random share of the fields, whichever there are by now.
func checkPacking[T any](t *testing.T, pack func(T) (string, error), unpack func(string) (T, error), mend func(*T)) {
	random := rand.New(rand.NewSource(1))
	for range 200 {
		var sent T
		share := random.Float64() / 4
		for _, field := range reflect.ValueOf(&sent).Elem().Fields() {
			if random.Float64() < share {
				value, _ := quick.Value(field.Type(), random)
				field.Set(value)
			}
		}
		mend(&sent)
		got := testtool.MustGet(unpack(testtool.MustGet(pack(sent))))
		if string(testtool.MustGet(json.Marshal(got))) != string(testtool.MustGet(json.Marshal(sent))) {
			t.Fatalf("%+v came as %+v", sent, got)
		}
	}
}

func TestEveryFieldOfARequestOrAReplyPassesBetweenServers(t *testing.T) {
	checkPacking(t, packRequest, unpackRequest, func(r *api.Request) { r.Accuracy.Given, r.Accuracy.Value = true, math.Abs(r.Accuracy.Value) })
	checkPacking(t, packReply, unpackReply, func(r *api.Reply) {
		for i := range r.BlockedStations {
			r.BlockedStations[i].WaitsFor = "" // The server that replies adds it.
		}
	})
}

func TestBlockedStationWithNoRoomForItsSensorsHasAnEmptyList(t *testing.T) {
	sent := api.Reply{BlockedStations: []api.BlockedStation{{Station: "yard", Sensors: []string{}}}}
	got := testtool.MustGet(unpackReply(testtool.MustGet(packReply(sent))))
	if text := string(testtool.MustGet(json.Marshal(got.BlockedStations))); text != `[{"station":"yard","sensors":[],"silent_ms":0}]` {
		t.Errorf("it came as %s", text)
	}
}
