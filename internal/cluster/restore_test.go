package cluster

import (
	"encoding/binary"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
)

// afterALoss returns a new cluster on empty disks, with the disks and the identity of the one that was lost.
func afterALoss(t *testing.T) (w *world, lost map[*host]*disk.Memory, identity string) {
	w = quietWorld(t, 3)
	w.change(w.leader(), true)
	lost, identity = copyDisks(w.hosts...), w.leader().member.Status().Cluster
	forEach(w, func(h *host) { h.kill(); h.disk = disk.NewMemory() })
	forEach(w, (*host).start)
	w.settle(time.Second)
	return w, lost, identity
}

const restoreID = 1 << 40

func restoreOf(size int) []byte {
	data := make([]byte, size)
	binary.BigEndian.PutUint64(data, restoreID)
	binary.BigEndian.PutUint64(data[8:], uint64(size))
	return data
}

func TestRestoreSupersedesOnlyIfItIsMade(t *testing.T) {
	outcomes := map[bool]int{}
	for cutAfter := time.Duration(0); cutAfter < 60*ms; cutAfter += 5 * ms {
		w, _, identity := afterALoss(t)
		leader := w.leader()
		leader.do(func() {
			leader.member.Restore(restoreOf(40*disk.PartBytes+1), Origin{Clusters: []string{identity}}, nil)
		})
		w.run(cutAfter)
		forEach(w, (*host).kill)
		forEach(w, (*host).start)
		w.settle(time.Second)
		made, supersedes := slices.Contains(w.leader().state, restoreID), w.leader().member.Status().Supersedes
		if outcomes[made]++; made != slices.Contains(supersedes, identity) {
			w.fail("made is %v, and the cluster supersedes %v", made, supersedes)
		}
	}
	if len(outcomes) != 2 {
		t.Errorf("the restores ended in %v", outcomes)
	}
}

func TestRestoreThatIsNotCommittedStopsNoDiskForGood(t *testing.T) {
	w, lost, identity := afterALoss(t)
	leader, old := w.leader(), w.follower()
	forEach(w, func(h *host) { h.fsync = time.Hour })
	leader.do(func() { leader.member.Restore(restoreOf(16), Origin{Clusters: []string{identity}}, nil) })
	putBack(lost, old)
	old.start()
	if w.run(3 * time.Second); old.member.stored.Barred != "" {
		w.fail("server %d is %s", old.server, old.member.stored.Barred)
	}
}

func TestLostDisksThatFoundedFirstStopWhenTheyHearTheRestoredCluster(t *testing.T) {
	w, lost, identity := afterALoss(t)
	check(w.call(time.Second, func(done func(error)) {
		w.leader().member.Restore(restoreOf(16), Origin{Clusters: []string{identity}}, done)
	}))
	w.run(100 * ms)
	forEach(w, (*host).kill)
	putBack(lost, w.hosts[:2]...)
	w.hosts[0].start()
	w.hosts[1].start()
	w.settle(7 * time.Second)
	withdrawn := func(want bool) bool {
		return w.hosts[0].member.Status().Withdrawn() == want && w.hosts[1].member.Status().Withdrawn() == want
	}
	w.hosts[2].start()
	if w.run(200 * ms); w.until(10*time.Second, func() bool { return !withdrawn(true) }) {
		w.fail("the lost disks serve beside one of the new cluster")
	}
	w.hosts[2].kill() // It may have been a spare.
	w.expect("service again", 2*time.Second, func() bool { return withdrawn(false) })
}

func TestLostDisksThatFoundedFirstHearARestoredLoneServer(t *testing.T) {
	w := quietWorld(t, 3)
	lone, disk := w.hosts[0], rehearsedDisk(t, w, 1)
	forEach(w, (*host).kill)
	w.hosts[1].start()
	w.hosts[2].start()
	w.settle(7 * time.Second)
	w.isolate(lone, true, true)
	lone.disk = disk
	lone.startAmong(lone)
	w.run(3 * time.Second)
	clear(w.cut)
	serves := func() bool { return !w.hosts[1].member.Status().Withdrawn() || !w.hosts[2].member.Status().Withdrawn() }
	if w.run(time.Second); w.until(10*time.Second, serves) || lone.epoch == 0 {
		w.fail("the lost disks serve, or the restored one does not")
	}
}

func TestLostDisksThatReachOnlyAFollowerFoundNothing(t *testing.T) {
	w := quietWorld(t, 1)
	lone := w.hosts[0]
	lost, identity := copyDisks(lone), lone.member.Status().Cluster
	lone.kill()
	next := []*host{w.addHost(), w.addHost()}
	for _, h := range next {
		h.startAmong(next...)
	}
	w.settle(2 * time.Second)
	check(w.call(time.Second, func(done func(error)) { w.leader().member.Restore(nil, Origin{Clusters: []string{identity}}, done) }))
	check(w.call(time.Second, func(done func(error)) { w.leader().member.AddServer(1, "", done) }))
	leader := w.leader().server
	w.cut[[2]int{1, leader}], w.cut[[2]int{leader, 1}] = true, true
	putBack(lost, lone)
	lone.start()
	w.neverLeads(lone, 20*time.Second)
}
