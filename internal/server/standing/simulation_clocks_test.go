package standing

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

const maxDrift = 0.001

// stopClock pauses a server together with its clock, if each of the others has lately heard it and so can be its witness.
func (w *world) stopClock(m *machine, until time.Duration) {
	for _, id := range without(w.newestList(), m.id) {
		if w.now-w.machines[id-1].heard[m.start] > time.Second {
			return
		}
	}
	if w.stood != nil || w.now < m.stoppedUntil {
		return
	}
	w.stood, m.stoppedUntil, m.offset = m, until+step, m.offset-(until-w.now)
	m.lost += until - w.now
	if len(m.others) == 0 { // Its witness is a station.
		w.stood, m.wakesAt = nil, m.stoppedUntil
	}
	// A witness misses a round trip, a tick, and what it allows for drift. It cannot miss a longer stop.
	if hidden := 2*w.trip + 2*TickEvery; until-w.now < 2*hidden {
		w.unseen = hidden
	}
}

// meetStrangers has a server wake among others that have restarted, and cut off from the rest.
func (w *world) meetStrangers(m *machine) {
	for _, id := range m.others {
		until := m.stoppedUntil + w.upTo(6*time.Second)
		if w.IntN(2) == 0 {
			w.restart(w.machines[id-1])
			until = m.stoppedUntil
		}
		for _, l := range []*link{&w.links[m.id][id], &w.links[id][m.id]} {
			l.cutUntil, l.loses = until, w.IntN(2) == 0
		}
	}
}

// checkAges fails a server that shows a result past its time, although its own clock has never stood still.
func (w *world) checkAges(m *machine) {
	for _, s := range m.Statuses(w.clock(m)) {
		if s.Reply == nil || m.lost > 0 {
			continue
		}
		most := milliseconds(max(s.EveryMs, s.DeadlineMs)+s.DeadlineMs) + grace + w.unseen
		if age := w.now - w.roundOf(s.Reply).at; age-time.Duration(maxDrift*float64(age)) > most {
			w.fail("at %v server %d shows a result of %s that is %v old", w.now, m.id, s.Name, age)
		}
	}
}

// pause cannot end a clock's stop early, which would set that clock back.
func (w *world) pause(m *machine, until time.Duration) {
	if m != w.stood {
		m.stoppedUntil = max(until, m.wakesAt)
	}
}

func (w *world) receive(m *machine, from int, post inFlight) {
	start := m.start
	// A short stop may be noticed late. The server then has the same second to catch up as after a restart, once for each stop.
	if m.Receive(w.clock(m), from, post.Update); m.start != start && m.noticed < m.lost {
		m.noticed, m.readyFrom = m.lost, max(m.readyFrom, w.now)
	}
	if w.now-post.sentAt <= w.trip {
		m.heard[post.Start] = w.now
	}
	if m == w.stood && post.sentAt >= m.stoppedUntil && slices.Contains(w.newestList(), from) {
		w.stood = nil
		clear(m.heard)
	}
}

// checkGaps fails a run that reaches back across a time in which a reply was long overdue.
func (j *judge) checkGaps(now time.Duration, r *asking, run time.Duration, q *api.Standing) {
	if r.shown {
		return
	}
	// A reply may speak of any instant until its round ends, so a run needs a yes that had ended when it began.
	began := r.at - run + time.Duration(j.drift*float64(run))
	if run > 0 && !slices.ContainsFunc(j.rounds, func(first *asking) bool { return first.question == r.question && !first.no && first.endsAt <= began }) {
		j.fail("at %v a run of %v begins before any yes had ended", now, run)
	}
	before := time.Duration(0)
	for _, other := range j.rounds {
		if other.question == r.question && other.at < r.at {
			before = other.at
		}
	}
	if gap := r.at - before; run > 0 && gap > milliseconds(q.EveryMs+2*q.DeadlineMs)+grace+postEvery+j.unseen {
		j.fail("at %v a run of %v spans %v in which nothing was asked", now, run, gap)
	}
}

func (r *room) noteLoss(server int, lost time.Duration) {
	r.schedulers[server].NoteClocks(func() (clock.Time, Clocks) {
		return r.clock(server), Clocks{Watch: clock.Watch{Since: -clock.Never, Until: clock.Instant{At: clock.Never}, Lost: lost}}
	})
}

func TestLoneServerEndsARunOnlyAtALongStopOfItsClock(t *testing.T) {
	for stop, want := range map[time.Duration]api.State{time.Second: api.StateHolds, 3 * time.Second: api.StatePending} {
		r := newRoom(t, 1)
		b := r.schedulers[1]
		b.Use(listing(0, r.questions))
		run := func(d time.Duration) {
			for end := r.now.Add(d); r.now < end; r.now = r.now.Add(TickEvery) {
				for _, round := range b.Tick(r.clock(1), Condition{Ready: true}).Rounds {
					b.Finish(r.clock(1), round, yes, func() {}, nil)
				}
			}
		}
		run(8 * time.Second)
		r.noteLoss(1, stop)
		r.want(api.StateUnknown, 1)
		run(time.Second)
		r.want(want, 1)
	}
}

func TestRoundThatLayThroughAStopIsOld(t *testing.T) {
	r := newRoom(t, 1)
	b := r.schedulers[1]
	b.Use(listing(0, r.questions))
	var rounds []Round
	for ; rounds == nil; r.now = r.now.Add(TickEvery) {
		rounds = b.Tick(r.clock(1), Condition{Ready: true}).Rounds
	}
	r.noteLoss(1, time.Minute)
	b.Finish(r.clock(1), rounds[0], yes, func() {}, nil)
	if e := b.entries[0]; e.fresh(r.clock(1), e.latest) {
		t.Error("a round from before the stop passes for a new one")
	}
}

func TestNoRunSpansANoWhileClocksDriftAndStop(t *testing.T) {
	playSeeds(t, troubles{harsh: true, members: true, clocks: true})
}

func TestNoOldResultLooksNewToServersThatMissedAStop(t *testing.T) {
	playSeeds(t, troubles{harsh: true, members: true, clocks: true, strangers: true})
}

func TestNoAlarmDropsWhileClocksDriftAndStop(t *testing.T) { playSeeds(t, troubles{clocks: true}) }

func TestNoRunGainsByAStopThatGoesUnseen(t *testing.T) {
	with := troubles{harsh: true, briefStops: true}
	playSeeds(t, with)
	for _, seed := range []uint64{1655, 2248, 2392} { // Few seeds have a stop at the right moment.
		if err := newWorld(seed, with).play(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
