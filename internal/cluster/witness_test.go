package cluster

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// witnessedChange returns a stopped cluster, a station that has seen its last change, and the disks from before that.
func witnessedChange(t *testing.T, servers int, confirmed bool) (w *world, p *fieldProcess, id uint64, before map[*host]*disk.Memory) {
	w = quietWorld(t, servers)
	p, before = w.addFieldProcess(), copyDisks(w.hosts...)
	id = w.change(w.leader(), confirmed)
	w.run(time.Second)
	forEach(w, (*host).kill)
	return w, p, id, before
}

func (w *world) expectStopped() {
	w.t.Helper()
	serves := func(h *host) bool { return h.member != nil && h.member.Ready() }
	if w.until(20*time.Second, func() bool { return slices.ContainsFunc(w.hosts, serves) }) {
		w.fail("old disks serve")
	}
	if !strings.Contains(w.hosts[0].member.Status().Conflict, "`bracket rollback") {
		w.fail("server 1 does not say what to do")
	}
}

func TestStationThatReachesOneServerBringsBackAnUnconfirmedChange(t *testing.T) {
	for reached := range 3 {
		w, p, id, before := witnessedChange(t, 3, false)
		p.setCut(true, w.hosts...)
		putBack(before, w.hosts[:2]...)
		w.hosts[0].start()
		w.hosts[1].start()
		w.settle(7 * time.Second)
		if p.setCut(false, w.hosts[reached]); reached < 2 {
			w.run(time.Second)
			w.expectStopped()
		}
		w.isolate(w.hosts[2], true, true)
		w.hosts[2].start()
		w.run(time.Second)
		clear(w.cut)
		w.expectEverywhere(id, 4*time.Second)
	}
}

func TestRollbackCoversAbsentStationsAndNoLaterLoss(t *testing.T) {
	w, p, _, before := witnessedChange(t, 3, true)
	p.setCut(true, w.hosts...)
	p.guards = 0
	putBack(before, w.hosts...)
	forEach(w, (*host).start)
	w.settle(time.Second)
	check(w.call(3*time.Second, w.follower().member.AcceptRollback))
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	p.setCut(false, w.hosts...)
	w.run(2 * time.Second)
	w.settle(0)

	accepted := copyDisks(w.hosts...)
	w.change(w.leader(), true)
	w.run(time.Second)
	putBack(accepted, w.hosts...)
	forEach(w, (*host).start)
	w.expectStopped()
}

func TestRollbackNeedsNoRightClock(t *testing.T) {
	w, p, _, before := witnessedChange(t, 1, true)
	w.hosts[0].start()
	w.run(time.Minute)
	putBack(before, w.hosts...)
	forEach(w, func(h *host) { h.clockError = -time.Hour; h.start() })
	w.expectStopped()
	p.guards = 0
	check(w.call(3*time.Second, w.hosts[0].member.AcceptRollback))
}

func TestLostDisksStopBesideAStationOfTheRestoredCluster(t *testing.T) {
	w, p, _, _ := witnessedChange(t, 3, true)
	lost, identity := copyDisks(w.hosts...), p.kept.Cluster
	p.guards = 0
	forEach(w, func(h *host) { h.disk = disk.NewMemory(); h.start() })
	w.settle(time.Second)
	check(w.call(time.Second, func(done func(error)) { w.leader().member.Restore(nil, Origin{Clusters: []string{identity}}, done) }))
	w.run(time.Second)
	putBack(lost, w.hosts...)
	forEach(w, (*host).start)
	w.expectStopped()
}

func TestStationFromARehearsedRestoreStopsNoRunningCluster(t *testing.T) {
	w := quietWorld(t, 3)
	w.run(time.Minute)
	leader, restarted := w.leader(), w.follower()
	rehearsal := lineage.Witness{Cluster: "spare", Supersedes: leader.member.stored.Identity(), Epoch: leader.member.unixMs(), SavedBy: leader.member.Witness().Group}
	epoch := leader.epoch
	restarted.kill()
	restarted.start()
	forEach(w, func(h *host) { h.member.HearWitness(rehearsal) })
	if w.run(2 * time.Second); !w.settled() || leader.epoch != epoch {
		w.fail("the cluster was disturbed")
	}
}

// Machines that are put back with their memory go on in the group that made the change.
func TestGroupThatWasPutBackWhileRunningStops(t *testing.T) {
	w := quietWorld(t, 3)
	w.change(w.leader(), true)
	later := w.leader().member.Witness()
	later.Last.Index += 2
	forEach(w, func(h *host) { h.member.HearWitness(later) })
	w.run(200 * ms)
	forEach(w, func(h *host) {
		if !h.member.Status().Withdrawn() {
			w.fail("server %d goes on serving", h.server)
		}
	})
	w.expectStopped()
}

func TestPartialFoundingWaitsLongerOnlyWhileNoStationIsHeard(t *testing.T) {
	for _, away := range []bool{false, true} {
		w, p, _, _ := witnessedChange(t, 3, true)
		p.setCut(away, w.hosts...)
		for _, h := range w.hosts[:2] {
			h.start()
			h.member.config.WaitForWitness = waitForWitness
		}
		if took := w.expect("a leader", 9*time.Second, w.settled); took > waitForMissing+waitForWitness != away {
			t.Errorf("with the station away: %v, it took %v", away, took)
		}
	}
}

// The record of replies learns of a snapshot only from Status.Skipped.
func TestOnlyTheStartAfterASnapshotSkipsItsEpochs(t *testing.T) {
	w := quietWorld(t, 3)
	var seen []lineage.Witness
	var skipped []lineage.Skipped
	restart := func() {
		w.startOnly(0, w.hosts...)
		seen, skipped = append(seen, w.leader().member.Witness()), append(skipped, w.follower().member.Status().Skipped)
	}
	restart()
	old := copyDisks(w.hosts...)
	restart()
	putBack(old, w.hosts...)
	restart()
	restart()
	for i, witness := range seen {
		for _, start := range []int{0, 2, 3} {
			if skipped[start].Has(witness) != (i == 1 && start == 2) {
				t.Errorf("start %d has skipped %+v, and start %d was witnessed as %+v", start, skipped[start], i, witness)
			}
		}
	}
}
