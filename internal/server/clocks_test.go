package server

import (
	"testing"

	"halden.example/bracket/api"
)

// A caller can stand still with any one server, so one clock shows nothing.
func TestServerGivesASecondMachinesClockUnlessItIsAlone(t *testing.T) {
	for servers, want := range map[int]int{1: 1, 3: 2} {
		s, names := newSite(t, servers, false), map[string]bool{}
		for n := 1; n <= servers; n++ {
			var got api.Clocks
			if s.do(n, "GET /v1/clocks", "", &got); len(got.Clocks) != want || want > 1 && got.Clocks[0].Name == got.Clocks[1].Name {
				t.Fatalf("server %d of %d gives %+v", n, servers, got)
			}
			for _, c := range got.Clocks {
				names[c.Name] = true
			}
		}
		if len(names) != servers {
			t.Errorf("%d servers have the clocks %v", servers, names)
		}
	}
}
