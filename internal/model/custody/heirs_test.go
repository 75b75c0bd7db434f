package custody

import (
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// backUp returns a function that restores the site as it now is, on empty disks.
func (w *world) backUp() (restore func()) {
	saved, site := w.ledger.Save(), w.latest.Site
	return w.wayBack(func() { w.ledger, w.rolledBack = testtool.MustGet(Load(saved)).Doubting(site), 0 })
}

// copyDisks returns a function that rolls the site back to how it now is.
func (w *world) copyDisks() (rollBack func()) {
	copied := w.ledger
	return w.wayBack(func() { w.ledger, w.rolledBack = copied, w.era })
}

func (w *world) wayBack(putBack func()) func() {
	units, spellings, owners, site := maps.Clone(w.units), maps.Clone(w.spellings), maps.Clone(w.owners), w.latest.Registry
	return func() {
		var linked []*process
		for _, name := range slices.Sorted(maps.Keys(w.processes)) {
			if p := w.processes[name]; p.running && !p.isCut {
				linked = append(linked, p)
				p.cut(true)
			}
		}
		w.run(5 * time.Second)
		w.era++
		putBack()
		site.Revision, w.units, w.spellings, w.owners = w.latest.Revision+1, maps.Clone(units), maps.Clone(spellings), maps.Clone(owners)
		w.publish(site)
		w.run(time.Second)
		for _, p := range linked {
			p.cut(false)
		}
	}
}

var waysBack = map[string]func(*world) func(){"restore": (*world).backUp, "rollback": (*world).copyDisks}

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

func TestMetersThatWaitForAnHeirGoOnWaitingWhereverAnEditTakesThem(t *testing.T) {
	for name, edit := range map[string]func(*world){
		"moved":           func(w *world) { w.units[1], w.units[101] = "c", "c" },
		"spelled":         func(w *world) { w.spellings[1] = 1 },
		"moved, spelled":  func(w *world) { w.units[1], w.units[101], w.spellings[1] = "c", "c", 1 },
		"moved, renamed":  func(w *world) { w.units[1], w.units[101], w.suffixes[1] = "c", "c", "new" },
		"a part is moved": func(w *world) { w.units[101] = "c" },
	} {
		for _, release := range []func(*world, *process){func(_ *world, q *process) { q.cut(false) }, func(w *world, q *process) { q.end(false); w.stopped("q") }} {
			t.Run(name, func(t *testing.T) {
				withSite(t, func(w *world, _, q *process) {
					w.change(func() { w.owners["c"], w.units[101] = "r", "a" })
					w.start("r", 3)
					restore := w.backUp()
					w.change(func() { w.units[1], w.units[101] = "b", "b" })
					w.expect(3*time.Second, 1, "q")
					q.cut(true)
					restore()
					w.run(5 * time.Second)
					w.change(func() { edit(w) })
					if w.run(30 * time.Second); w.latest.WaitsFor(w.units[1]) == "" {
						t.Error("no wait is named")
					}
					release(w, q)
					if w.run(5 * time.Second); w.readerOf(1) != w.owners[w.units[1]] {
						t.Errorf("it is read by %q, with the waits %v", w.readerOf(1), w.latest.Awaited)
					}
				})
			})
		}
	}
}

// Nothing that the site or a linked process remembers names that meter's reader.
func TestKnownBugRestoreForgetsTheReaderOfAMeterThatWasAddedSince(t *testing.T) {
	withSite(t, func(w *world, p, q *process) {
		restore := w.backUp()
		w.change(func() { w.units[3] = "a" })
		w.expect(3*time.Second, 3, "p")
		p.cut(true)
		restore()
		w.change(func() { w.units[3] = "b" })
		delete(w.processes, "p") // Or the world would report the second master.
		if w.run(4 * time.Second); !p.reads(3) || !q.reads(3) {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
}

// The disks name that meter and its process. But its station has no tenure, so nothing marks it as rolled back.
func TestKnownBugRollbackForgetsAProcessThatFirstStartedSince(t *testing.T) {
	withSite(t, func(w *world, _, q *process) {
		w.change(func() { w.owners["c"], w.units[3] = "r", "c" })
		rollBack := w.copyDisks()
		r := w.start("r", 3)
		w.expect(3*time.Second, 3, "r")
		r.cut(true)
		rollBack()
		w.change(func() { w.units[3] = "b" })
		delete(w.processes, "r") // Or the world would report the second master.
		if w.run(4 * time.Second); !r.reads(3) || !q.reads(3) {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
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

func TestProcessLearnsWhereItsDevicesWentWheneverItIsLinked(t *testing.T) {
	type edit func(*world)
	toB, toC := func(w *world) { w.units[1] = "b" }, func(w *world) { w.units[1], w.owners["c"] = "c", "r" }
	respell := func(w *world) { w.spellings[1]++ }
	for name, c := range map[string]struct {
		edits []edit
		heir  Wait
	}{
		"edited":              {[]edit{toB}, Wait{"a", "q", "b"}},
		"edited twice":        {[]edit{toB, toC}, Wait{"a", "r", "c"}},
		"edited and assigned": {[]edit{toB, func(w *world) { w.owners["b"] = "r" }}, Wait{"a", "r", "b"}},
		"retired and added":   {[]edit{func(w *world) { w.units[1] = "" }, respell, toB}, Wait{"a", "q", "b"}},
		"spelled and edited":  {[]edit{respell, toB}, Wait{"a", "q", "b"}},
		"spelled, assigned":   {[]edit{respell, func(w *world) { w.owners["a"] = "q" }}, Wait{"a", "q", "a"}},
		"assigned":            {[]edit{func(w *world) { w.owners["a"] = "q" }}, Wait{"a", "q", "a"}},
	} {
		for way, save := range waysBack {
			for _, hasRead := range []bool{true, false} {
				t.Run(fmt.Sprint(name, ", ", way, ", read ", hasRead), func(t *testing.T) {
					withSite(t, func(w *world, p, _ *process) {
						w.start("r", 1)
						p.end(true)
						if w.run(5 * time.Second); !hasRead {
							w.change(func() { w.ledger = w.ledger[1:] })
						}
						goBack := save(w)
						for _, edit := range c.edits {
							w.change(func() { edit(w) })
							w.run(3 * time.Second)
						}
						w.start("p", 1)
						w.run(time.Second)
						w.processes[c.heir.Process].cut(true)
						goBack()
						if w.run(time.Minute); w.readerOf(1) != c.heir.Process || !slices.Contains(w.latest.Awaited, c.heir) {
							t.Errorf("it is read by %q with %v", w.readerOf(1), w.latest.Awaited)
						}
						w.processes[c.heir.Process].cut(false)
						w.expect(5*time.Second, 1, "p")
					})
				})
			}
		}
	}
}

func TestProcessThatHasStartedSinceTheLedgerWasSavedIsWaitedFor(t *testing.T) {
	for way, save := range waysBack {
		t.Run(way, func(t *testing.T) {
			withSite(t, func(w *world, p, _ *process) {
				p.end(true)
				w.run(5 * time.Second)
				goBack := save(w)
				p = w.start("p", 1)
				w.expect(3*time.Second, 1, "p")
				p.cut(true)
				goBack()
				w.change(func() { w.units[1] = "b" })
				w.expect(time.Minute, 1, "p", Wait{"b", "p", "a"})
				p.cut(false)
				w.expect(4*time.Second, 1, "q")
			})
		})
	}
}

func TestMeterThatComesBackLeavesNothingInTheLedger(t *testing.T) {
	withSite(t, func(w *world, _, q *process) {
		for _, station := range []string{"b", "a"} {
			w.change(func() { w.units[1] = station })
			w.expect(3*time.Second, 1, w.owners[station])
		}
		if gone := w.ledger.of("a").Departed; len(gone) > 0 {
			t.Errorf("it has %v", gone)
		}
		q.end(false)
		w.processes["p"].end(false)
		w.copyDisks()()
		w.start("p", 1)
		w.expect(3*time.Second, 1, "p")
	})
}

// The servers, and the process that returns, have the same bytes as if nothing had moved.
func TestKnownBugRestoreForgetsAMoveFromAProcessThatHasBeenAwayEverSince(t *testing.T) {
	withSite(t, func(w *world, p, _ *process) {
		restore := w.backUp()
		p.end(true)
		w.run(5 * time.Second)
		heir := w.start("r", 1)
		w.change(func() { w.owners["a"] = "r" })
		w.expect(3*time.Second, 1, "r")
		heir.cut(true)
		delete(w.processes, "r") // The world would object to two readers.
		restore()
		p = w.start("p", 1)
		if w.run(time.Minute); !p.reads(1) || !heir.reads(1) {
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

// Meters move among three processes, which stop, crash and are cut off. The site goes back to any earlier state, once each process has been heard.
func TestNoUnitHasTwoReadersWhateverTheSiteGoesBackTo(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	names, stations := []string{"p", "q", "r"}, []string{"a", "b", "c", "d"}
	all := []uint64{23, 113, 217, 1374, 2011} // These once failed.
	for seed := range *seeds / 2 {
		all = append(all, *firstSeed+seed)
	}
	for _, seed := range all {
		synctest.Test(t, func(t *testing.T) {
			w, random := newWorld(t, seed), rand.New(rand.NewPCG(seed, 4))
			oneOf := func(of []string) string { return of[random.IntN(len(of))] }
			gather := func() {
				for i, name := range names {
					if p := w.processes[name]; p == nil || p.cut(false) && !p.running {
						w.start(name, uint64(1+i))
					}
				}
				w.run(8 * time.Second)
			}
			w.change(func() {
				for i, station := range stations {
					w.units[1+i], w.owners[station] = station, oneOf(names)
				}
			})
			gather()
			var saved []func()
			for range 12 {
				switch p, unit := w.processes[oneOf(names)], 1+random.IntN(4); random.IntN(6) {
				case 0:
					w.change(func() { w.owners[oneOf(stations)] = oneOf(names) })
				case 1, 2:
					w.change(func() {
						w.units[unit], w.spellings[unit] = oneOf(append(stations, "")), w.spellings[unit]+random.IntN(2)
					})
				case 3:
					p.end(random.IntN(4) > 0)
				case 4:
					gather()
				}
				w.run(2 * time.Second)
				saved = append(saved, waysBack[oneOf([]string{"restore", "rollback"})](w))
			}
			gather()
			w.processes[oneOf(names)].cut(true)
			saved[random.IntN(len(saved))]()
			w.run(10 * time.Second)
			for range 2 { // The operator goes on editing.
				w.change(func() {
					// One that the backup lacks is a known issue, since it looks like a new meter.
					if unit, to, anew := 1+random.IntN(4), oneOf(stations), random.IntN(2); w.units[unit] != "" {
						w.units[unit], w.spellings[unit] = to, w.spellings[unit]+anew
					}
				})
				w.run(3 * time.Second)
			}
			gather()
			for unit, station := range w.units {
				if w.readerOf(unit) != w.owners[station] || t.Failed() {
					t.Fatalf("seed %d: unit %d of %q is read by %q: %+v", seed, unit, station, w.readerOf(unit), w.ledger)
				}
			}
		})
	}
}
