package server

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/testkit/testtool"
)

// A new site starts at the highest level.
func TestSiteTellsItsLevelsAndIsNotRaisedPastThem(t *testing.T) {
	s, highest := newSite(t, 3, false), wire.Supported().Highest
	await := func(what string, links, absent int) {
		testtool.Eventually(t, what, func() bool {
			var site admin.SiteLevels
			s.do(s.follower(), "GET /v1/level", "", &site)
			agree := 0
			for _, told := range site.Servers {
				if told.Highest == highest && told.AbsentStations == absent && len(told.Field) == links && (links == 0 || told.Field[0].Highest == highest) {
					agree++
				}
			}
			return agree == 3 && site.Level == highest
		})
	}
	await("both stations are absent", 0, 2)
	stop := s.startField()
	await("every server has the process's link", 1, 0)
	for level, want := range map[uint32]string{highest + 1: "works only up to level", 0: "cannot be lowered", highest: "<nil>"} {
		if err := s.callServer(s.admin, 1, "PUT /v1/level", fmt.Sprintf(`{"level":%d}`, level), nil); !strings.Contains(fmt.Sprint(err), want) {
			t.Errorf("level %d gave %v, want %s", level, err, want)
		}
	}
	stop()
	await("the stations have fallen silent behind their links", 1, 2)
}

func TestStoppedStationIsAbsentOnceItsLinkIsGone(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	levels := func() admin.ServerLevels {
		var site admin.SiteLevels
		s.do(1, admin.ShowLevels, "", &site)
		return site.Servers[0]
	}
	t.Run("with the field's links", func(during *testing.T) {
		s.t = during
		defer func() { s.t = t }()
		s.startField()
		testtool.Eventually(during, "every station is there", func() bool { l := levels(); return len(l.Field) > 0 && l.AbsentStations == 0 })
	})
	testtool.Eventually(t, "the link is gone", func() bool { l := levels(); return l.Highest > 0 && len(l.Field) == 0 })
	if l := levels(); l.Highest > 0 && l.AbsentStations == 0 {
		t.Errorf("got %+v", l)
	}
}
