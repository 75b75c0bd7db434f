package cluster

import (
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
)

// logsOfOtherVoters stops a cluster in which servers 1 and 3 have each removed the other, and made a change. Server 2 has the later log, that of 3.
func logsOfOtherVoters(t *testing.T, earlierClock time.Duration) (w *world, changes map[*host]uint64) {
	w, changes = quietWorld(t, 3), map[*host]uint64{}
	first, shared, last := w.hosts[0], w.hosts[1], w.hosts[2]
	old := copyDisks(shared)
	w.startOnly(earlierClock, first, shared)
	check(w.remove(last.server))
	changes[first] = w.change(w.leader(), true)
	putBack(old, shared)
	w.startOnly(0, shared, last)
	check(w.remove(first.server))
	changes[last] = w.change(w.leader(), true)
	w.run(time.Second)
	w.startOnly(0)
	return w, changes
}

// logsWithAnAddedVoter is like that, but only the earlier log has changed its voters. It has added server 4, whose disk is lost. Nothing is confirmed.
func logsWithAnAddedVoter(t *testing.T, earlierClock time.Duration) (w *world, changes map[*host]uint64) {
	w, changes = quietWorld(t, 3), map[*host]uint64{}
	first, shared, last := w.hosts[0], w.hosts[1], w.hosts[2]
	old := copyDisks(shared)
	w.startOnly(earlierClock, first, shared)
	w.grow(4)
	changes[first] = w.change(w.leader(), false)
	putBack(old, shared)
	w.startOnly(0, shared, last)
	changes[last] = w.change(w.leader(), false)
	w.startOnly(0)
	w.hosts[3].disk = disk.NewMemory()
	return w, changes
}

func (w *world) expectKeptOnly(changes map[*host]uint64, kept *host) {
	w.t.Helper()
	w.expect("a leader", 15*time.Second, func() bool { return w.leader() != nil })
	w.run(3 * time.Second)
	for h, id := range changes {
		if slices.Contains(w.leader().state, id) != (h == kept) || !w.logHas(h.disk.Stored.Clone(), id) && !h.hasKept(id) {
			w.fail("the log of server %d should stay, and the other be saved, but the state is %v", kept.server, w.leader().state)
		}
	}
}

func TestLogsOfOtherVotersAwaitAnOperator(t *testing.T) {
	for _, diverge := range []func(*testing.T, time.Duration) (*world, map[*host]uint64){logsOfOtherVoters, logsWithAnAddedVoter} {
		for _, clockError := range []time.Duration{time.Hour, 0} {
			for _, asked := range []int{0, 2} {
				w, changes := diverge(t, clockError)
				w.hosts[1].disk = disk.NewMemory()
				w.startOnly(0, w.hosts...)
				if w.leader() != nil || !strings.Contains(w.hosts[asked].member.Status().Conflict, "on whichever of servers [1 3]") {
					w.fail("a clock that erred by %v has chosen, or the server does not say what to do", clockError)
				}
				check(w.call(15*time.Second, w.hosts[asked].member.AcceptRollback))
				w.expectKeptOnly(changes, w.hosts[asked])
			}
		}
	}
}

// Servers 1, 4 and 5 are a majority of one log's voters, and servers 2 and 3 of the other's. So both can run until they meet.
func TestRunningLogsOfOtherVotersAwaitAnOperator(t *testing.T) {
	for _, clockError := range []time.Duration{time.Hour, 0} {
		for _, asked := range []int{0, 2} {
			w, changes := quietWorld(t, 3), map[*host]uint64{}
			old := copyDisks(w.hosts[1])
			w.startOnly(clockError, w.hosts[:2]...)
			w.grow(5)
			putBack(old, w.hosts[1])
			for _, pair := range [][2]int{{1, 2}, {1, 3}, {4, 2}, {4, 3}, {5, 2}, {5, 3}} {
				w.cut[pair], w.cut[[2]int{pair[1], pair[0]}] = true, true
			}
			for _, h := range w.hosts[1:3] {
				h.clockError = 0
				h.start()
			}
			w.run(12 * time.Second)
			for _, h := range []*host{w.hosts[0], w.hosts[2]} {
				changes[h] = w.change(w.hosts[h.following-1], false)
			}
			w.run(time.Second)
			clear(w.cut)
			if w.run(15 * time.Second); w.leader() != nil || !strings.Contains(w.hosts[asked].member.Status().Conflict, "on whichever of servers [1 2 3 4 5]") {
				w.fail("a clock that erred by %v has chosen, or the server does not say what to do", clockError)
			}
			check(w.call(15*time.Second, w.hosts[asked].member.AcceptRollback))
			w.expectKeptOnly(changes, w.hosts[asked])
		}
	}
}
