package cluster

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
)

func steadyDelay(trip time.Duration) func(*world) {
	return func(w *world) { w.held = func(_, _ *host) time.Duration { return trip / 2 } }
}

// bursts holds up all traffic of whoever leads, from the moment that it does, with lulls of up to 2 s.
func bursts(longest time.Duration) func(*world) {
	return func(w *world) {
		until, next := map[*host]clock.Time{}, map[*host]clock.Time{}
		w.held = func(from, to *host) time.Duration {
			if from.epoch != 0 && w.now >= next[from] {
				until[from] = w.now.Add(longest/10 + w.upTo(longest*9/10))
				next[from] = until[from].Add(w.upTo(2 * time.Second))
			}
			return max(until[from], until[to], w.now).Sub(w.now)
		}
	}
}

var slowNetworks = map[string]func(*world){
	"300 ms round trips":  steadyDelay(300 * ms),
	"1 s round trips":     steadyDelay(time.Second),
	"bursts up to 500 ms": bursts(500 * ms),
	"bursts up to 2 s":    bursts(2 * time.Second),
}

// forSlowNetworks runs a scene on settled clusters of 3 and 5, and logs the spread of the figure that it returns.
func forSlowNetworks[T int | time.Duration](t *testing.T, scene func(w *world, slowDown func(*world)) T) {
	for name, slowDown := range slowNetworks {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var figures []T
			for seed := range *seeds / 5 {
				w := settledWorld(t, seed, 3+2*int(seed%2))
				w.quiet = true
				figures = append(figures, scene(w, slowDown))
			}
			slices.Sort(figures)
			t.Logf("median %v, worst %v", figures[len(figures)/2], figures[len(figures)-1])
		})
	}
}

func (w *world) expectProposal(limit time.Duration) time.Duration {
	w.t.Helper()
	w.quiet = false
	defer func() { w.quiet = true }()
	kept := len(w.kept)
	return w.expect("a proposal made", limit, func() bool { return len(w.kept) > kept })
}

func TestLeaderLastsOnASlowNetwork(t *testing.T) {
	forSlowNetworks(t, func(w *world, slowDown func(*world)) int {
		slowDown(w)
		w.run(20 * time.Second)
		early := len(w.leaders)
		w.run(40 * time.Second)
		elections := len(w.leaders) - 1
		if elections > 5 || len(w.leaders) > early {
			w.fail("%d elections, %d of them after 20 s", elections, len(w.leaders)-early)
		}
		w.expectProposal(5 * time.Second)
		return elections
	})
}

func TestLeaderIsReplacedOnASlowNetwork(t *testing.T) {
	forSlowNetworks(t, func(w *world, slowDown func(*world)) time.Duration {
		slowDown(w)
		w.run(20 * time.Second)
		w.settle(5 * time.Second)
		old := w.leader()
		generation := old.member.seat.generation
		old.kill()
		took := w.expect("a new leader", 12*time.Second, func() bool { return w.leader() != nil })
		old.start()
		w.settle(30 * time.Second)
		if w.leader().member.seat.generation != generation {
			w.fail("a generation was founded where an election would have done")
		}
		return took
	})
}

func TestFoundingOnASlowNetwork(t *testing.T) {
	forSlowNetworks(t, func(w *world, slowDown func(*world)) time.Duration {
		slowDown(w)
		forEach(w, (*host).kill)
		forEach(w, (*host).start)
		return w.expectProposal(30 * time.Second)
	})
}

func TestHandOverOnASlowNetwork(t *testing.T) {
	w := settledWorld(t, 1, 3)
	steadyDelay(time.Second)(w)
	w.run(20 * time.Second)
	w.settle(0)
	old, heir := w.leader(), w.follower()
	old.member.HandOver(heir.server)
	w.expect("the heir in the lead", 4*time.Second, func() bool { return w.leader() == heir })
}

// expectQuickReplacement loses the leader for a while, and demands a successor as soon as on a new cluster.
func (w *world) expectQuickReplacement(pause bool, outage time.Duration) {
	w.t.Helper()
	old := w.leader()
	old.paused = pause
	w.isolate(old, !pause, !pause)
	w.expect("a new leader", 200*ms, func() bool { return w.leader() != nil && w.leader() != old })
	w.run(outage)
	w.isolate(old, false, false)
	old.resume()
	w.settle(time.Second)
}

func TestQuickFailoverReturnsWithAQuickNetwork(t *testing.T) {
	for spell, calm := range map[time.Duration]time.Duration{time.Second: 9 * time.Second, time.Minute: 33 * time.Second} {
		w := settledWorld(t, 1, 3)
		w.quiet = true
		bursts(2 * time.Second)(w)
		w.run(spell)
		steadyDelay(0)(w)
		w.run(calm)
		w.expectQuickReplacement(true, 0)
	}
}

func TestLostLeadersDoNotSlowTheNextFailover(t *testing.T) {
	for seed := range uint64(10) {
		w := settledWorld(t, seed, 3+2*int(seed%2))
		for range 8 {
			w.expectQuickReplacement(w.random.IntN(2) == 0, w.upTo(4*time.Second))
			w.run(w.upTo(time.Second))
		}
	}
}

func TestSlowMinorityDoesNotSlowFailover(t *testing.T) {
	w := settledWorld(t, 1, 5)
	far := w.follower()
	w.held = func(from, to *host) time.Duration {
		if from == far || to == far {
			return time.Second
		}
		return 0
	}
	w.run(5 * time.Second)
	old := w.leader()
	old.kill()
	w.expect("a new leader", 200*ms, func() bool { return w.leader() != nil })
}

// With one server down, or too old to send pings back, a single paused server can hold up the majority's echo.
func TestPausedMajorityDoesNotSlowFailover(t *testing.T) {
	w := settledWorld(t, 1, 3)
	forEach(w, func(h *host) { h.paused = h != w.leader() })
	w.run(2 * time.Second)
	forEach(w, (*host).resume)
	w.run(time.Second)
	w.settle(time.Second)
	w.expectLeastTimeout()
}

func (w *world) expectLeastTimeout() {
	w.t.Helper()
	forEach(w, func(h *host) {
		if timeout := h.member.Status().Timeout; timeout != leastTimeout {
			w.fail("server %d would wait %v for its leader", h.server, timeout)
		}
	})
}

// partition parts two servers from the rest, one or both ways, as TCP shows it. Messages wait for the heal,
// and each link resumes in its own time. A link that is cut for 3 s is dialled again, and keeps only the last of them.
func (w *world) partition(a, b *host, in, out bool, length time.Duration) {
	healAt, resume := w.now.Add(length), map[[2]*host]clock.Time{}
	w.held = func(from, to *host) time.Duration {
		leaves, enters := from == a || from == b, to == a || to == b
		if leaves == enters || leaves && !out || enters && !in {
			return 0
		}
		link := [2]*host{from, to}
		if resume[link] == 0 {
			resume[link] = healAt.Add(w.upTo(500 * ms))
		}
		return max(0, resume[link].Sub(w.now))
	}
	if length > 3*time.Second {
		for _, h := range []*host{a, b} {
			w.isolate(h, in, out)
			w.after(length-500*ms, func() { w.isolate(h, false, false) })
		}
	}
}

func TestHealedPartitionsDoNotSlowTheNextFailover(t *testing.T) {
	for seed := range *seeds / 2 {
		w := settledWorld(t, seed, 5)
		w.quiet = true
		for range 4 {
			old, way, length := w.leader(), w.random.IntN(3), 200*ms+w.upTo(4*time.Second)
			w.partition(old, w.follower(), way != 0, way != 1, length)
			w.run(length + time.Second)
			w.settle(0)
			w.expectLeastTimeout()
			w.run(3 * time.Second)
		}
	}
}
