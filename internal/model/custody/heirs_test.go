package custody

import (
	"maps"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// backUp returns a function that restores the site as it now is, on empty disks.
func (w *world) backUp() (restore func()) {
	saved, units, owners := w.ledger.Save(), maps.Clone(w.units), maps.Clone(w.owners)
	return func() {
		var linked []*process
		for _, p := range w.processes {
			if p.running && !p.isCut {
				linked = append(linked, p)
				p.cut(true)
			}
		}
		w.run(5 * time.Second)
		w.change(func() { w.ledger, w.units, w.owners = testtool.MustGet(Load(saved)), units, owners })
		w.run(time.Second)
		for _, p := range linked {
			p.cut(false)
		}
	}
}

func TestRestoreWaitsForAProcessThatWasGivenDevicesSinceTheBackup(t *testing.T) {
	for wait, move := range map[Wait]func(*world){
		{"a", "q", "a"}: func(w *world) { w.owners["a"] = "q" },
		{"a", "q", "b"}: func(w *world) { w.units[1] = "b" },
	} {
		for _, restarts := range []bool{false, true} {
			for _, release := range []func(*world, *process){nil, func(_ *world, q *process) { q.cut(false) }, func(w *world, q *process) { q.end(false); w.stopped("q") }} {
				withSite(t, func(w *world, p, q *process) {
					w.change(func() { w.units[3] = "a" })
					w.expect(2*time.Second, 3, "p")
					restore := w.backUp()
					w.change(func() { move(w) })
					w.expect(3*time.Second, 1, "q")
					if q.cut(release != nil); restarts {
						p.end(false)
						w.start("p", 1)
					}
					if restore(); release != nil {
						if w.expect(time.Minute, 1, "q", wait); wait.From == "b" {
							w.expect(0, 3, "p", wait)
						}
						release(w, q)
					}
					w.expect(4*time.Second, 1, "p")
				})
			}
		}
	}
}

func TestRestoreWaitsForNoHeirThatHasGivenItsDevicesBack(t *testing.T) {
	withSite(t, func(w *world, _, q *process) {
		for _, owner := range []string{"q", "p"} {
			w.change(func() { w.owners["a"] = owner })
			w.expect(3*time.Second, 1, owner)
		}
		q.end(false)
		w.backUp()()
		w.expect(3*time.Second, 1, "p")
	})
}

func TestKnownBugRestoreDoesNotWaitForAnHeirThatItsForerunnerNeverHeardOf(t *testing.T) {
	withSite(t, func(w *world, p, q *process) {
		restore := w.backUp()
		p.end(true)
		w.run(5 * time.Second)
		w.change(func() { w.units[1] = "b" })
		w.expect(3*time.Second, 1, "q")
		p = w.start("p", 1)
		w.run(time.Second)
		q.cut(true)
		delete(w.processes, "q") // The world would object to two readers.
		restore()
		if w.run(time.Minute); !p.reads(1) || !q.reads(1) {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
}

func TestProcessLearnsWhoHasItsStationAlthoughItWasStoppedOrThatHasMovedOn(t *testing.T) {
	withSite(t, func(w *world, p, _ *process) {
		restore, r := w.backUp(), w.start("r", 1)
		p.end(true)
		w.run(5 * time.Second)
		for _, owner := range []string{"q", "r"} {
			w.change(func() { w.owners["a"] = owner })
			w.expect(3*time.Second, 1, owner)
		}
		w.start("p", 1)
		w.run(time.Second)
		r.cut(true)
		restore()
		w.expect(time.Minute, 1, "r", Wait{"a", "r", "a"})
		r.cut(false)
		w.expect(4*time.Second, 1, "p")
	})
}

// The new site has the same bytes as one whose first station was a slip.
func TestKnownBugSiteThatIsRebuiltWithNoBackupForgetsAProcessThatIsAway(t *testing.T) {
	withSite(t, func(w *world, p, q *process) {
		p.cut(true)
		delete(w.processes, "p") // The world would object to two readers.
		w.run(5 * time.Second)
		w.change(func() { w.ledger = nil })
		w.change(func() { w.units[1] = "b" })
		if w.run(3 * time.Second); !p.reads(1) || !q.reads(1) {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
}
