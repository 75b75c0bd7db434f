package cluster

import (
	"slices"
	"testing"
	"time"
)

func TestBlackoutKeepsEverything(t *testing.T) {
	for servers := 1; servers <= MaxServers; servers++ {
		w := settledWorld(t, 3, servers)
		epoch := w.leader().epoch
		forEach(w, (*host).kill)
		forEach(w, (*host).start)
		w.settle(300 * ms)
		if w.leader().epoch <= epoch || len(w.kept) == 0 {
			w.fail("epoch %d follows %d, with %d proposals", w.leader().epoch, epoch, len(w.kept))
		}
	}
}

// lagBehind cuts a follower off while the other two commit more. It returns it, and those two.
func lagBehind(w *world) (leader, witness, laggard *host) {
	leader, laggard = w.leader(), w.follower()
	witness = w.hosts[laggard.server%len(w.hosts)]
	w.isolate(laggard, true, true)
	w.run(time.Second)
	return leader, witness, laggard
}

// Plain Raft elects the laggard here with the wiped server's vote, and loses committed entries.
func TestWipedAndLaggingServersWaitForTheThird(t *testing.T) {
	w := settledWorld(t, 4, 3)
	leader, witness, _ := lagBehind(w)
	leader.kill()
	witness.kill()
	witness.disk = NewMemDisk()
	witness.start()
	clear(w.cut)
	if w.until(30*time.Second, func() bool { return w.leader() != nil }) {
		w.fail("a leader arose from one disk")
	}
	leader.start()
	w.settle(time.Second)
}

// foreignDisks are those of a cluster that began at the given time, and has been through several generations.
func foreignDisks(t *testing.T, beganUnix int64) (disks []*MemDisk) {
	w := worldAt(t, 7, 3, beganUnix)
	w.settle(time.Second)
	for range 3 {
		forEach(w, (*host).kill)
		forEach(w, (*host).start)
		w.settle(time.Second)
	}
	forEach(w, func(h *host) { disks = append(disks, h.disk) })
	return disks
}

func TestDiskOfAnotherClusterUndoesNothing(t *testing.T) {
	for name, c := range map[string]struct {
		began    int64
		foreign  int
		recovers bool
	}{
		"one from before a total loss": {4000, 1, true},
		"one that bears no date":       {-100, 1, true},
		"two from before":              {4000, 2, false},
		"one from a mistaken start":    {6000, 1, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := settledWorld(t, 4, 3)
			w.run(time.Second)
			forEach(w, (*host).kill)
			w.forgetful = true
			for i, disk := range foreignDisks(t, c.began)[:c.foreign] {
				w.hosts[i].disk = disk
			}
			forEach(w, (*host).start)
			if led := w.until(10*time.Second, func() bool { return w.leader() != nil }); led != c.recovers {
				w.fail("a leader arose: %v", led)
			}
			if !c.recovers {
				if strangers := w.hosts[2].member.Status().Strangers; len(strangers) != c.foreign {
					w.fail("the strangers are %v", strangers)
				}
				for _, h := range w.hosts[:c.foreign] {
					h.kill()
					h.disk = NewMemDisk()
					h.start()
				}
			}
			w.settle(2 * time.Second)
			forEach(w, (*host).checkNothingLost)
		})
	}
}

func TestServerDoesNotJoinAnEarlierCluster(t *testing.T) {
	w := settledWorld(t, 4, 3)
	forEach(w, (*host).kill)
	last, kept := w.hosts[2], w.keptByAll
	w.forgetful, w.quiet, w.keptByAll = true, true, nil // The other two cannot know of them.
	for i, disk := range foreignDisks(t, 4000)[:2] {
		w.hosts[i].disk = disk
		w.hosts[i].start()
	}
	w.expect("a leader of the earlier cluster", 10*time.Second, func() bool { return w.leader() != nil })
	last.start()
	if w.until(5*time.Second, last.member.Ready) || len(last.member.Status().Strangers) == 0 {
		w.fail("the later disk's server has %+v", last.member.Status())
	}
	for _, h := range w.hosts[:2] {
		h.kill()
		h.disk = NewMemDisk()
	}
	clear(w.leaders)
	w.keptByAll = kept
	forEach(w, (*host).start)
	w.settle(2 * time.Second)
	forEach(w, (*host).checkNothingLost)
}

func TestRewoundMajorityOutranksTheLeaderItForgot(t *testing.T) {
	w := settledWorld(t, 5, 3)
	w.forgetful = true
	backups := map[*host]*MemDisk{}
	forEach(w, func(h *host) { backups[h] = h.disk.Copy() })
	w.quiet, w.keptByAll = true, nil
	for range 5 {
		h := w.leader()
		h.kill()
		w.settle(time.Second)
		h.start()
		w.settle(time.Second)
	}
	old := w.leader()
	old.paused = true
	forEach(w, func(h *host) {
		if h != old {
			h.kill()
			h.disk = backups[h]
			h.start()
		}
	})
	waited := w.expect("a higher epoch", 6*time.Second, func() bool { return w.leader() != old })
	if waited < waitForMissing {
		w.fail("the majority waited only %v", waited)
	}
	w.run(100 * ms)
	old.resume() // The world checks that it is never confirmed again.
	w.settle(2 * time.Second)
}

func TestSecondFaultRightAfterARestart(t *testing.T) {
	for gap := time.Duration(0); gap < 60*ms; gap += ms {
		w := settledWorld(t, uint64(gap), 3)
		leader, follower := w.leader(), w.follower()
		follower.kill()
		follower.start()
		w.run(gap)
		limit := 6 * time.Second
		if follower.member.Ready() {
			limit = 250 * ms
		}
		leader.kill()
		w.settle(limit)
	}
}

// One round of invitations would let this founding go ahead while the old group still commits.
func TestFoundingNeedsItsGuestsAllAtOnce(t *testing.T) {
	w := settledWorld(t, 6, 5)
	forEach(w, (*host).kill)
	founder, early, late := w.hosts[0], w.hosts[1], w.hosts[2]
	for _, h := range []*host{early, late} {
		h.disk = founder.disk.Copy()
	}
	late.fsync = 250 * ms
	for _, h := range []*host{founder, early, late} {
		h.start()
	}
	w.expect("an early answer", 6*time.Second, func() bool {
		f := founder.member.founding
		return f != nil && f.answers[early.server].Round == 1
	})
	generation := founder.member.seat.generation
	early.kill()
	w.run(time.Second)
	if founder.disk.stored.stamp().Generation == generation {
		w.fail("the generation was founded after a guest had left")
	}
}

// A founder that dies before anyone follows it leaves a log with a high term and none of what the
// next generation commits.
func TestAbandonedGenerationDoesNotOutrankALaterOne(t *testing.T) {
	w := settledWorld(t, 11, 3)
	w.quiet = true
	w.run(100 * ms)
	forEach(w, (*host).kill)
	founder := w.hosts[0]
	second := founder.disk.stored.stamp().Generation + 1
	founder.start()
	w.hosts[1].start()
	w.expect("a founding", 6*time.Second, func() bool { return founder.member.stored.stamp().Generation == second })
	founder.disk.Sync()
	founder.kill()
	// Such a term would come of several abandoned foundings in a row.
	founder.disk.stored.snapshot.Term += 10 * epochGapMissing

	w.quiet = false
	w.hosts[2].start()
	w.settle(7 * time.Second)
	w.run(time.Second)
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	w.settle(time.Second)
}

func TestLogStaysShort(t *testing.T) {
	w := settledWorld(t, 7, 3)
	w.quiet = true
	for range 50 {
		for range 100 {
			w.leader().propose(4096, false, func(error) {})
		}
		w.run(50 * ms)
	}
	if slices.ContainsFunc(w.hosts, func(h *host) bool {
		log := h.member.seat.log
		return len(h.disk.stored.entries) > 200 || must(log.LastIndex())-must(log.FirstIndex()) > 400 || len(h.state) < 5000
	}) {
		w.fail("a log has kept too many of 5,000 entries")
	}
}

// While a vote moves to a restarted server's new seat, a quorum also needs a majority of the seats as they were.
func TestLeaderResignsWhenAVoteIsStuckOnItsWay(t *testing.T) {
	w := settledWorld(t, 1, 3)
	leader, restarted := w.leader(), w.follower()
	third := w.hosts[restarted.server%len(w.hosts)]
	restarted.kill()
	restarted.start()
	w.expect("a vote on its way", time.Second, leader.member.seat.joint)
	third.kill()
	third.start()
	w.expect("a resignation", 200*ms, func() bool { return leader.epoch == 0 })
	w.settle(time.Second)
}
