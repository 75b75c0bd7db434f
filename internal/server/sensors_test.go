package server

import (
	"fmt"
	"testing"

	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestSensorsAreFoundWithWhatTheCallerMayChange(t *testing.T) {
	s := newSite(t, 3, true)
	s.do(1, "PATCH /v1/inventory", "id,region\na,north\nb,south\nc,north\n", nil)
	s.do(1, "PATCH /v1/inventory", "id,station\na,old-yard\nb,old-yard\nc,yard\n", nil)
	head, ann, wall := operator{s, s.admin}, s.issue(`{"name":"ann","role":"operator","scope":"{region=\"north\"}"}`), s.issue(`{"name":"wall"}`)
	s.do(1, "PUT /v1/out-of-service/a", `{"reason":"Flooded, like b"}`, nil)
	s.do(1, "PUT /v1/out-of-service/b", `{"reason":"stolen"}`, nil)
	for _, c := range []struct {
		who          operator
		search, want string
	}{
		{head, "out_of_service=true", "2: a Flooded, like b true; b stolen true; "},
		{ann, "out_of_service=true", "2: a Flooded, like b true; b stolen false; "},
		{wall, "out_of_service=true&limit=1", "2: a Flooded, like b false; "},
		{ann, "find=fLOOD", "1: a Flooded, like b true; "},
		{ann, "find=b&limit=1&out_of_service=true", "2: b stolen false; "},
		{ann, "find=Yard&limit=1", "3: c  true; "},
		{ann, "find=c&out_of_service=true", "0: "},
	} {
		var list httpapi.SensorList
		testtool.Must(t, s.callServer(c.who.client, 2, "GET /v1/sensors?"+c.search, "", &list))
		got := fmt.Sprint(list.Matched, ": ")
		for _, sensor := range list.Sensors {
			got += fmt.Sprintf("%s %s %t; ", sensor.ID, sensor.OutOfService, sensor.MayChange)
		}
		if got != c.want {
			t.Errorf("%s gave %q, want %q", c.search, got, c.want)
		}
	}
	s.try(t, attempt{wall, "GET /v1/sensors?limit=0", "", "bad_parameter"}, attempt{wall, "GET /v1/sensors?id=a", "", "unknown_parameter"})
}
