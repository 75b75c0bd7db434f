package custody

import (
	"maps"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// backUpForLater returns a function that restores the site's inventory as it now is, on a cluster that has one. Assignments are left alone.
func (w *world) backUpForLater() (restore func()) {
	saved, units := w.ledger.Save(), maps.Clone(w.units)
	return func() {
		w.change(func() { w.ledger, w.units = w.ledger.Restored(testtool.MustGet(Load(saved))), maps.Clone(units) })
		w.change(func() { w.ledger = w.ledger.Doubting(w.latest.Site) })
	}
}

// The first process is away throughout, so only the newer backup knows of the one that is cut off.
func TestRestoreAfterARehearsalKnowsTheReadersOfBothBackups(t *testing.T) {
	for name, move := range map[string]func(*world){"edited": func(w *world) { w.units[1] = "b" }, "assigned": func(w *world) { w.owners["a"] = "q" }} {
		for _, newerFirst := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				withSite(t, func(w *world, p, q *process) {
					first, second := w.backUp(), w.backUpForLater()
					w.change(func() { move(w) })
					if w.expect(4*time.Second, 1, "q"); newerFirst {
						first = w.backUp()
					} else {
						second = w.backUpForLater()
					}
					q.cut(true)
					p.end(true)
					first()
					second()
					w.start("r", 3)
					w.change(func() { w.owners["a"], w.owners["b"] = "r", "r" })
					w.stopped("p")
					if w.run(time.Minute); w.readerOf(1) != "q" || len(w.latest.Awaited) == 0 {
						t.Errorf("it is read by %q, with the waits %v", w.readerOf(1), w.latest.Awaited)
					}
					q.cut(false)
					w.expect(5*time.Second, 1, "r")
				})
			})
		}
	}
}

func TestSecondRestoreOfABackupHoldsUpNoReader(t *testing.T) {
	withSite(t, func(w *world, p, _ *process) {
		first, again := w.backUp(), w.backUpForLater()
		p.end(false)
		first()
		w.stopped("p")
		again()
		p = w.start("p", 7)
		w.expect(4*time.Second, 1, "p")
		again()
		w.expect(0, 1, "p")
		p.end(true)
		w.start("p", 7)
		w.expect(4*time.Second, 1, "p")
	})
}

func TestRestoreAfterARehearsalWaitsForNoProcessThatHasSinceLetGo(t *testing.T) {
	withSite(t, func(w *world, p, q *process) {
		rehearse := w.backUp()
		w.change(func() { w.owners["a"] = "q" })
		w.expect(4*time.Second, 1, "q")
		restore := w.backUpForLater()
		p.end(true)
		q.end(true)
		rehearse()
		restore()
		if heirs := w.ledger.of("a").Heirs; len(heirs) > 0 {
			t.Errorf("it waits for %v", heirs)
		}
	})
}

func TestRestoreWaitsForAProcessThatFirstStartedAfterTheBackup(t *testing.T) {
	for name, move := range map[string]func(*world){
		"moved":          func(w *world) { w.units[3] = "b" },
		"moved, spelled": func(w *world) { w.units[3], w.spellings[3] = "b", 1 },
		"assigned":       func(w *world) { w.owners["c"] = "q" },
	} {
		for _, release := range []func(*world, *process){func(_ *world, r *process) { r.cut(false) }, func(w *world, r *process) { r.end(false); w.stopped("r") }} {
			t.Run(name, func(t *testing.T) {
				withSite(t, func(w *world, _, _ *process) {
					w.change(func() { w.owners["c"], w.units[3] = "r", "c" })
					restore, r := w.backUp(), w.start("r", 3)
					w.expect(3*time.Second, 3, "r")
					r.cut(true)
					restore()
					w.change(func() { move(w) })
					w.expect(time.Minute, 3, "r", Wait{w.units[3], "r", "c"})
					release(w, r)
					w.expect(5*time.Second, 3, "q")
				})
			})
		}
	}
}

func TestNewOwnerDoesNotPassForTheProcessOfAnUnassignedStationAfterARestore(t *testing.T) {
	withSite(t, func(w *world, _, _ *process) {
		w.change(func() { w.units[3] = "c" })
		w.backUp()()
		w.change(func() { w.owners["c"] = "q" })
		w.expect(time.Minute, 3, "", Wait{"c", "c", "c"})
		w.stopped("c")
		w.expect(3*time.Second, 3, "q")
	})
}

func TestStationThatNobodyHadReadIsReadAtOnceAfterARestore(t *testing.T) {
	for _, starts := range []string{"before", "again", "after", "after an edit"} {
		t.Run(starts, func(t *testing.T) {
			withSite(t, func(w *world, _, _ *process) {
				w.change(func() { w.owners["c"], w.units[3] = "r", "c" })
				restore := w.backUp()
				if starts == "before" || starts == "again" {
					w.start("r", 3)
					w.expect(3*time.Second, 3, "r")
				}
				if starts == "again" {
					w.processes["r"].end(false)
				}
				restore()
				if w.expect(3*time.Second, 1, "p"); starts == "after an edit" {
					w.change(func() { w.units[4], w.spellings[3] = "c", 1 })
				}
				if starts != "before" {
					w.start("r", 3)
				}
				w.expect(3*time.Second, 3, "r")
			})
		})
	}
}

func TestRestoreAfterARehearsalWaitsForNoStationThatNeverStarted(t *testing.T) {
	withSite(t, func(w *world, _, q *process) {
		w.change(func() { w.owners["c"], w.units[3] = "r", "c" })
		rehearse := w.backUp()
		w.change(func() { w.units[3] = "b" })
		w.expect(3*time.Second, 3, "q")
		restore := w.backUpForLater()
		q.end(true)
		rehearse()
		restore()
		w.start("q", q.Place)
		w.expect(4*time.Second, 3, "q")
	})
}

func TestKnownBugSecondAssignmentAfterARestoreEndsTheWaitForAnUnnamedProcess(t *testing.T) {
	withSite(t, func(w *world, p, _ *process) {
		w.change(func() { w.units[3] = "c" })
		w.backUp()()
		w.change(func() { w.owners["c"] = "q" })
		w.expect(10*time.Second, 3, "", Wait{"c", "c", "c"})
		w.change(func() { w.owners["c"] = "p" })
		if w.run(10 * time.Second); !p.reads(3) {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
}
