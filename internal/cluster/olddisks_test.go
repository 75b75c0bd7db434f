package cluster

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// quietWorld makes only the changes that a test asks for.
func quietWorld(t *testing.T, servers int) *world {
	w := newWorld(t, 1, servers)
	w.quiet, w.forked = true, true
	w.settle(time.Second)
	return w
}

// change returns the id of a change that is in force, and with everyMember confirmed.
func (w *world) change(leader *host, everyMember bool) uint64 {
	w.t.Helper()
	check(w.call(time.Second, func(done func(error)) { leader.propose(16, everyMember, done) }))
	return w.kept[len(w.kept)-1]
}

func (w *world) grow(to int) {
	for len(w.hosts) < to {
		h := w.addHost()
		check(w.call(time.Second, func(done func(error)) { w.leader().member.AddServer(h.server, "somewhere", done) }))
		h.start()
		w.settle(time.Second)
	}
	w.run(100 * ms)
}

func copyDisks(hosts ...*host) map[*host]*disk.Memory {
	copies := map[*host]*disk.Memory{}
	for _, h := range hosts {
		copies[h] = h.disk.Copy()
	}
	return copies
}

// putBack stops the servers.
func putBack(copies map[*host]*disk.Memory, hosts ...*host) {
	for _, h := range hosts {
		h.kill()
		h.disk = copies[h].Copy()
	}
}

func (w *world) expectEverywhere(id uint64, limit time.Duration) {
	w.t.Helper()
	w.expect(fmt.Sprint("one cluster that has change ", id), limit, func() bool {
		return w.settled() && !slices.ContainsFunc(w.hosts, func(h *host) bool { return h.member != nil && !slices.Contains(h.state, id) })
	})
}

// logHas reports whether a log holds a change.
func (w *world) logHas(log disk.Stored, id uint64) bool {
	reader := &host{w: w}
	disk.Replay(log, reader)
	return slices.Contains(reader.state, id)
}

func (h *host) hasKept(id uint64) bool {
	return slices.ContainsFunc(h.disk.Kept, func(log disk.Stored) bool { return h.w.logHas(log, id) })
}

func (h *host) storedState() []uint64 {
	replayed := &host{w: h.w}
	disk.Replay(h.disk.Stored.Clone(), replayed)
	return replayed.state
}

func (w *world) neverLeads(h *host, d time.Duration) {
	w.t.Helper()
	if w.until(d, func() bool { return h.epoch != 0 }) {
		w.fail("server %d leads", h.server)
	}
}

func TestDiskFromBeforeTheClusterGrewRejoins(t *testing.T) {
	w := quietWorld(t, 1)
	first := w.hosts[0]
	alone := copyDisks(first)
	w.grow(3)
	id := w.change(w.leader(), true)
	putBack(alone, first)
	first.startAmong(first)
	w.neverLeads(first, 5*time.Second)
	w.expectEverywhere(id, 0)
}

func TestLoneOldDiskGivesWayToTheMajorityThatItFinds(t *testing.T) {
	w := quietWorld(t, 1)
	first := w.hosts[0]
	alone := copyDisks(first)
	w.grow(3)
	id := w.change(w.leader(), true)
	putBack(alone, first)
	w.isolate(first, true, true)
	first.startAmong(first)
	w.run(3 * time.Second)
	stray := w.change(first, true)
	clear(w.cut)
	w.expectEverywhere(id, 2*time.Second)
	if w.run(100 * ms); !first.hasKept(stray) {
		w.fail("what it confirmed alone is gone")
	}
}

func TestLoneOldDiskDoesNotShutOutAMajorityThatStartsLater(t *testing.T) {
	w := quietWorld(t, 1)
	first := w.hosts[0]
	alone := copyDisks(first)
	w.grow(3)
	id := w.change(w.leader(), true)
	forEach(w, (*host).kill)
	putBack(alone, first)
	first.startAmong(first)
	w.settle(time.Second)
	w.change(first, true)
	forEach(w, (*host).start)
	w.expectEverywhere(id, 8*time.Second)
}

func TestOldDisksDoNotOutvoteAddedServers(t *testing.T) {
	w := quietWorld(t, 3)
	old := slices.Clone(w.hosts)
	three := copyDisks(old...)
	w.grow(5)
	id := w.change(w.leader(), true)
	putBack(three, old...)
	for _, h := range old {
		h.startAmong(old...)
	}
	w.expectEverywhere(id, 4*time.Second)
}

func TestReplacedMachineDoesNotCountInAFounding(t *testing.T) {
	w := quietWorld(t, 3)
	replaced := w.hosts[1]
	oldMachine := copyDisks(replaced)
	replaced.kill()
	replaced.disk = disk.NewMemory()
	replaced.start()
	w.settle(2 * time.Second)
	w.run(100 * ms)
	// The third server and the new machine are a majority, out of this side's reach.
	w.hosts[2].kill()
	putBack(oldMachine, replaced)
	replaced.start()
	w.run(2 * time.Second)
	if w.until(20*time.Second, func() bool { return w.leader() != nil }) {
		w.fail("the old machine made a second majority")
	}
}

func TestRemovedServerNeverFounds(t *testing.T) {
	w := quietWorld(t, 2)
	stays, removed := w.leader(), w.follower()
	check(w.remove(removed.server))
	w.run(2 * time.Second)
	forEach(w, (*host).kill)
	stays.disk = disk.NewMemory()
	forEach(w, (*host).start)
	if w.until(20*time.Second, func() bool { return w.leader() != nil }) || removed.member.Status().Phase != "removed" {
		w.fail("the removed server has come back")
	}
}

func TestConfirmedChangesOutlastAnAbandonedLine(t *testing.T) {
	for _, clockError := range []time.Duration{0, -time.Hour} {
		w := quietWorld(t, 3)
		monday := copyDisks(w.hosts...)
		for range 2 {
			forEach(w, (*host).kill)
			forEach(w, (*host).start)
			w.settle(time.Second)
		}
		// With clocks that are right, the later founding wins even if both lines have confirmed changes.
		abandoned := w.change(w.leader(), clockError == 0)
		w.run(100 * ms)
		wednesday := copyDisks(w.hosts...)
		putBack(monday, w.hosts...)
		forEach(w, func(h *host) { h.clockError = clockError; h.start() })
		w.settle(time.Second)
		id := w.change(w.leader(), true)
		forEach(w, (*host).kill)
		putBack(wednesday, w.hosts[2])
		forEach(w, (*host).start)
		w.expectEverywhere(id, 2*time.Second)
		if w.run(100 * ms); !w.hosts[2].hasKept(abandoned) {
			w.fail("the abandoned line was not set aside")
		}
	}
}

func TestFoundingWaitsFromWhenTheMajorityGathered(t *testing.T) {
	w := quietWorld(t, 3)
	before := copyDisks(w.hosts...)
	id := w.change(w.leader(), false)
	w.run(100 * ms)
	forEach(w, (*host).kill)
	putBack(before, w.hosts[:2]...)
	for i, wait := range []time.Duration{6 * time.Second, 4 * time.Second, 0} {
		w.hosts[i].start()
		w.run(wait)
	}
	w.expectEverywhere(id, 2*time.Second)
}

// lateBestDisk has two servers running on old disks, and then starts the third, which has one more change.
func lateBestDisk(t *testing.T, confirmed bool) (w *world, id uint64) {
	w = quietWorld(t, 3)
	before := copyDisks(w.hosts...)
	id = w.change(w.leader(), confirmed)
	w.run(100 * ms)
	epoch := w.leader().epoch
	forEach(w, (*host).kill)
	putBack(before, w.hosts[:2]...)
	w.hosts[0].start()
	w.hosts[1].start()
	if w.settle(7 * time.Second); w.leader().epoch <= epoch {
		w.fail("epoch %d follows %d", w.leader().epoch, epoch)
	}
	w.hosts[2].start()
	return w, id
}

func TestRunningGroupGivesWayToConfirmedChanges(t *testing.T) {
	w, id := lateBestDisk(t, true)
	if w.run(100 * ms); !w.hosts[0].member.Status().Withdrawn() {
		w.fail("server 1 goes on serving")
	}
	w.expectEverywhere(id, 3*time.Second)
	if w.hosts[0].member.Status().Withdrawn() {
		w.fail("server 1 does not serve again")
	}
}

func TestUnconfirmedChangeOfALateDiskIsSetAside(t *testing.T) {
	w, id := lateBestDisk(t, false)
	epoch := w.leader().epoch
	if w.run(3 * time.Second); !w.settled() || w.leader().epoch != epoch || !w.hosts[2].hasKept(id) {
		w.fail("the running majority was disturbed, or the change is gone")
	}
}

func TestOrdinaryRestartsSetNothingAside(t *testing.T) {
	w := quietWorld(t, 3)
	for round := range 6 {
		w.change(w.leader(), round%2 == 0)
		forEach(w, (*host).kill)
		for _, h := range w.hosts[round%2:] {
			h.start()
		}
		w.settle(7 * time.Second)
		w.change(w.leader(), false)
		w.hosts[0].start()
		w.settle(2 * time.Second)
	}
	if slices.ContainsFunc(w.hosts, func(h *host) bool { return h.disk.Kept != nil }) {
		w.fail("a log was set aside")
	}
}

func (w *world) expectSuperseded(h *host, identity string) {
	w.t.Helper()
	for range 2 { // It stays so with nobody there to tell it again.
		w.run(8 * time.Second)
		if status := h.member.Status(); status.Phase != "superseded" || status.Cluster != identity || !strings.Contains(status.Conflict, "serves nothing") {
			w.fail("server %d is %+v", h.server, status)
		}
		forEach(w, (*host).kill)
		h.startAmong(h)
	}
}

func TestServerThatFoundedAloneStopsWhenItsClusterCalls(t *testing.T) {
	w, first := grownFromOne(t, 1)
	w.forked = true
	forEach(w, (*host).kill)
	first.startAmong(first)
	w.settle(time.Second)
	forEach(w, (*host).start)
	w.expectSuperseded(first, first.member.Status().Cluster)
}

func TestDisksFromBeforeARestoreStopServing(t *testing.T) {
	w := quietWorld(t, 3)
	w.change(w.leader(), true)
	expectLostDisksToStop(w, w.leader().member.Status().Cluster)
}

func TestUpgradedDisksStopAfterARestoreOfAnEarlierReleasesBackup(t *testing.T) {
	w := quietWorld(t, 3)
	w.change(w.leader(), true)
	forEach(w, func(h *host) { h.kill(); h.disk.Crash(); disk.UpgradeFormat2(&h.disk.Stored) })
	forEach(w, (*host).start)
	w.settle(5 * time.Second)
	// Its own old backup must not make it look like the cluster that took its place.
	check(w.call(time.Second, func(done func(error)) { w.leader().member.Restore(nil, Origin{Clusters: []string{Unnamed}}, done) }))
	w.change(w.leader(), true)
	expectLostDisksToStop(w, Unnamed)
}

func expectLostDisksToStop(w *world, nameInBackup string) {
	lost, identity := copyDisks(w.hosts...), w.leader().member.Status().Cluster
	forEach(w, func(h *host) { h.kill(); h.disk, h.clockError = disk.NewMemory(), -time.Hour })
	forEach(w, (*host).start)
	w.settle(time.Second)
	check(w.call(time.Second, func(done func(error)) { w.leader().member.Restore(nil, Origin{Clusters: []string{nameInBackup}}, done) }))
	w.change(w.leader(), true)
	restored := copyDisks(w.hosts...)
	putBack(lost, w.hosts[:2]...)
	forEach(w, (*host).start)
	w.run(2 * time.Second)
	if w.until(20*time.Second, func() bool { return w.leader() != nil }) || !w.hosts[0].member.Status().Withdrawn() {
		w.fail("the lost disks serve beside one of the new cluster")
	}
	putBack(restored, w.hosts[1])
	w.hosts[1].start()
	w.expectSuperseded(w.hosts[0], identity)
}

// rehearsedDisk is the last of a spare cluster into which a backup of w was restored.
func rehearsedDisk(t *testing.T, w *world, servers int) *disk.Memory {
	spare, identity := settledWorld(t, 2, servers), w.leader().member.Status().Cluster
	check(spare.call(time.Second, func(done func(error)) { spare.leader().member.Restore(nil, Origin{Clusters: []string{identity}}, done) }))
	spare.run(100 * ms)
	return spare.hosts[servers-1].disk.Copy()
}

func TestRehearsedRestoreDoesNotStopTheClusterThatWasSaved(t *testing.T) {
	w := quietWorld(t, 3)
	serves := func(after time.Duration, when string) {
		t.Helper()
		if w.run(after); w.leader() == nil || w.hosts[0].member.Status().Withdrawn() || w.hosts[1].member.Status().Withdrawn() {
			w.fail("the cluster has stopped %s", when)
		}
	}
	spare, disk := w.hosts[2], rehearsedDisk(t, w, 3)
	spare.kill()
	w.run(2 * time.Second)
	spare.disk = disk
	spare.start()
	serves(8*time.Second, "beside the spare")
	forEach(w, (*host).kill)
	forEach(w, (*host).start)
	w.run(8 * time.Second) // Nothing now tells the two from disks that were lost.
	spare.kill()
	serves(8*time.Second, "for good")
}

func TestConfirmedChangesWinHoweverManyLeadersAgoTheOthersStopped(t *testing.T) {
	w := quietWorld(t, 3)
	id := w.change(w.leader(), true)
	old := copyDisks(w.hosts...)
	for range lineage.MaxRuns + 2 {
		forEach(w, (*host).kill)
		forEach(w, (*host).start)
		w.settle(time.Second)
		id = w.change(w.leader(), true)
	}
	forEach(w, (*host).kill)
	putBack(old, w.hosts[:2]...)
	w.hosts[0].start()
	w.hosts[1].start()
	w.settle(7 * time.Second)
	w.hosts[2].start()
	w.expectEverywhere(id, 3*time.Second)
}

func TestStrayDiskStopsALoneServerOnlyWhileItIsHeard(t *testing.T) {
	w, first := grownFromOne(t, 1)
	w.forked = true
	forEach(w, (*host).kill)
	first.startAmong(first)
	w.settle(time.Second)
	w.hosts[1].start()
	if w.run(3 * time.Second); !first.member.Status().Withdrawn() {
		w.fail("it serves beside a disk of a cluster that lists it")
	}
	w.hosts[1].kill()
	if w.run(2 * time.Second); first.member.Status().Withdrawn() {
		w.fail("it does not serve again")
	}
}

func TestSlowDisksDoNotKeepAClusterDown(t *testing.T) {
	for _, c := range []struct {
		slow  []int
		limit time.Duration
	}{{[]int{0}, 9 * time.Second}, {[]int{2}, 5 * time.Second}, {[]int{0, 1, 2}, time.Minute}} {
		w := quietWorld(t, 3)
		forEach(w, (*host).kill)
		for _, i := range c.slow {
			w.hosts[i].fsync = 5500 * ms
		}
		forEach(w, (*host).start)
		w.expect(fmt.Sprint("a leader beside slow disks ", c.slow), c.limit, func() bool { return w.leader() != nil })
	}
}

func TestDisksSlowerThanAStallDoNotFoundForEver(t *testing.T) {
	for _, c := range []struct {
		seconds [3]int
		groups  int // the most that may have a leader
	}{{[3]int{11, 11, 11}, 1}, {[3]int{1, 11, 20}, 3}} {
		w, led := quietWorld(t, 3), map[uint64]bool{}
		forEach(w, (*host).kill)
		forEach(w, func(h *host) { h.fsync = time.Duration(c.seconds[h.server-1]) * time.Second })
		forEach(w, (*host).start)
		w.expect(fmt.Sprint("one leader on disks of ", c.seconds), 5*time.Minute, func() bool {
			for _, h := range w.hosts {
				if h.member.lead != nil {
					led[h.member.seat.group] = true
				}
			}
			return w.settled()
		})
		if len(led) > c.groups {
			t.Errorf("disks of %v took %d groups", c.seconds, len(led))
		}
	}
}

// Server 2 takes a promise at once, and is slow only with a log, as when that is large. Server 3 is late for each founding.
func TestSlowSnapshotsDoNotFoundForEver(t *testing.T) {
	w := quietWorld(t, 3)
	forEach(w, (*host).kill)
	slow, late := w.hosts[1], w.hosts[2]
	late.fsync = 3 * time.Second
	forEach(w, (*host).start)
	w.expect("one leader", 10*time.Minute, func() bool {
		if slow.fsync = 2 * ms; slow.member.hasLeader() {
			slow.fsync = 12 * time.Second
		}
		return w.settled()
	})
}

// TestChaosWithOldDisks grows and shrinks a cluster, and puts any of its disks back to any earlier time.
// Whatever the parts do meanwhile, they must end as one cluster, and no server may erase a confirmed change that the cluster lacks.
func TestChaosWithOldDisks(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runOldDisks(t, seed)
		})
	}
}

// These end with two logs that only a clock would put in order, or nearly so. They once had a founder that was heard to be busy
// before its invitation came, and a wait for a log that was outranked. The logs of the last list other voters.
func TestChaosThatEndsInAChoiceOfLogs(t *testing.T) {
	for _, seed := range []uint64{93000203, 93000235, 94000604, 94000844, 94000139} {
		runOldDisks(t, seed)
	}
}

var logsToChoose = regexp.MustCompile(`whichever of servers \[([\d ]+)\]`)

// chooseALog follows the advice to choose, if a server gives it. The logs must truly conflict, with neither on a majority.
// It returns the chosen one's last change, or zero.
func (c *chaos) chooseALog() uint64 {
	var named []string
	for _, h := range c.hosts {
		if match := logsToChoose.FindStringSubmatch(h.member.Status().Conflict); match != nil {
			named = strings.Fields(match[1])
		}
	}
	if named == nil {
		return 0
	}
	chosen := c.hosts[must(strconv.Atoi(named[c.random.IntN(len(named))]))-1]
	mostHave := func(lister *host, id uint64) bool {
		voters := lister.member.knownMemberList().Voters()
		holders := slices.DeleteFunc(slices.Clone(voters), func(server int) bool { return !slices.Contains(c.hosts[server-1].storedState(), id) })
		return isMajority(len(holders), len(voters))
	}
	wanted := chosen.storedState()
	if !slices.ContainsFunc(named, func(server string) bool {
		rival := c.hosts[must(strconv.Atoi(server))-1]
		decides := func(id uint64) bool { return mostHave(chosen, id) && mostHave(rival, id) }
		for i, id := range rival.storedState() {
			if i < len(wanted) && id != wanted[i] {
				return !decides(id) && !decides(wanted[i])
			}
		}
		return false
	}) {
		c.fail("the servers wait for a choice, though the log of server %d conflicts with none, or a majority decides", chosen.server)
	}
	c.t.Log("ended by a choice")
	check(c.call(15*time.Second, chosen.member.AcceptRollback))
	return wanted[len(wanted)-1]
}

func runOldDisks(t *testing.T, seed uint64) {
	w := newWorld(t, seed, 1+int(seed%3))
	w.forked = true
	w.settle(time.Second)
	c, copies := &chaos{world: w}, map[*host][]*disk.Memory{}
	for range 12 {
		for h, disk := range copyDisks(w.hosts...) {
			if disk.Stored.Snapshot != nil {
				copies[h] = append(copies[h], disk)
			}
		}
		switch h := c.victim(); w.random.IntN(6) {
		case 0, 1:
			c.changeServers(h)
		case 2:
			c.isolate(h, true, true)
			w.after(c.outage(), func() { c.isolate(h, false, false) })
		case 3:
			forEach(w, c.restart)
		default:
			for _, h := range w.hosts {
				if len(copies[h]) > 0 && w.random.IntN(2) == 0 {
					c.restart(h)
					h.disk = copies[h][w.random.IntN(len(copies[h]))].Copy()
				}
			}
		}
		w.run(c.outage())
	}
	held := map[*host]disk.Stored{}
	forEach(w, func(h *host) { held[h] = h.disk.Stored.Clone() })
	confirmed := slices.Clone(w.keptByAll)

	w.quiet = true
	clear(w.cut)
	forEach(w, (*host).start)
	w.run(15 * time.Second)
	for _, h := range w.hosts {
		// Only an operator can bring a removed server back to disks that need its vote.
		if w.leader() == nil && h.disk.Stored.Barred == disk.Removed {
			delete(held, h)
			h.kill()
			h.disk = disk.NewMemory()
			h.start()
		}
	}
	readmitAll := func() {
		for try := 0; try < 10 && !w.until(time.Second, w.settled); try++ {
			for _, h := range w.hosts {
				if h.following == 0 {
					c.readmit(h)
				}
			}
		}
	}
	if readmitAll(); w.leader() == nil {
		if kept := c.chooseALog(); kept != 0 {
			readmitAll() // Only the other log may have listed some.
			w.expectEverywhere(kept, time.Second)
		}
	}
	w.settle(0)
	w.expectEverywhere(w.change(w.leader(), true), time.Second)
	for h, log := range held {
		before := &host{w: w}
		disk.Replay(log, before)
		for _, id := range slices.Backward(before.state) { // A log that has its last confirmed change has them all.
			if slices.Contains(confirmed, id) {
				if !slices.Contains(h.state, id) && !h.hasKept(id) {
					w.fail("server %d has erased change %d", h.server, id)
				}
				break
			}
		}
	}
}
