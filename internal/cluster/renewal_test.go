package cluster

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
)

// rejoin restarts the server, and returns the generation that it is admitted to.
func (h *host) rejoin() uint64 {
	h.kill()
	h.start()
	h.w.expect("a seat", time.Second, func() bool { return h.member.Applied().Self != Start{} })
	return h.member.Applied().Renewal.Epoch
}

func TestServerJoinsOnlyAGenerationAboveItsDisks(t *testing.T) {
	for _, full := range []bool{false, true} {
		t.Run(fmt.Sprint("full=", full), func(t *testing.T) {
			w := quietWorld(t, 3)
			w.run(time.Second)
			current, old := w.hosts[2], []*disk.Memory{w.hosts[0].disk.Copy(), w.hosts[1].disk.Copy()}
			current.disk.SetFull(full)
			forEach(w, func(h *host) { h.kill(); h.clockError = time.Hour })
			forEach(w, (*host).start)
			w.settle(2 * time.Second)
			w.run(time.Second)
			before := current.member.Applied().Renewal.Epoch
			if again := current.rejoin(); again != before {
				w.fail("a plain restart changed the generation from %d to %d", before, again)
			}

			w.forked = true
			forEach(w, func(h *host) { h.kill(); h.clockError = 0 })
			for i, h := range w.hosts[:2] {
				h.disk = old[i]
				h.start()
			}
			w.expect("a leader", 8*time.Second, func() bool { return w.leader() != nil })
			if joined := current.rejoin(); joined <= before {
				w.fail("generation %d follows %d", joined, before)
			}
		})
	}
}

// While the clocks are a little behind the disks, two foundings on the same disks at the same time of day arrive at the same number.
func TestLateWitnessOfTheSameEpochInAnotherGroupRenews(t *testing.T) {
	w := quietWorld(t, 1)
	w.run(time.Second)
	h, old := w.hosts[0], w.hosts[0].disk.Copy()
	w.forked, h.clockError = true, -time.Minute
	putBack := func() {
		h.kill()
		h.disk = old.Copy()
		h.start()
		w.run(2 * time.Second)
	}
	putBack()
	first := h.member.Witness()
	h.clockError -= 2 * time.Second
	putBack()
	h.member.HearWitness(h.member.Witness())
	if w.run(time.Second); h.member.Witness().Epoch != first.Epoch {
		w.fail("its own witness left it with generation %d, not %d", h.member.Witness().Epoch, first.Epoch)
	}
	h.member.HearWitness(first)
	w.expect("a renewal", time.Second, func() bool { return h.member.Witness().Epoch > first.Epoch })
}

func TestFullDiskWithAHigherPromiseRenewsOnlyOnce(t *testing.T) {
	w := quietWorld(t, 3)
	w.run(time.Second)
	full, old := w.hosts[2], copyDisks(w.hosts[:2]...)
	full.disk.SetFull(true)
	forEach(w, func(h *host) { h.kill(); h.clockError = time.Hour; h.start() })
	w.run(3 * time.Second)
	forEach(w, func(h *host) { h.kill(); h.clockError = 0 })
	putBack(old, w.hosts[:2]...)
	w.hosts[0].start()
	w.hosts[1].start()
	w.settle(8 * time.Second)
	first := full.rejoin()
	if w.run(time.Second); full.rejoin() != first {
		w.fail("a plain restart changed the generation")
	}
}
