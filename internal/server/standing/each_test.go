package standing

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// loneServer answers every query of a round at once.
type loneServer struct {
	*Scheduler
	now    clock.Time
	limits Limits
}

func newLoneServer(q api.Standing) *loneServer {
	q.Name, q.EveryMs, q.DeadlineMs = "q", 1000, 200
	s := &loneServer{Scheduler: NewScheduler(1, 1)}
	s.Use(listing(0, []api.Standing{q}))
	return s
}

func (s *loneServer) run(d time.Duration, answer func(api.Request) *api.Reply) []api.Part {
	for end := s.now.Add(d); s.now < end; s.now = s.now.Add(TickEvery) {
		for _, round := range s.Tick(s.now, Condition{Ready: true, Sure: true, Newcomer: true}).Rounds {
			sides, reply := round.Sides(s.limits), answer(round.Question.Request)
			for i := range sides {
				sides[i].Reply = answer(sides[i].Request)
			}
			round.Weigh(reply, sides)
			s.Finish(s.now, round, reply, func() {}, nil)
		}
	}
	status, _ := s.Status(s.now, "q")
	return status.Parts
}

// passing is a count in which the sensors from first up to end pass.
func passing(first, end, sensors int) func(api.Request) *api.Reply {
	r := &api.Reply{Status: api.Answer, Low: float64(end - first), High: float64(end - first), Sensors: sensors}
	for i := first; i < end; i++ {
		r.Certain = append(r.Certain, fmt.Sprintf("t%06d", i))
	}
	return func(api.Request) *api.Reply { return r }
}

func TestSensorsThatFindNoRoomShareAnAlarmUntilTheyHaveTheirOwn(t *testing.T) {
	s := newLoneServer(api.Standing{Request: api.Request{Query: "count(oil > 95) > 0"}, Each: true, ForMs: 3000})
	first := s.run(6*time.Second, passing(4000, 4001, 48_000))[0]
	parts := s.run(6*time.Second, passing(0, 5000, 48_000))
	others := parts[len(parts)-1]
	if len(parts) != MaxGroups+1 || others.State != api.StateHolds || *others.Low != 4000 || *others.Others != 47_000 {
		t.Fatalf("%d parts, and the others are %+v", len(parts), others)
	}
	if kept := parts[MaxGroups-1]; kept.Sensor != first.Sensor || kept.Hold != first.Hold || kept.Hold == 0 {
		t.Errorf("%+v lost its place to %+v", first, kept)
	}
	for range 8 {
		parts = s.run(time.Second, passing(4990, 4992, 48_000))
		if !slices.ContainsFunc(parts, func(p api.Part) bool { return p.Hold != 0 }) {
			t.Fatalf("two sensors pass, and no alarm is on: %+v", parts)
		}
	}
	if len(parts) != 3 || parts[0].State != api.StateHolds || parts[1].State != api.StateHolds || parts[2].Hold != 0 {
		t.Errorf("in the end: %+v", parts)
	}
}

func TestGroupsWithTheirOwnLimitsTakeTurnsToClearAMargin(t *testing.T) {
	const groups = 3*maxMarginQueries + 1
	s := newLoneServer(api.Standing{Request: api.Request{Query: "sum(load) by (feeder) > capacity"}, ClearMargin: 5})
	s.limits.ByGroup = map[string]query.Comparison{}
	all := func(verdict api.Verdict) *api.Reply {
		r := &api.Reply{Status: api.Answer}
		for i := range groups {
			r.Groups = append(r.Groups, api.Group{Value: fmt.Sprint(i), Status: api.Answer, Verdict: verdict, High: 1e6})
			s.limits.ByGroup[fmt.Sprint(i)] = query.Comparison{Limit: float64(100 + i)}
		}
		return r
	}
	s.run(3*time.Second, func(api.Request) *api.Reply { return all(api.Yes) })
	// Only the last group is clear of its margin. The others must not keep it waiting.
	parts := s.run(8*time.Second, func(r api.Request) *api.Reply {
		if r.Client == "" || r.Query == fmt.Sprint("sum(load) by (feeder) > ", 100+groups-1-5) {
			return all(api.No)
		}
		return all(api.Yes)
	})
	for i, part := range parts {
		if on := part.State == api.StateHolds; on == (i == groups-1) {
			t.Errorf("%+v", part)
		}
	}
}

func BenchmarkARoundWithEach(b *testing.B) {
	for _, size := range [][2]int{{5, 48_000}, {48_000, 48_000}, {480_000, 480_000}} {
		b.Run(fmt.Sprint(size[0], " of ", size[1]), func(b *testing.B) {
			s, answer := newLoneServer(api.Standing{Request: api.Request{Query: "count(oil > 95) > 0"}, Each: true}), passing(0, size[0], size[1])
			for s.run(3*time.Second, answer); b.Loop(); {
				s.run(time.Second, answer)
			}
		})
	}
}

func TestASensorThatMakesTheDecisionSayYesHasItsAlarm(t *testing.T) {
	s := newLoneServer(api.Standing{Request: api.Request{Query: "count(oil > 95) > 0"}, Each: true})
	for _, later := range []*api.Reply{
		{Status: api.Answer, Sensors: 3, Listed: []api.Listed{{ID: "t000001", Low: 80, High: 80}}},
		{Status: api.Refusal, Sensors: 3, High: 1, Possible: []string{"t000001"}},
	} {
		parts := s.run(3*time.Second, func(r api.Request) *api.Reply {
			if r.Client == "" {
				return passing(1, 2, 3)(r)
			}
			return later
		})
		if len(parts) != 2 || parts[0].Sensor != "t000001" || parts[0].State != api.StateHolds || parts[0].High != nil || parts[1].State != api.StateNo {
			t.Errorf("the parts are %+v", parts)
		}
	}
}
