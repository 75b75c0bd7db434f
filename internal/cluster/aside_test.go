package cluster

import (
	"encoding/binary"
	"errors"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
)

const asideID = 1 << 40

var aside = must(binary.Append(nil, binary.BigEndian, []uint64{asideID, 16}))

func TestAsideOutlastsABlackout(t *testing.T) {
	w := quietWorld(t, 3)
	w.leader().member.ProposeAside(aside)
	w.expect("the aside", time.Second, func() bool { return slices.Contains(w.leader().state, asideID) })
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	if w.settle(8 * time.Second); !slices.Contains(w.leader().state, asideID) {
		w.fail("it is lost")
	}
}

func TestAsidesAreRestatedForTheStateThatTheyFollow(t *testing.T) {
	w := quietWorld(t, 3)
	leader := w.leader()
	// Each is numbered by its place in the log.
	leader.member.config.Restate = func(asides [][]byte) (restated [][]byte) {
		for i := range asides {
			restated = append(restated, must(binary.Append(nil, binary.BigEndian, []uint64{asideID + uint64(len(leader.state)+i), 16})))
		}
		return restated
	}
	first := len(leader.state)
	for range 50 {
		leader.do(func() { leader.member.ProposeAside(aside) })
		w.run(w.upTo(w.delay))
	}
	w.expect("every aside", time.Second, func() bool { return len(leader.state) == first+50 })
	for i := first; i < len(leader.state); i++ {
		if leader.state[i] != asideID+uint64(i) {
			w.fail("entry %d was made to be entry %d", i, leader.state[i]-asideID)
		}
	}
}

func TestTurnFollowsOneAsideAndHoldsBackTheNext(t *testing.T) {
	w := quietWorld(t, 3)
	leader := w.leader()
	m, first := leader.member, len(leader.state)
	leader.do(func() { m.ProposeAside(aside) })
	for m.lead.asides.waiting != nil {
		w.run(ms / 10)
	}
	var held *turn
	check(w.call(time.Second, func(done func(error)) { leader.do(func() { held = m.askTurn(done) }) }))
	if len(leader.state) != first+1 {
		w.fail("the turn came before the aside was applied")
	}
	leader.do(func() { m.ProposeAside(aside) })
	if w.run(time.Second); len(leader.state) != first+1 {
		w.fail("an aside came during the turn")
	}
	leader.do(func() { m.endTurn(held) })
	w.expect("the second aside", time.Second, func() bool { return len(leader.state) == first+2 })
}

func TestTurnsEndWithTheLeadership(t *testing.T) {
	w := quietWorld(t, 3)
	leader := w.leader()
	var second error
	held := leader.member.askTurn(nil)
	leader.member.askTurn(func(err error) { second = err })
	w.isolate(leader, true, true)
	w.expect("a refusal", 10*time.Second, func() bool { return errors.Is(second, ErrNotLeader) })
	if leader.member.hasTurn(held) {
		w.fail("it keeps its turn")
	}
}

func TestLostAsideSetsNoLogAside(t *testing.T) {
	w := quietWorld(t, 3)
	leader := w.leader()
	w.isolate(leader, true, true)
	leader.member.enqueue(&proposal{kind: disk.EntryAside, data: aside})
	w.run(50 * ms)
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	w.expect("a founding", 20*time.Second, func() bool { return w.leader() != nil })
	w.isolate(leader, false, false)
	if w.settle(8 * time.Second); len(leader.disk.Kept) > 0 || slices.Contains(leader.state, asideID) {
		w.fail("it has kept %d logs, and holds %v", len(leader.disk.Kept), leader.state)
	}
}

func TestAsideHoldsUpNoRejoinOnFullDisks(t *testing.T) {
	for sound := range 4 { // Server 0 is none.
		w := quietWorld(t, 3)
		w.change(w.leader(), true)
		forEach(w, func(h *host) { h.disk.SetFull(h.server != sound) })
		w.leader().member.ProposeAside(aside)
		w.run(100 * ms)
		restarted := w.follower()
		restarted.kill()
		restarted.start()
		if w.settle(2 * time.Second); slices.Contains(w.leader().state, asideID) {
			w.fail("it was applied, although no majority has it")
		}
		w.leader().member.ProposeAside(aside)
		w.run(100 * ms)
		forEach(w, func(h *host) { h.disk.SetFull(false) })
		w.expect("the aside", time.Second, func() bool { return slices.Contains(w.leader().state, asideID) })
	}
}

func (w *world) proposeAside(propose func(*Member, []byte)) {
	leader := w.leader()
	leader.do(func() { propose(leader.member, restoreOf(16)) })
}

func TestFullDiskThatMissedAnAsideHoldsUpNoRejoin(t *testing.T) {
	for steps := range 3 {
		w := quietWorld(t, 3)
		full, restarted := w.hosts[(w.leader().server+steps)%3], w.hosts[(w.leader().server+steps+1)%3]
		full.disk.SetFull(true)
		w.proposeAside((*Member).ProposeAside)
		w.expectEverywhere(asideID, time.Second)
		before := restarted.member.Applied().Renewal.Epoch
		restarted.kill()
		restarted.start()
		if w.settle(3 * time.Second); restarted.member.Applied().Renewal.Epoch != before {
			w.fail("the generation has changed")
		}
		w.run(100 * ms)
		forEach(w, (*host).kill)
		full.start()
		restarted.start()
		w.expectEverywhere(asideID, 8*time.Second)
	}
}

func TestFoundingPutsNoAsideInForceOnOneDisk(t *testing.T) {
	w := quietWorld(t, 3)
	leader := w.leader()
	w.run(time.Second)
	w.proposeAside((*Member).ProposeAside)
	w.expect("a probe that has passed", time.Second, func() bool { return leader.member.lead.asides.waiting == nil })
	forEach(w, func(h *host) { h.disk.SetFull(h != leader) })
	if w.run(time.Second); !w.logHas(leader.disk.Stored, asideID) {
		w.fail("no disk has the aside")
	}
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	if w.settle(2 * time.Second); slices.Contains(leader.state, asideID) {
		w.fail("it is in force")
	}
}

func TestFleetingAsideNeedsNoRoom(t *testing.T) {
	w := quietWorld(t, 3)
	forEach(w, func(h *host) { h.disk.SetFull(true) })
	w.proposeAside((*Member).ProposeFleeting)
	w.expectEverywhere(asideID, time.Second)
	w.follower().rejoin()
	w.expectEverywhere(asideID, time.Second)
}
