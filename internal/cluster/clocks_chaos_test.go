package cluster

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// TestChaosWithDisksAndClocks takes one cluster through recoveries whose right outcome is known, while its wall clocks step at random.
func TestChaosWithDisksAndClocks(t *testing.T) {
	eachSeed(t, func(t *testing.T, seed uint64) {
		w := newWorld(t, seed, []int{3, 3, 5}[seed%3])
		w.forked, w.quiet = true, true
		r := &recoveries{world: w, station: w.addFieldProcess()}
		r.station.unguarded = true
		all := []func(){r.catchUpAndPutBack, r.rollBack, r.rebuild, r.diverge, r.rehearse}
		for range 4 {
			r.restart(r.hosts...)
			order := slices.Clone(r.hosts)
			r.random.Shuffle(len(order), func(i, j int) { order[i], order[j] = order[j], order[i] })
			r.most, r.rest = order[:len(order)/2+1], order[len(order)/2+1:]
			all[r.random.IntN(len(all))]()
		}
	})
}

type recoveries struct {
	*world
	station    *fieldProcess
	most, rest []*host
}

func (r *recoveries) maybe() bool { return r.random.IntN(2) == 0 }

func (r *recoveries) stepClocks() {
	draw := func() time.Duration { return time.Duration(r.random.IntN(5)-2) * 12 * time.Hour }
	shared, apart := draw(), r.maybe()
	for _, h := range r.hosts {
		if h.clockError = shared; apart {
			h.clockError = draw()
		}
	}
}

// restart stops every server, and starts these.
func (r *recoveries) restart(hosts ...*host) {
	r.t.Helper()
	r.start(hosts...)
	r.settle(10 * time.Second)
	r.run(2 * time.Second)
	r.settle(10 * time.Second)
	r.stepClocks()
}

func (r *recoveries) start(hosts ...*host) {
	forEach(r.world, (*host).kill)
	r.stepClocks()
	for _, h := range hosts {
		h.start()
	}
}

// expectKept brings every server and the station back.
func (r *recoveries) expectKept(id uint64) {
	r.t.Helper()
	r.station.setCut(r.maybe(), r.hosts...)
	forEach(r.world, (*host).start)
	r.expectEverywhere(id, 15*time.Second)
	r.station.setCut(false, r.hosts...)
	r.run(3 * time.Second)
	r.expectEverywhere(id, 2*time.Second)
}

// catchUpAndPutBack makes a change while some servers are away. Once they have it, their disks alone must save it.
func (r *recoveries) catchUpAndPutBack() {
	old, killed := copyDisks(r.most...), r.maybe()
	for _, h := range r.rest {
		if r.isolate(h, true, true); killed {
			h.kill()
		}
	}
	r.run(3 * time.Second)
	id := r.change(r.leader(), false)
	if clear(r.cut); r.maybe() {
		r.start()
	}
	forEach(r.world, (*host).start)
	r.expectEverywhere(id, 10*time.Second)
	r.run(time.Second)
	r.station.setCut(true, r.hosts...)
	putBack(old, r.most...)
	r.restart(r.most...)
	r.expectKept(id)
}

// rollBack gives a confirmed change up. What follows must outlast the servers and the station that were away.
func (r *recoveries) rollBack() {
	old := copyDisks(r.hosts...)
	if r.maybe() {
		r.restart(r.hosts...)
	}
	r.change(r.leader(), true)
	r.run(time.Second)
	r.station.setCut(r.maybe(), r.hosts...)
	putBack(old, r.most...)
	r.start(r.most...)
	check(r.call(15*time.Second, r.most[0].member.AcceptRollback))
	r.run(2 * time.Second)
	id := r.change(r.leader(), false)
	if r.maybe() {
		r.start()
	}
	r.expectKept(id)
}

// rebuild restores into new clusters, and then starts the first lost disks beside the station.
func (r *recoveries) rebuild() {
	lost := copyDisks(r.hosts...)
	for range 1 + r.random.IntN(3) {
		status := r.leader().member.Status()
		forEach(r.world, func(h *host) { h.kill(); h.disk = disk.NewMemory() })
		r.restart(r.hosts...)
		check(r.call(time.Second, func(done func(error)) {
			r.leader().member.Restore(nil, Origin{Clusters: append(status.Supersedes, status.Cluster), Group: status.Witness.Group}, done)
		}))
		r.run(time.Second)
	}
	present := copyDisks(r.hosts...)
	putBack(lost, r.hosts...)
	r.station.setCut(true, r.hosts...)
	r.restart(r.hosts...)
	r.station.setCut(false, r.hosts...)
	r.run(2 * time.Second)
	r.expectStopped()
	putBack(present, r.hosts...)
}

// diverge has two majorities found a group each. The later one's change is on most disks, so it must stay.
func (r *recoveries) diverge() {
	r.station.setCut(true, r.hosts...)
	shared := r.most[0]
	old := copyDisks(shared)
	if r.restart(append(slices.Clone(r.rest), shared)...); r.maybe() {
		r.change(r.leader(), false)
	}
	putBack(old, shared)
	r.restart(r.most...)
	id := r.change(r.leader(), false)
	if r.start(); r.maybe() { // The server that took part in both comes late.
		r.start(slices.Concat(r.most[1:], r.rest)...)
		r.run(12 * time.Second)
	}
	r.expectKept(id)
}

// rehearse shows the witness of a spare on which a backup has just been tried.
func (r *recoveries) rehearse() {
	leader, restarted := r.leader(), r.follower()
	spare := lineage.Witness{Cluster: "spare", Supersedes: leader.member.stored.Identity(), Epoch: leader.epoch + 1, SavedBy: leader.member.Witness().Group}
	r.run(2 * time.Second)
	restarted.rejoin()
	forEach(r.world, func(h *host) { h.member.HearWitness(spare) })
	r.run(2 * time.Second)
	r.settle(0)
}
