package cluster

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

func TestSecondProcessWithOneNumberIsReportedAndHoldsUpNoFounding(t *testing.T) {
	w := quietWorld(t, 3)
	id := w.change(w.leader(), true)
	twin := encode(kindSeek, &lineage.Seek{Free: true, Disk: lineage.Summary{Voter: true, Servers: []int{1, 2, 3}}})
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	w.keepSending(w.hosts[0], 2, twin)
	w.keepSending(w.hosts[2], 2, twin)
	w.expectEverywhere(id, time.Second)
	if conflict := w.hosts[0].member.Status().Conflict; conflict != "" {
		w.fail("what may be a restart is reported: %s", conflict)
	}
	if w.run(6 * time.Second); !strings.Contains(w.hosts[0].member.Status().Conflict, "two processes run as server 2") {
		w.fail("the second process is not reported")
	}
}

func TestStartingServerListensOnWhileACallerIsArriving(t *testing.T) {
	w := quietWorld(t, 1)
	h := w.hosts[0]
	h.kill()
	h.start()
	took := w.expect("a leader, whoever keeps connecting", longestListen+time.Second, func() bool {
		h.member.KeepListening()
		return h.epoch != 0
	})
	if took < longestListen {
		w.fail("it founded after %v", took)
	}
}

// keepSending has a server hear a second process until stop is called.
func (w *world) keepSending(to *host, from int, msg []byte) (stop func()) {
	stopped := false
	var again func()
	again = func() {
		if !stopped {
			to.do(func() { to.member.ReceiveStray(w.now, from, msg) })
			w.after(heartbeatInterval, again)
		}
	}
	again()
	return func() { stopped = true }
}

// The world has one process for each number, so the side that talks to the original is stopped, and stands for one that is out of reach.
func TestCopyOfARunningServersDiskMakesNoSecondMajority(t *testing.T) {
	for _, originalLeads := range []bool{false, true} {
		w := quietWorld(t, 3)
		w.run(time.Second)
		leader, original := w.leader(), w.follower()
		third, clone := w.hosts[original.server%3], copyDisks(w.hosts...)
		var stop func()
		if m := leader.member; originalLeads {
			stop = w.keepSending(third, leader.server, encode(kindWelcome, &welcome{Disk: *m.ownSummary(), Address: "", Listed: true}))
			leader, original = original, leader
		} else {
			stop = w.keepSending(leader, original.server, encode(kindSeek, &lineage.Seek{Disk: *original.member.ownSummary()}))
			w.run(2 * time.Second)
		}
		leader.kill()
		putBack(clone, original)
		original.start()
		w.run(3 * time.Second)
		stop()
		if w.until(20*time.Second, func() bool { return w.leader() != nil }) {
			w.fail("with the original leading %v, the copy made a majority", originalLeads)
		}
		leader.start()
		w.settle(7 * time.Second)
	}
}

func TestMovedLeaderThatHasLostItsLeadHoldsUpNoFounding(t *testing.T) {
	w := quietWorld(t, 2)
	moved, other := w.leader(), w.follower()
	old := moved.member
	stop := w.keepSending(other, moved.server, encode(kindWelcome, &welcome{Disk: *old.ownSummary(), Address: "", Listed: true}))
	moved.kill()
	moved.disk = disk.NewMemory()
	moved.start()
	w.run(2 * ElectionTimeout)
	stop()
	stop = w.keepSending(other, moved.server, encode(kindSeek, &lineage.Seek{Disk: *old.ownSummary()}))
	w.run(5 * time.Second)
	stop()
	w.settle(5 * time.Second)
}

func TestCopyFoundsNothingOnceTheOriginalHasChangesOfItsOwn(t *testing.T) {
	w := quietWorld(t, 3)
	w.run(time.Second)
	original, misled, clone := w.leader(), w.follower(), copyDisks(w.hosts...)
	w.change(original, false)
	m := original.member
	disk := *m.ownSummary()
	disk.History.Confirmed = lineage.Position{}
	leading := encode(kindWelcome, &welcome{Disk: disk, Address: "", Listed: true})
	forEach(w, (*host).kill)
	putBack(clone, original, misled)
	original.start()
	misled.start()
	stop := w.keepSending(misled, original.server, leading)
	w.run(3 * time.Second)
	stop()
	w.keepSending(misled, original.server, encode(kindSeek, &lineage.Seek{Disk: disk}))
	if w.until(20*time.Second, func() bool { return w.leader() != nil }) {
		w.fail("the copy made a majority once the original had lost its lead")
	}
}
