package standing

import (
	"slices"
	"strings"
	"testing"
	"time"
)

func (w *world) newestList() []int { return w.lists[len(w.lists)-1] }

func without(servers []int, server int) []int {
	return slices.DeleteFunc(slices.Clone(servers), func(other int) bool { return other == server })
}

func (w *world) addMachine() *machine {
	m := &machine{id: len(w.machines) + 1}
	w.machines = append(w.machines, m)
	w.restart(m)
	if w.learn(m, len(w.lists)-1); w.clocks {
		m.drift = pick(w, 0, w.Float64(), 1) * maxDrift
	}
	return m
}

func (w *world) addNewcomer() {
	m := w.addMachine()
	if m.newcomer = true; !w.unsure {
		m.readyFrom += w.upTo(4 * time.Second) // It has the registry, and is still copying the evidence.
	} else if !w.harsh {
		m.readyFrom = w.now
	}
	for _, other := range m.others {
		w.links[m.id][other].cutUntil = w.now
	}
}

func (w *world) learn(m *machine, list int) {
	if slices.Equal(w.lists[list], []int{m.id}) {
		m.timesAlone++
	}
	if m.list, m.others = list, without(w.lists[list], m.id); len(m.others) == len(w.lists[list]) && w.IntN(2) == 0 {
		m.stoppedUntil = time.Hour
	}
}

func (w *world) inTouch(a, b *machine) bool {
	return w.now >= max(a.stoppedUntil, b.stoppedUntil) && (a == b || w.now >= max(w.links[a.id][b.id].cutUntil, w.links[b.id][a.id].cutUntil))
}

// changeMembers adds or removes one server at a time, as the log does: a leader needs a majority of both lists, and the others learn later.
func (w *world) changeMembers() {
	for _, m := range w.machines {
		if from := pick(w, w.machines...); from.list > m.list && w.inTouch(m, from) && (!w.harsh || w.IntN(10) == 0) {
			w.learn(m, from.list)
		}
	}
	leader, before := pick(w, w.machines...), w.newestList()
	if w.handovers && w.nextChangeAt-w.now == 10*step {
		w.stopAround(leader)
	}
	if w.now < w.nextChangeAt || w.now > faultsEnd || leader.list < len(w.lists)-1 {
		return
	}
	newcomer := len(w.machines) + 1
	after := pick(w, union(before, []int{newcomer}), without(before, pick(w, before...)))
	agrees := func(list []int) bool {
		missing := slices.DeleteFunc(slices.Clone(list), func(id int) bool {
			if id == newcomer {
				return true
			}
			m := w.machines[id-1]
			return m.list == leader.list && w.inTouch(leader, m) && (w.harsh || w.isSound(m))
		})
		return 2*len(missing) < len(list) && slices.Contains(list, leader.id)
	}
	if !agrees(before) || !agrees(after) || len(after) > 5 || w.handovers && len(after) > 2 || slices.Contains(after, maxServer+1) {
		return
	}
	if !w.harsh && len(after) < len(before) && w.now < max(w.changedAt, leader.readyFrom)+time.Second {
		return // Servers can join together, but those who leave must have had time to hand on what they hold.
	}
	w.lists, w.changedAt = append(w.lists, after), w.now
	if w.learn(leader, leader.list+1); len(after) > len(before) {
		w.addNewcomer()
	}
	w.stopAround(leader)
	if w.nextChangeAt = w.now + w.upTo(pick(w, 4*step, time.Second, 8*time.Second, 8*time.Second)); !w.harsh {
		w.nextFaultAt = max(w.nextFaultAt, max(w.now, w.machines[len(w.machines)-1].readyFrom)+3*time.Second)
	}
}

// isSound reports whether no fault has lately been aimed at a server.
func (w *world) isSound(m *machine) bool { return w.now >= m.soundFrom }

func TestNoRunSpansANoWhileMembersChange(t *testing.T) {
	playSeeds(t, troubles{harsh: true, members: true})
}

func TestNoAlarmDropsWhileMembersChange(t *testing.T) { playSeeds(t, troubles{members: true}) }

// Nothing is asked from one change until the servers have met and briefed each other, so over slow links these waits add up.
func TestNoAlarmDropsWhenEachChangeCutsTheLastBriefingShort(t *testing.T) {
	playQuickChanges(t, *firstSeed, *seeds)
}

// Two servers ask at once, and each result gets two votes of four.
func TestNoAlarmDropsWhenTwoAskersSplitTheVotes(t *testing.T) { playQuickChanges(t, 21001829, 1) }

func playQuickChanges(t *testing.T, first, count uint64) {
	changes := map[time.Duration][]int{10_000: {1, 2}, 10_730: {1, 2, 3}, 10_755: {1, 2, 3, 4}, 10_770: {1, 2, 3, 4, 5}, 11_815: {1, 2, 3, 4}}
	for seed := first; seed < first+count; seed++ {
		w := newWorld(seed, troubles{members: true})
		w.trip, w.nextChangeAt, w.nextFaultAt = 12*step, time.Hour, time.Hour
		w.machines, w.lists = nil, [][]int{{1}}
		for w.addMachine(); w.now < 16*time.Second; w.step() {
			if after := changes[w.now/time.Millisecond]; after != nil {
				w.lists = append(w.lists, after)
				if w.learn(w.machines[0], len(w.lists)-1); len(after) > len(w.machines) {
					w.addNewcomer()
				}
			}
			if w.now > 9*time.Second {
				w.wantAlarms()
			}
		}
		if w.mistake != nil {
			t.Errorf("-run %s -seed %d -seeds 1: %v", t.Name(), seed, w.mistake)
		}
	}
}

// This seed once showed the known bug below. It may pass only because its run has changed.
func TestAlarmThatQuickChangesOfMembersOnceDelayedIsOnTime(t *testing.T) {
	if err := newWorld(91021, troubles{members: true}).play(); err != nil {
		t.Error(err)
	}
}

// Nothing is asked while servers brief each other, so a run that follows a no begins late.
func TestKnownBugQuickChangesOfMembersDelayAnAlarm(t *testing.T) {
	if err := newWorld(98023, troubles{members: true}).play(); err == nil || !strings.Contains(err.Error(), "has dropped the alarm") {
		t.Errorf("the seed no longer shows the bug: %v", err)
	}
}
