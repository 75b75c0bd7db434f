package cluster

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"slices"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
)

// ranApart runs the test in a process of its own, and reports false in that one. A limit on files would break this one's log of the tests.
func ranApart(t *testing.T) bool {
	const apart = "BRACKET_TEST_APART"
	if os.Getenv(apart) != "" {
		return false
	}
	child := exec.CommandContext(t.Context(), must(os.Executable()), "-test.run=^"+t.Name()+"$")
	child.Env = append(os.Environ(), apart+"=1")
	if output, err := child.CombinedOutput(); err != nil {
		t.Errorf("%v: %s", err, output)
	}
	return true
}

// fillDisks lets this process write no file past 1 MiB.
func fillDisks(t *testing.T) (makeRoom func()) {
	var old syscall.Rlimit
	check(syscall.Getrlimit(syscall.RLIMIT_FSIZE, &old))
	check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: 1 << 20, Max: old.Max}))
	makeRoom = func() { check(syscall.Setrlimit(syscall.RLIMIT_FSIZE, &old)) }
	t.Cleanup(makeRoom)
	return makeRoom
}

func TestServersStartOnFullDisks(t *testing.T) {
	if ranApart(t) {
		return
	}
	s := threeServers(t)
	before := bytes.Repeat([]byte("long"), 1<<19)
	check(s.settle().Propose(t.Context(), before, true))
	restart := func() *process {
		for server := range s.dirs {
			s.processes[server].stop()
		}
		for server := range s.dirs {
			s.start(server)
		}
		return s.settle()
	}
	makeRoom := fillDisks(t)
	leader := restart()
	s.expectEverywhere(before)
	s.await("every fault to be known", func() bool {
		return !slices.ContainsFunc(leader.Status().Members, func(m MemberStatus) bool { return m.DiskFault == "" })
	})
	var kept struct{ promised, reached uint64 }
	must(fmt.Sscanf(must(fs.Glob(os.DirFS(leader.options.Dir), "promised-*"))[0], "promised-%d-%d", &kept.promised, &kept.reached))
	if ballot := leader.Status().Ballot; kept.promised != ballot || kept.reached == 0 {
		t.Errorf("ballot %d runs, and the disk has noted %+v", ballot, kept)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 300*ms)
	defer cancel()
	if leader.Propose(ctx, []byte("lost"), false) == nil {
		t.Error("a change is committed on no disk")
	}
	restart()
	makeRoom()
	s.store([]byte("after"))
	restart()
	s.expectEverywhere(append(before, "after"...))
}

// TestChaosWithFullDisks is TestChaos, with disks that fill up and get room again.
func TestChaosWithFullDisks(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			runFullDisks(t, seed)
		})
	}
}

func runFullDisks(t *testing.T, seed uint64) {
	w := newWorld(t, seed, []int{3, 1, 3, 5, 2}[seed%5])
	w.settle(time.Second)
	c := &chaos{world: w, backups: map[int]*disk.Memory{}}
	for range 20 {
		// Only a disk that has every change can do without its writes, so there must be times with none.
		w.quiet = w.random.IntN(4) > 0
		w.run(w.upTo(time.Second))
		forEach(w, func(h *host) { h.disk.SetFull(w.random.IntN(2) == 0) })
		if w.random.IntN(3) == 0 {
			forEach(w, c.restart)
		}
		c.injectFault()
		w.run(c.outage())
	}
	w.quiet = false
	forEach(w, func(h *host) { h.disk.SetFull(false) })
	w.run(12 * time.Second)
	c.heal()
}

// TestChaosWithFullDisksInAChangeOfServers fills disks at each step of an addition, a move or a removal, and then restarts servers.
func TestChaosWithFullDisksInAChangeOfServers(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+10**seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			if err := runChangeOnFullDisks(t, seed); err != nil {
				t.Error(err)
			}
		})
	}
}

// The note of its full disk names no group, and the leader no longer knows that the server sat in this one.
func TestKnownBugRemovedServerWhoseDiskWasFullCausesAnElection(t *testing.T) {
	if runChangeOnFullDisks(t, 42000712) == nil {
		t.Error("the leader stays, so update docs/known-issues.md")
	}
}

// runChangeOnFullDisks returns the outcome of the first change after the faults.
func runChangeOnFullDisks(t *testing.T, seed uint64) error {
	w := newWorld(t, seed, []int{2, 3, 2, 1, 2, 4, 5}[seed%7])
	w.quiet = true
	w.settle(time.Second)
	w.change(w.leader(), true)
	leader, changed, address, made := w.leader(), w.follower(), "", false
	done := func(err error) { made = err == nil }
	switch w.random.IntN(4) {
	case 0:
		changed = w.addHost()
		w.after(w.upTo(20*ms), changed.start)
		fallthrough
	case 1:
		address = "elsewhere"
		leader.do(func() { leader.member.AddServer(changed.server, address, done) })
	default:
		leader.do(func() { leader.member.RemoveServer(changed.server, done) })
	}
	forEach(w, func(h *host) {
		if w.random.IntN(2) == 0 {
			w.after(w.upTo([]time.Duration{10 * ms, 30 * ms}[w.random.IntN(2)]), func() { h.disk.SetFull(true) })
		}
	})
	w.run(30 * ms)
	for range 2 {
		w.run(w.upTo([]time.Duration{20 * ms, 3 * time.Second}[w.random.IntN(2)]))
		forEach(w, func(h *host) {
			if w.random.IntN(4) > 0 {
				h.kill()
				w.after(w.upTo(100*ms), h.start)
			}
		})
	}
	w.run(w.upTo(3 * time.Second))
	forEach(w, func(h *host) { h.disk.SetFull(false) })
	w.expect("a leader that all its servers follow", 30*time.Second, func() bool {
		leader = w.leader()
		return leader != nil && !slices.ContainsFunc(leader.member.seat.memberList.Servers(), func(n int) bool { return w.hosts[n-1].following != leader.server })
	})
	err := w.call(time.Second, func(done func(error)) { leader.propose(16, true, done) })
	leader.checkNothingLost()
	if p, listed := leader.member.seat.memberList[changed.server]; made && (listed != (address != "") || p.Address != address) {
		w.fail("a change of server %d that succeeded has been undone", changed.server)
	}
	return err
}

func TestDiskThatRejoinedWhileFullStillCountsInAFounding(t *testing.T) {
	w := quietWorld(t, 3)
	w.change(w.leader(), true)
	full := w.follower()
	full.kill()
	full.disk.SetFull(true)
	full.start()
	w.settle(2 * time.Second)
	w.run(100 * ms)
	w.hosts[full.server%3].kill()
	full.kill()
	full.disk.SetFull(false)
	full.start()
	w.settle(8 * time.Second)
}

// missChange fills a server's disk, and commits a change without it.
func missChange(w *world, full *host) {
	w.change(w.leader(), true)
	full.disk.SetFull(true)
	w.change(w.leader(), false)
	w.run(100 * ms)
}

func TestFollowerThatTheLeaderNoLongerFeedsIsNotReady(t *testing.T) {
	w := quietWorld(t, 3)
	full := w.hosts[w.follower().server%3]
	missChange(w, full)
	if w.run(5 * time.Second); !full.member.Ready() {
		w.fail("it is not ready, though it has applied everything")
	}
	first := w.leader()
	first.paused = true
	w.run(2 * time.Second)
	first.resume()
	if w.settle(time.Second); w.leader() == first || w.leader() == full {
		w.fail("server %d leads", w.leader().server)
	}
	for range 2 { // The first still comes with the new leader's probes.
		w.change(w.leader(), false)
		w.run(2 * time.Second)
	}
	if full.member.Ready() && !slices.Equal(full.state, w.leader().state) {
		w.fail("it is ready with %v of %v", full.state, w.leader().state)
	}
	full.disk.SetFull(false)
	w.expect("a ready server", time.Second, func() bool { return full.member.Ready() && slices.Equal(full.state, w.leader().state) })
}

func TestOneFullDiskHoldsUpNoRejoinOfASoundServer(t *testing.T) {
	for _, c := range []struct{ servers, restarted, full, fullToo int }{ // counted from the leader
		{3, 1, 2, 2}, {3, 0, 1, 1}, {3, 0, 2, 2}, {3, 1, 0, 0}, {5, 1, 2, 3}, {5, 0, 1, 4},
	} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			w := quietWorld(t, c.servers)
			from := func(steps int) *host { return w.hosts[(w.leader().server-1+steps)%c.servers] }
			restarted, full, fullToo := from(c.restarted), from(c.full), from(c.fullToo)
			w.change(w.leader(), true)
			full.disk.SetFull(true)
			fullToo.disk.SetFull(true)
			w.change(w.leader(), false)
			w.run(100 * ms)
			restarted.kill()
			restarted.start()
			w.expect("a rejoin", 30*time.Second, func() bool { return restarted.member.Ready() && w.leader() != nil })
			w.change(w.leader(), false)
			full.disk.SetFull(false)
			fullToo.disk.SetFull(false)
			w.settle(2 * time.Second)
			w.leader().checkNothingLost()
		})
	}
}

func TestLeaderStaysWhileNoMajorityOfDisksCouldFound(t *testing.T) {
	w := quietWorld(t, 3)
	leader, emptied := w.leader(), w.follower()
	missChange(w, w.hosts[emptied.server%3])
	emptied.kill()
	emptied.disk = disk.NewMemory()
	emptied.start()
	if w.run(time.Minute); w.leader() != leader {
		w.fail("the leader has gone")
	}
}

func TestWaitingForNothingHoldsUpNoRejoinOnFullDisks(t *testing.T) {
	w := quietWorld(t, 3)
	w.change(w.leader(), true)
	forEach(w, func(h *host) { h.disk.SetFull(true) })
	check(w.call(time.Second, func(done func(error)) { w.leader().member.Propose(nil, true, done) }))
	restarted := w.follower()
	restarted.kill()
	restarted.start()
	w.settle(2 * time.Second)
}

func TestEpochsRiseAcrossFoundingsOnFullDisksThoughTheClocksGoBack(t *testing.T) {
	w := quietWorld(t, 3)
	w.run(time.Second)
	for _, clockError := range []time.Duration{time.Hour, 0, 0} {
		before := w.leader().epoch
		forEach(w, func(h *host) { h.kill(); h.disk.SetFull(true); h.clockError = clockError })
		forEach(w, (*host).start)
		if w.settle(2 * time.Second); w.leader().epoch <= before {
			w.fail("epoch %d follows %d", w.leader().epoch, before)
		}
	}
}
