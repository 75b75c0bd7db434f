package httpapi

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
)

// pass has no faults and no scrapes.
func (s *alarmSite) pass(d time.Duration) {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(standing.TickEvery) {
		if !s.logIsStuck {
			s.commit()
		}
		for _, m := range s.servers {
			if s.now >= m.awayUntil {
				s.tick(m)
			}
		}
	}
}

func (m *alarmServer) tellsOfAnEnd(now clock.Time, group string) bool {
	return slices.ContainsFunc(m.Alarms(now).News, func(a alarms.Alarm) bool { return a.Group == group && !a.IsOn() })
}

// emptiedGroupsEnded counts the sites whose alarm ends, although its group has only lost its sensors.
// A server is away from before an edit of the query until after that loss.
func emptiedGroupsEnded(logs, logSticks bool) (ended int) {
	for seed := range uint64(12) {
		s := newAlarmSite(seed)
		if len(s.servers) == 1 {
			continue
		}
		s.logs, s.verdicts["18"] = logs, api.Yes
		s.pass(5 * time.Second)
		s.leave(s.servers[2], 10*time.Second+time.Duration(seed)*170*time.Millisecond)
		s.put(1)
		s.logIsStuck = logSticks
		s.pass(5 * time.Second)
		s.relabelled["18"] = true
		s.pass(10 * time.Second)
		if s.servers[0].tellsOfAnEnd(s.now, "18") {
			ended++
		}
	}
	return ended
}

func TestServerThatMissedAnEditEndsNoAlarmOfAnEmptiedGroup(t *testing.T) {
	for _, logs := range []bool{true, false} {
		if ended := emptiedGroupsEnded(logs, false); ended > 0 {
			t.Errorf("the alarm ended on %d sites, whose logs take alarms: %t", ended, logs)
		}
	}
}

func TestKnownBugServerThatMissedTheLastEditOfAStuckLogEndsTheAlarmOfAnEmptiedGroup(t *testing.T) {
	if emptiedGroupsEnded(true, true) == 0 {
		t.Error("the bug is fixed: remove this test and its known issue")
	}
}

func TestQueryThatLacksAGroupEndsItsAlarmAtEachLevel(t *testing.T) {
	for logs, within := range map[bool]time.Duration{true: 2 * time.Second, false: 6 * time.Second} {
		for seed := range uint64(6) {
			s := newAlarmSite(seed)
			s.logs, s.verdicts["18"] = logs, api.Yes
			s.pass(5 * time.Second)
			s.put(2)
			s.pass(within)
			for _, m := range s.servers {
				if !m.tellsOfAnEnd(s.now, "18") {
					t.Errorf("seed %d: after %v, server %d tells of no end", seed, within, m.id)
				}
			}
		}
	}
}
