package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func (r *room) say(d time.Duration, verdict api.Verdict, groups ...string) {
	r.reply = &api.Reply{}
	for _, group := range groups {
		r.reply.Groups = append(r.reply.Groups, api.Group{Value: group, Status: api.Answer, Verdict: verdict})
	}
	r.run(d)
}

func (r *room) edit(change func(*api.Standing)) {
	r.questions = slices.Clone(r.questions)
	change(&r.questions[0])
}

func (r *room) clears(server int, group string) bool {
	_, clearings := r.schedulers[server].Marks(r.clock(server))
	return slices.ContainsFunc(clearings, func(m Mark) bool { return m.Group == group })
}

func TestOnlyAnotherQueryEndsTheAlarmOfAGroupWithNoSensors(t *testing.T) {
	r := newRoom(t, 1)
	r.say(8*time.Second, api.Yes, "a")
	r.say(2*time.Second, api.No, "b")
	for _, ends := range []bool{false, false, true} {
		for range 2 { // The first edit has no result.
			r.edit(func(q *api.Standing) {
				if q.EveryMs++; ends {
					q.Query += "0"
				}
			})
			for _, b := range r.schedulers {
				b.Use(func() []api.Standing { return r.questions })
			}
		}
		r.run(3 * time.Second)
		for server, b := range r.schedulers {
			if parts := b.Statuses(r.clock(server))[0].Parts; r.clears(server, "a") != ends || (len(parts) == 1) != ends {
				t.Errorf("another query: %t; server %d lists %+v, and clears the group: %t", ends, server, parts, r.clears(server, "a"))
			}
		}
	}
}

func TestEndOfAnAlarmIsToldForAsLongAsMonitoringRemembersTheAlarm(t *testing.T) {
	for _, bySayingNo := range []bool{false, true} {
		r := newRoom(t, 1)
		r.say(2*time.Second, api.No, "never held")
		if r.say(8*time.Second, api.Yes, "a"); bySayingNo {
			r.say(2*time.Second, api.No, "a")
		} else {
			r.edit(func(q *api.Standing) { q.Query += "0" })
		}
		r.say(2*time.Second, api.No, "b")
		saved := r.schedulers[3].Save(r.clock(3), time.Unix(0, 0))
		r.start(3)
		r.schedulers[3].Load(r.clock(3), time.Unix(0, 0), saved)
		r.run(5 * time.Second)
		for _, told := range []bool{true, false} {
			r.now = r.now.Add(24 * time.Hour)
			r.run(10 * time.Second)
			for server := range r.schedulers {
				if r.clears(server, "a") != told || r.clears(server, "never held") {
					t.Errorf("by a no: %t; after %v, server %d tells of the end: %t", bySayingNo, time.Duration(r.now), server, !told)
				}
			}
		}
	}
}

func TestEndedAlarmsDoNotPileUp(t *testing.T) {
	r := newRoom(t, 1)
	groups := make([]string, MaxGroups)
	for edit := range 5 {
		for i := range groups {
			groups[i] = fmt.Sprint(edit, "/", i)
		}
		r.edit(func(q *api.Standing) { q.Query, q.ForMs = q.Query+"0", 0 })
		r.say(3*time.Second, api.Yes, groups...)
	}
	r.now = r.now.Add(time.Hour)
	r.run(5 * time.Second)
	if _, clearings := r.schedulers[1].Marks(r.clock(1)); len(clearings) > MaxGroups {
		t.Errorf("%d ended alarms are kept", len(clearings))
	}
}

func TestOnlyAFieldProcessElsewhereDatesANoAmongStrangers(t *testing.T) {
	for _, local := range []bool{false, true} {
		r := newRoom(t, 1)
		hearField := func() {
			ours := r.clock(1)
			reading := clock.Reading{Process: 1, Local: local, Trip: clock.Trip{Sent: ours, Heard: r.now, Spoke: r.now, Back: ours}}
			if local {
				reading.Heard, reading.Spoke = ours, ours
			}
			r.schedulers[1].NoteClocks(func() (clock.Time, Clocks) { return ours, Clocks{Field: []clock.Reading{reading}} })
		}
		r.reply = no
		r.run(4*time.Second, hearField)
		lastNo := r.now
		r.reply, r.now, r.lost[1] = unsure, r.now.Add(time.Minute), time.Minute
		r.start(2)
		r.start(3)
		r.run(5*time.Second, hearField)
		_, clearings := r.schedulers[1].Marks(r.clock(1))
		if (clearings == nil) != local || !local && (clearings[0].Age < r.now.Sub(lastNo) || clearings[0].Age > r.now.Sub(lastNo)+2*time.Second) {
			t.Errorf("local: %t; a no of %v ago is told as %v", local, r.now.Sub(lastNo), clearings)
		}
	}
}
