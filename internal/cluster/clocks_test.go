package cluster

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
)

// startOnly stops every server, and starts these with wall clocks that are wrong by so much.
func (w *world) startOnly(clockError time.Duration, hosts ...*host) {
	forEach(w, func(h *host) { h.kill(); h.clockError = clockError })
	for _, h := range hosts {
		h.start()
	}
	w.run(12 * time.Second)
}

// rivalLogs runs servers 1 and 3, whose logs each have a change of their own. That of 3 is the later, and server 2 has it too.
func rivalLogs(t *testing.T, earlierClock time.Duration) (w *world, later uint64) {
	w = quietWorld(t, 3)
	old := copyDisks(w.hosts[1])
	w.startOnly(earlierClock, w.hosts[:2]...)
	w.change(w.leader(), false)
	putBack(old, w.hosts[1])
	w.startOnly(0, w.hosts[1:]...)
	later = w.change(w.leader(), false)
	w.startOnly(0, w.hosts[0], w.hosts[2])
	return w, later
}

func TestRivalLogsWaitForTheDiskThatDecides(t *testing.T) {
	for _, clockError := range []time.Duration{time.Hour, 0} {
		w, later := rivalLogs(t, clockError)
		told := w.hosts[0].member.Status().Conflict + w.hosts[2].member.Status().Conflict
		w.hosts[1].start()
		w.expectEverywhere(later, 3*time.Second)
		if strings.Count(told, "bracket rollback") != 2 {
			w.fail("meanwhile the servers said %q", told)
		}
	}
}

func TestRivalLogsWithOneBallotWaitToo(t *testing.T) {
	w := quietWorld(t, 3)
	w.startOnly(time.Hour, w.hosts...)
	old := copyDisks(w.hosts[1])
	w.startOnly(0, w.hosts[:2]...)
	w.change(w.leader(), false)
	w.change(w.leader(), false)
	putBack(old, w.hosts[1])
	w.startOnly(0, w.hosts[1:]...)
	later := w.change(w.leader(), false)
	w.startOnly(0, w.hosts[0], w.hosts[2])
	w.hosts[1].start()
	w.expectEverywhere(later, 3*time.Second)
}

func TestRollbackKeepsTheLogOfTheServerThatIsAsked(t *testing.T) {
	for _, clockError := range []time.Duration{time.Hour, 0} {
		for _, asked := range []int{0, 2} {
			w, later := rivalLogs(t, clockError)
			check(w.call(15*time.Second, w.hosts[asked].member.AcceptRollback))
			w.settle(3 * time.Second)
			if w.run(time.Second); slices.Contains(w.leader().state, later) != (asked == 2) || w.hosts[2].hasKept(later) != (asked == 0) {
				w.fail("server %d was asked, with a clock that erred by %v, and the state is %v", asked+1, clockError, w.leader().state)
			}
		}
	}
}

func TestLogsThatNoMajorityHoldsAwaitAnOperator(t *testing.T) {
	w, later := rivalLogs(t, time.Hour)
	empty := w.hosts[1]
	empty.disk = disk.NewMemory()
	empty.start()
	for range 2 {
		if w.run(15 * time.Second); w.leader() != nil || !strings.Contains(empty.member.Status().Conflict, "on whichever of servers [1 3]") {
			w.fail("a clock has chosen, or the server does not say what to do")
		}
		empty.member.AcceptRollback(nil) // It has neither log, so that chooses nothing.
	}
	check(w.call(15*time.Second, w.hosts[2].member.AcceptRollback))
	w.expectEverywhere(later, 3*time.Second)
}

// servesBesideARestore restarts a cluster after its backup was made, and shows it the witness of the cluster that took that backup.
func servesBesideARestore(t *testing.T, clockError time.Duration) bool {
	w := quietWorld(t, 3)
	m := w.leader().member
	restored := lineage.Witness{Cluster: "new", Supersedes: m.stored.Identity(), Epoch: m.unixMs() + 5000, SavedBy: m.Witness().Group}
	w.startOnly(0)
	w.startOnly(clockError, w.hosts...)
	forEach(w, func(h *host) { h.member.HearWitness(restored) })
	w.run(2 * time.Second)
	return w.leader() != nil
}

func TestNoClockTakesARebuildForARehearsal(t *testing.T) {
	for _, clockError := range []time.Duration{0, -12 * time.Second, -time.Hour, time.Hour} {
		if servesBesideARestore(t, clockError) {
			t.Errorf("lost disks serve with clocks that are wrong by %v", clockError)
		}
	}
}

func TestFirstGroupIgnoresARehearsalOfAnEarlierReleasesBackup(t *testing.T) {
	for _, lost := range []bool{false, true} {
		w := newWorld(t, 1, 3)
		w.quiet = true
		if w.settle(10 * time.Second); lost { // No change tells of the first group.
			w.startOnly(-time.Hour, w.hosts...)
		}
		w.change(w.leader(), true)
		spare := lineage.Witness{Cluster: "spare", Supersedes: w.leader().member.stored.Identity(), Epoch: w.leader().epoch + 1}
		restarted := w.follower()
		restarted.kill()
		restarted.disk = disk.NewMemory()
		restarted.start()
		forEach(w, func(h *host) { h.member.HearWitness(spare) })
		if w.run(3 * time.Second); !lost {
			w.settle(0)
		} else if w.leader() != nil {
			t.Error("lost disks serve")
		}
	}
}

// The site's group is older than a restore that was not declared a rehearsal, but no change shows it to be the first.
// The backup names an earlier group, or none.
func TestKnownBugStationFromAnUndeclaredRehearsalStopsARestartedSite(t *testing.T) {
	for form, c := range map[string]struct{ restarted, named bool }{
		"a restart": {true, true}, "an earlier release's backup": {true, false}, "that of a cluster with no change": {false, false},
	} {
		w, savedBy := quietWorld(t, 3), uint64(0)
		saved := w.leader().member.Witness()
		if c.restarted {
			w.startOnly(0, w.hosts...)
		}
		if c.named {
			savedBy = saved.Group
		}
		spare := lineage.Witness{Cluster: "spare", Supersedes: saved.Cluster, Epoch: w.leader().member.unixMs(), SavedBy: savedBy}
		forEach(w, func(h *host) { h.member.HearWitness(spare) })
		if w.run(2 * time.Second); w.leader() != nil {
			t.Fatalf("the site goes on after %s, so update docs/known-issues.md", form)
		}
		check(w.call(15*time.Second, w.hosts[0].member.AcceptRollback))
		w.settle(10 * time.Second)
	}
}

func TestKnownBugEpochFallsOnceNoDiskRecallsAFastClock(t *testing.T) {
	for _, emptied := range []bool{true, false} {
		rises := func(clockError time.Duration) bool {
			w := quietWorld(t, 3)
			old := copyDisks(w.hosts...)
			w.startOnly(clockError, w.hosts...)
			before := w.leader().epoch
			if putBack(old, w.hosts...); emptied {
				forEach(w, func(h *host) { h.disk = disk.NewMemory() })
			}
			w.startOnly(0, w.hosts...)
			return w.leader().epoch > before
		}
		if !rises(0) {
			t.Error("the epoch falls although the clocks were right")
		}
		if rises(time.Hour) {
			t.Error("the epoch rises, so update docs/known-issues.md")
		}
	}
}

// oldDisksAhead puts back disks that a fast clock had left ahead. It also returns the last epoch before that.
func oldDisksAhead(t *testing.T, ahead time.Duration, form int) (w *world, before uint64) {
	t.Helper()
	w = quietWorld(t, 3)
	if w.startOnly(ahead, w.hosts...); form&1 != 0 {
		w.startOnly(0, w.hosts...)
	}
	old := copyDisks(w.hosts...)
	if w.startOnly(0, w.hosts...); form&2 != 0 {
		w.startOnly(0, w.hosts...)
	}
	before = w.leader().epoch
	w.startOnly(0)
	putBack(old, w.hosts...)
	w.startOnly(0, w.hosts...)
	return w, before
}

func TestClockThatWasOnceFarBehindLeavesNoLead(t *testing.T) {
	for _, days := range []int{2, 365} {
		w := quietWorld(t, 3)
		w.startOnly(-time.Duration(days)*24*time.Hour, w.hosts...)
		w.startOnly(0, w.hosts...)
		if lead := time.Duration(w.leader().epoch-w.leader().member.unixMs()) * ms; lead > time.Second {
			t.Errorf("a clock that was %d days behind left a lead of %v", days, lead)
		}
	}
}

func TestKnownBugEpochRepeatsOnOldDisksThatAreDaysAheadOfTheClock(t *testing.T) {
	if w, before := oldDisksAhead(t, 72*time.Hour, 0); w.leader().epoch > before {
		t.Error("the epoch rises, so update docs/known-issues.md")
	}
}

func TestEpochRisesOnOldDisksThatAreAheadOfTheClock(t *testing.T) {
	const day = 24 * time.Hour
	for ahead, added := range map[time.Duration]time.Duration{
		2 * time.Minute: 0, 5 * time.Minute: 0, 10 * time.Minute: 0, time.Hour: 10 * time.Minute, day: 10 * time.Minute,
	} {
		for form := range 4 {
			w, before := oldDisksAhead(t, ahead, form)
			if w.leader().epoch <= before {
				t.Errorf("%v ahead, form %d: the epoch went from %d to %d", ahead, form, before, w.leader().epoch)
			}
			if lead := time.Duration(w.leader().epoch-w.leader().member.unixMs()) * ms; lead > ahead+added {
				t.Errorf("%v ahead, form %d: the lead grew to %v", ahead, form, lead)
			}
		}
	}
}

func TestEpochRisesOnOldDisksThatReturnAtOnce(t *testing.T) {
	w := quietWorld(t, 3)
	w.startOnly(5*time.Minute, w.hosts...)
	old := copyDisks(w.hosts...)
	w.startOnly(0, w.hosts...)
	before := w.leader().epoch
	putBack(old, w.hosts...)
	if w.startOnly(0, w.hosts...); w.leader().epoch <= before {
		t.Errorf("the epoch went from %d to %d", before, w.leader().epoch)
	}
}

// The epochs that the forgotten group used outnumber those that the slow clock has passed since.
func TestKnownBugEpochRepeatsOnOldDisksThatComeBackQuickly(t *testing.T) {
	w := quietWorld(t, 3)
	w.startOnly(5*time.Minute, w.hosts...)
	w.startOnly(0, w.hosts...)
	old := copyDisks(w.hosts...)
	w.startOnly(0, w.hosts[:2]...)
	before := w.leader().epoch
	putBack(old, w.hosts...)
	if w.startOnly(0, w.hosts[:2]...); w.leader().epoch > before {
		t.Error("the epoch rises, so update docs/known-issues.md")
	}
}
