package admin

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/transport/fieldlink"
)

func TestLevelWaitsForEveryServerAndFieldProcess(t *testing.T) {
	upgraded := ServerLevels{Server: 1, Highest: 3, Field: []fieldlink.LinksAtLevel{{Highest: 2, Links: 9}}}
	mixed := []fieldlink.LinksAtLevel{{Highest: 1, Links: 1, From: []string{"192.0.2.7:50000"}}, {Highest: 2, Links: 8}}
	for _, c := range []struct {
		other   ServerLevels
		despite bool
		want    string
	}{
		{ServerLevels{Server: 2, Highest: 2}, false, ""},
		{ServerLevels{Server: 2}, true, "server 2 did not tell"},
		{ServerLevels{Server: 2, Highest: 1}, true, "server 2 works only up to level 1"},
		{ServerLevels{Server: 2, Highest: 2, Field: mixed}, true, "192.0.2.7"},
		{ServerLevels{Server: 2, Highest: 2, AbsentStations: 4}, false, "4 of the stations are absent"},
		{ServerLevels{Server: 2, Highest: 2, AbsentStations: 4}, true, ""},
	} {
		site := SiteLevels{Level: 1, Servers: []ServerLevels{upgraded, c.other, upgraded}}
		if got := site.obstacleTo(NewLevel{Level: 2, DespiteAbsent: c.despite}); (got == "") != (c.want == "") || !strings.Contains(got, c.want) {
			t.Errorf("with %+v, got %q, want %q", c.other, got, c.want)
		}
	}
}
