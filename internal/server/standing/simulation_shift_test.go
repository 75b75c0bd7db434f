package standing

import (
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/standing/alarms"
)

// The limit is 95, and the margin 2.
const (
	hot, warm, cool, dead = 99.0, 94.0, 80.0, 0.0
	settledAt             = faultsEnd + 2*time.Second
)

var plant = []string{"a", "b", "c"}

// shift is a world's plant, whose alarms have a margin, with the log of those alarms and their judge.
type shift struct {
	w      *world
	values map[string]float64
	// coolAt is when each was last seen cool by any query.
	coolAt map[string]time.Duration
	ledger alarms.Ledger
	// leaderless says that the log takes nothing, diskless that no server saves anything, and calm that no query is refused.
	leaderless, diskless, calm bool
	// Until replayedAt the log takes nothing either, and no server has applied it.
	replayedAt time.Duration
	// greatest has the highest count that any server has given.
	greatest map[[2]string]uint64
	// held is the latest hold that any server has shown.
	held map[[2]string]shownHold
	// office, unless it is nil, has the log.
	office *office
}

type shownHold struct {
	number         uint64
	began, shownAt time.Duration
}

func newShift(w *world) *shift {
	w.questions = []api.Standing{
		{Name: "groups", Request: api.Request{Query: "max(oil) > 95 by (id)"}},
		{Name: "sensors", Request: api.Request{Query: "count(oil > 95) > 0"}, Each: true},
	}
	for i := range w.questions {
		q := &w.questions[i]
		q.DeadlineMs, q.EveryMs, q.ForMs, q.ClearMargin = 200, pick(w, 200, 500, 1000), pick(w, 0, 0, 1000), 2
	}
	return &shift{w: w, values: map[string]float64{}, coolAt: map[string]time.Duration{}, greatest: map[[2]string]uint64{}, held: map[[2]string]shownHold{}}
}

// reply is no narrower than it must be, so that only a side query can clear a margin.
func (s *shift) reply(request api.Request) *api.Reply {
	_, after, _ := strings.Cut(request.Query, "> ")
	limit, _ := strconv.ParseFloat(after[:2], 64)
	r := &api.Reply{Status: api.Answer, Sensors: len(plant), InstantMs: s.w.now.Milliseconds()}
	if !s.calm && s.w.now < faultsEnd && s.w.IntN(10) == 0 { // It was overloaded, and lists nothing.
		r.Status, r.High = api.Refusal, float64(len(plant))
		return r
	}
	for _, id := range plant {
		g := api.Group{Value: id, Status: api.Answer, Verdict: api.No, High: limit}
		switch value := s.values[id]; {
		case value == dead:
			g.Status, g.Verdict, g.High = api.Refusal, api.Unknown, 200
			r.Possible, r.High = append(r.Possible, id), r.High+1
		case value > limit:
			g.Verdict, g.Low, g.High = api.Yes, value, 200
			r.Certain, r.Low, r.High = append(r.Certain, id), r.Low+1, r.High+1
		case value == cool:
			s.coolAt[id] = s.w.now
		}
		if strings.HasPrefix(request.Query, "max") {
			r.Groups = append(r.Groups, g)
		}
	}
	return r
}

// list gives a server its registry, and reports whether that seems up to date.
func (s *shift) list(m *machine) bool {
	if s.office != nil {
		return s.office.apply(m)
	}
	listing, replayed := Listing{Questions: s.w.questions}, s.w.now >= s.replayedAt
	if replayed {
		listing.Alarms = s.ledger
	}
	m.Use(func() (clock.Time, Listing) { return s.w.clock(m), listing })
	return replayed
}

func (s *shift) ask(round *Round) *api.Reply {
	if s.office != nil {
		s.office.noteRound(&round.Question)
	}
	limits := Limits{ByGroup: map[string]query.Comparison{}}
	for _, id := range plant {
		limits.ByGroup[id] = query.Comparison{Limit: 95}
	}
	sides, reply := round.Sides(limits), s.reply(round.Question.Request)
	for i := range sides {
		sides[i].Reply = s.reply(sides[i].Request)
	}
	round.Weigh(reply, sides)
	s.w.rounds = append(s.w.rounds, &asking{at: s.w.now})
	reply.ID = strconv.Itoa(len(s.w.rounds) - 1)
	return reply
}

func (s *shift) tell(from *machine, told *alarms.Amendment) {
	w := s.w
	for _, to := range from.others {
		if m := w.machines[to-1]; w.now >= max(m.stoppedUntil, w.links[from.id][to].cutUntil) && m.peers[from.id] != nil {
			m.HearAlarms(w.clock(m), told)
		}
	}
	if s.office != nil {
		s.office.propose(from, told)
	} else if w.IntN(4) > 0 && !s.leaderless && w.now >= s.replayedAt {
		s.ledger = s.ledger.Amended(told)
	}
}

func (s *shift) step() {
	w := s.w
	if w.now < settledAt && w.IntN(150) == 0 {
		s.values[pick(w, plant...)] = pick(w, hot, hot, warm, warm, cool, dead)
	}
	for _, m := range w.machines {
		if w.now%TickEvery != m.phase {
			continue
		}
		for _, a := range m.Alarms(w.clock(m)).News {
			key := [2]string{a.Question, a.Group}
			s.greatest[key] = max(s.greatest[key], a.Transitions)
			if began := milliseconds(int(a.Transitions-1) / 2 * 100); !a.IsOn() && s.coolAt[a.Group] < began-200*time.Millisecond {
				w.fail("at %v server %d has ended %v, which has not been cool since it held at %v", w.now, m.id, key, began)
			}
		}
	}
}

// partOf gives the part that speaks for a sensor.
func partOf(status api.StandingStatus, id string) (api.Part, bool) {
	i := slices.IndexFunc(status.Parts, func(p api.Part) bool { return p.Name() == id })
	if i < 0 && status.Each {
		i = slices.IndexFunc(status.Parts, func(p api.Part) bool { return p.Name() == "" })
	}
	if i < 0 {
		return api.Part{}, false
	}
	return status.Parts[i], true
}

// look fails a no to an alarm that has been shown, and has not been cool since. It reports whether a hold is shown for the first time.
// The sensor then falls back inside the margin, where only the servers' memory keeps its alarm on.
func (s *shift) look(m *machine) (newHold bool) {
	w := s.w
	for _, status := range m.Statuses(w.clock(m)) {
		for _, id := range plant {
			part, found := partOf(status, id)
			if !found {
				continue
			}
			key := [2]string{status.Name, id}
			held := s.held[key]
			if part.Name() == id && part.Hold > held.number {
				s.held[key], newHold = shownHold{part.Hold, milliseconds(int(part.RaisedAtMs)), w.now}, true
				if w.now < faultsEnd {
					s.values[id] = warm
				}
			}
			if part.State == api.StateNo && held.number != 0 && milliseconds(int(status.Reply.InstantMs)) > held.shownAt && s.coolAt[id] < held.began-200*time.Millisecond {
				w.fail("at %v server %d says no to %v, which was shown to hold at %v and has not been cool since", w.now, m.id, key, held.shownAt)
			}
		}
	}
	return newHold
}

// checkEnd also holds every server to one name for each hold, which is all that an acknowledgement rests on.
func (s *shift) checkEnd() {
	for _, m := range s.w.machines {
		for _, status := range m.Statuses(s.w.clock(m)) {
			for _, id := range plant {
				part := api.Part{State: api.StateNo}
				if i := slices.IndexFunc(status.Parts, func(p api.Part) bool { return p.Name() == id }); i >= 0 {
					part = status.Parts[i]
				}
				count, value := s.greatest[[2]string{status.Name, id}], s.values[id]
				want := api.Part{State: api.StateNo, Hold: count * (count % 2)}
				switch {
				case value == dead, value == warm && want.Hold == 0 && part.State == api.StateUnknown: // A hold may have been lost.
					want.State = api.StateUnknown
				case value == hot, value == warm && want.Hold != 0:
					want.State = api.StateHolds
				}
				if part.State != want.State || part.Hold != want.Hold || value == cool && part.Hold != 0 || value == hot && part.Hold == 0 {
					s.w.fail("server %d ends with %s %s, which reads %v, as %s %d, and not %s %d", m.id, status.Name, id, value, part.State, part.Hold, want.State, want.Hold)
				}
			}
		}
	}
}

func (s *shift) carryOver(old, next *Scheduler, now clock.Time) {
	if wall := time.UnixMilli(s.w.now.Milliseconds()); !s.diskless {
		next.Load(now, wall, old.Save(wall))
	}
}

func TestOnlyAClearedMarginEndsAnAlarmUnderAnyFaults(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := newWorld(seed, troubles{harsh: true})
		for w.shift = newShift(w); w.now < faultsEnd+18*time.Second && w.mistake == nil; w.step() {
			w.shift.step()
		}
		w.shift.checkEnd()
		w.shift.expect("clear of the margin", cool, api.StateNo)
		if w.shift.expect("back inside it", warm, api.StateNo); w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, w.mistake)
		}
	}
}

// restartAll leaves each server what it has counted. One of them makes its links late.
func (w *world) restartAll() {
	for _, m := range w.machines {
		w.restart(m)
	}
	last, until := pick(w, w.machines...), w.now+w.upTo(1200*time.Millisecond)
	for _, other := range last.others {
		w.links[last.id][other], w.links[other][last.id] = link{cutUntil: until, loses: true}, link{cutUntil: until, loses: true}
	}
	w.nextFaultAt = w.now + 5*time.Second
}

func TestNoServerSaysNoInsideTheMarginOfAnAlarmThatIsOn(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w := newWorld(seed, troubles{})
		w.shift = newShift(w)
		for w.shift.leaderless = seed%4 > 0; w.now < faultsEnd && w.mistake == nil; w.step() {
			w.shift.step()
			for _, m := range w.machines {
				if w.now < m.stoppedUntil || w.now%TickEvery != m.phase || !w.shift.look(m) {
					continue
				}
				if w.now < w.nextFaultAt || w.IntN(3) > 0 {
					w.strike(pick(w, w.machines...))
					continue
				}
				w.restartAll()
			}
		}
		if w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, w.mistake)
		}
	}
}

// crashAll keeps one server away for good. The others come back with what they had saved, and need an election to learn what the log has, which may be slow.
func (w *world) crashAll(away *machine, disks map[int][]alarms.Saved) {
	for _, m := range w.machines {
		m.Scheduler = NewScheduler(m.id, 0)
		w.restart(m)
		m.Load(w.clock(m), time.UnixMilli(w.now.Milliseconds()), disks[m.id])
	}
	w.links = [maxServer + 1][maxServer + 1]link{}
	away.stoppedUntil, w.shift.replayedAt = time.Hour, w.now+w.upTo(20*time.Second)
}

func TestAShownHoldOutlastsTheServerThatShowedIt(t *testing.T) {
	t.Parallel()
	const saveEvery = 400 * time.Millisecond
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		w, disks, crashed := newWorld(seed, troubles{}), map[int][]alarms.Saved{}, false
		w.shift, w.nextFaultAt = newShift(w), time.Hour
		w.shift.leaderless = w.unsure
		for end := faultsEnd; w.now < end && w.mistake == nil; w.step() {
			w.shift.step()
			for _, m := range w.machines {
				if w.now%saveEvery == m.phase {
					disks[m.id] = m.Save(time.UnixMilli(w.now.Milliseconds()))
				}
				if w.now < m.stoppedUntil || w.now%TickEvery != m.phase {
					continue
				}
				if w.shift.look(m) && !crashed && w.now > 4*time.Second {
					w.crashAll(m, disks)
					crashed, end = true, w.now+23*time.Second
				}
			}
		}
		if w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1, with servers %v: %v", t.Name(), seed, w.lists, w.mistake)
		}
	}
}
