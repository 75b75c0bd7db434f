package custody

import (
	"cmp"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// withUnit has p read two registers of one unit, which are 1 and 101, at station a. The process q has station b, in another place.
func withUnit(t *testing.T, serial bool, test func(w *world, p *process)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.serial = serial
		w.change(func() {
			w.units, w.owners = map[int]string{1: "a", 101: "a", 2: "b"}, map[string]string{"a": "p", "b": "q", "c": "p"}
		})
		p := w.start("p", 1)
		w.start("q", 2)
		w.expect(2*time.Second, 101, "p")
		test(w, p)
	})
}

func TestPartOfASerialUnitIsNotReadElsewhereUntilTheRestFollows(t *testing.T) {
	for wait, split := range map[Wait]func(*world){
		{"b", "p", "a"}: func(w *world) { w.change(func() { w.units[101] = "b" }) },
		{"c", "p", "a"}: func(w *world) {
			w.change(func() { w.units[101] = "c" })
			w.change(func() {
				for i := range w.ledger {
					w.ledger[i].Units = nil // As if it had always been there.
				}
			})
			w.expect(3*time.Second, 101, "p")
			w.change(func() { w.owners["c"] = "q" })
		},
		{"d", "p", "a"}: func(w *world) {
			w.change(func() { w.units[101] = "" })
			w.change(func() { w.units[101], w.owners["d"] = "d", "q" })
		},
	} {
		for _, follow := range []func(*world){func(w *world) { w.units[1] = "b" }, func(w *world) { w.owners["a"] = "q" }} {
			withUnit(t, true, func(w *world, p *process) {
				split(w)
				w.expect(time.Minute, 101, "", wait)
				p.end(true)
				w.run(time.Second)
				w.stopped("p")
				w.expect(5*time.Second, 101, "", wait)
				w.start("p", 1)
				w.expect(3*time.Second, 1, "p", wait)
				w.change(func() { follow(w) })
				w.expect(4*time.Second, 1, "q")
				w.expect(0, 101, "q")
			})
		}
	}
}

func TestPartOfAUnitIsReadWhereRepliesAreKeptApart(t *testing.T) {
	withUnit(t, false, func(w *world, _ *process) {
		w.change(func() { w.units[101] = "b" })
		w.expect(3*time.Second, 101, "q")
	})
	withUnit(t, true, func(w *world, _ *process) {
		delete(w.processes, "p") // The world does not know that those in one place take turns.
		w.start("r", 1)
		w.change(func() { w.units[101], w.owners["d"] = "d", "r" })
		w.expect(3*time.Second, 101, "r")
	})
	withUnit(t, true, func(w *world, _ *process) {
		w.change(func() { w.units[101], w.spellings[101] = "b", 1 }) // It has been wired to another serial server.
		w.expect(3*time.Second, 101, "q")
	})
}

func TestUnitThatOneProcessReadsAtTwoStationsOutlastsItsMachine(t *testing.T) {
	withUnit(t, true, func(w *world, p *process) {
		for _, stations := range [][2]string{{"a", "c"}, {"c", "a"}} {
			w.change(func() { w.units[1], w.units[101], w.units[201] = stations[0], stations[1], "c" })
			w.expect(3*time.Second, 101, "p")
		}
		p.end(false)
		w.run(5 * time.Second)
		w.stopped("p")
		w.start("p", 3)
		w.expect(3*time.Second, 101, "p")
		w.change(func() { w.owners["a"], w.owners["c"] = "q", "q" })
		w.expect(4*time.Second, 101, "q")
		w.expect(0, 1, "q")
	})
}

// expectOneMaster allows a part to be unread, if a wait is named.
func (w *world) expectOneMaster(after time.Duration, name string) {
	w.Helper()
	w.run(after)
	if one, other := w.readerOf(1), w.readerOf(101); cmp.Or(one, other) != name || cmp.Or(other, one) != name {
		w.Errorf("the unit's parts are read by %q and %q, want only %q", one, other, name)
	}
	if (w.readerOf(1) == "" || w.readerOf(101) == "") && len(w.latest.Awaited) == 0 {
		w.Error("no wait is named")
	}
}

func TestSplitUnitHasOneMasterWhereverItsPartsGo(t *testing.T) {
	type edit func(*world)
	split := func(w *world) { w.units[101] = "b" }
	for name, c := range map[string]struct {
		edits  []edit
		master string
	}{
		"to two others":         {[]edit{func(w *world) { w.units[1], w.units[101] = "d", "b" }}, "q"},
		"to two others in turn": {[]edit{split, func(w *world) { w.units[1] = "d" }}, "q"},
		"from beside its twin":  {[]edit{func(w *world) { w.units[101] = "c" }, func(w *world) { w.units[1] = "b" }}, "p"},
		"to a new address":      {[]edit{split, func(w *world) { w.spellings[1], w.spellings[101] = 1, 1 }}, "p"},
		"out and back":          {[]edit{split, func(w *world) { w.units[1] = "" }, func(w *world) { w.units[1] = "a" }}, "q"},
	} {
		t.Run(name, func(t *testing.T) {
			withUnit(t, true, func(w *world, _ *process) {
				w.change(func() { w.owners["d"] = "r" })
				w.start("r", 3)
				for _, edit := range c.edits {
					w.change(func() { edit(w) })
					w.run(4 * time.Second)
				}
				w.expectOneMaster(time.Minute, c.master)
				w.change(func() { w.units[1], w.units[101] = "d", "d" })
				w.expect(4*time.Second, 1, "r")
				w.expect(0, 101, "r")
				if i := slices.IndexFunc(w.ledger, func(t Tenure) bool { return len(t.Units) > 0 || len(t.Devices) == 0 }); i >= 0 {
					t.Errorf("the ledger still has %+v", w.ledger[i])
				}
			})
		})
	}
}

func TestSplitOutlastsAClaimOfOnlySomeDevices(t *testing.T) {
	withUnit(t, true, func(w *world, p *process) {
		w.change(func() { w.units[3], w.units[101] = "a", "b" })
		w.run(3 * time.Second)
		p.enrol(map[place]bool{{unit: 3, station: "a"}: true}) // As while it starts.
		w.run(3 * time.Second)
		p.learn()
		w.expectOneMaster(3*time.Second, "p")
	})
}

func TestSplitOutlastsARestoreAndTheStationThatItLeft(t *testing.T) {
	withUnit(t, true, func(w *world, _ *process) {
		w.change(func() { w.units[1], w.units[101], w.owners["d"] = "d", "b", "r" })
		w.run(4 * time.Second)
		w.change(func() { w.ledger = testtool.MustGet(Load(w.ledger.Save())) })
		w.start("r", 3)
		w.expectOneMaster(time.Minute, "q")
	})
}

// Certificates name these stations, so nothing is assigned.
func TestStationsThatHaveSwappedRegistersDoNotWaitForEachOther(t *testing.T) {
	withUnit(t, true, func(w *world, p *process) {
		for _, stations := range [][2]string{{"a", "c"}, {"c", "a"}} {
			w.change(func() { w.units[1], w.units[101], w.units[201] = stations[0], stations[1], "c" })
			w.run(3 * time.Second)
		}
		p.end(true)
		w.run(5 * time.Second)
		r := w.latest.Registry
		r.Trial, r.Owner = true, func(string) string { return "" }
		v, next := w.index.View(r), Claimant{Process: "next", Place: 9}
		waits := func(station string) bool {
			held := v.Ledger.of(station)
			return v.sharerOf(&held, held.Devices[0], next) != ""
		}
		if waits("a") && waits("c") {
			t.Error("a new process can take neither first")
		}
	})
}

func TestSerialUnitHasOneMasterWhateverEditsPartIt(t *testing.T) {
	stations, names, parts := []string{"a", "b", "c", "d"}, []string{"p", "q", "r"}, []int{1, 101, 201}
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			w.serial = true
			w.change(func() {
				w.units, w.owners = map[int]string{1: "a", 101: "a", 201: "a"}, map[string]string{"a": "p", "b": "q", "c": "p", "d": "r"}
			})
			for i, name := range names {
				w.start(name, uint64(1+i))
			}
			for range 10 {
				w.run(4 * time.Second)
				masters := map[string]bool{}
				for _, part := range parts {
					masters[w.readerOf(part)] = true
				}
				if delete(masters, ""); len(masters) != 1 {
					t.Fatalf("seed %d: %v of %v is read by %v", seed, w.units, w.owners, masters)
				}
				switch i := w.random.IntN(len(names)); w.random.IntN(4) {
				case 0:
					w.change(func() { w.owners[stations[w.random.IntN(len(stations))]] = names[i] })
				case 1:
					w.processes[names[i]].end(w.random.IntN(2) == 0)
					w.start(names[i], uint64(1+i))
				default:
					w.change(func() {
						for range 1 + i {
							w.units[parts[w.random.IntN(len(parts))]] = stations[w.random.IntN(len(stations))]
						}
					})
				}
			}
		})
	}
}

func TestStationThatHasLeftItsTwinWaitsForTheRestOfTheUnit(t *testing.T) {
	withUnit(t, true, func(w *world, p *process) {
		w.change(func() { w.units[101] = "c" })
		w.run(3 * time.Second)
		w.change(func() { w.owners["a"] = "q" })
		w.run(3 * time.Second)
		p.cut(true)
		w.change(func() { w.units[101] = "a" })
		w.expect(time.Minute, 101, "p", Wait{"a", "p", "c"})
		p.cut(false)
		w.expect(4*time.Second, 101, "q")
	})
}
