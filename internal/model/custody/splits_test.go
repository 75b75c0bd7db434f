package custody

import (
	"cmp"
	"fmt"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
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
	withUnit(t, true, func(w *world, _ *process) {
		delete(w.processes, "p") // The world does not know that those in one place take turns.
		w.start("r", 1)
		w.change(func() { w.units[101], w.owners["d"] = "d", "r" })
		w.expect(3*time.Second, 101, "r")
	})
	withUnit(t, true, func(w *world, _ *process) {
		w.addresses = map[int]string{1: "gateway-0:4002"} // It has been wired to another line.
		w.change(func() { w.units[101], w.spellings[101] = "b", 1 })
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
				if i := slices.IndexFunc(w.ledger, func(t Tenure) bool { return len(t.Units) > 0 || len(t.Devices)+len(t.Departed) == 0 }); i >= 0 {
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

func TestUnitThatMovesWholeAndIsSplitBeforeItIsReadHasOneMaster(t *testing.T) {
	withUnit(t, true, func(w *world, _ *process) {
		w.change(func() { w.units[1], w.units[101], w.owners["d"] = "d", "d", "r" })
		w.run(4 * time.Second)
		w.change(func() { w.units[101] = "b" })
		w.start("r", 3)
		w.expectOneMaster(time.Minute, "q")
	})
}

// They may be meters of two substations, which have one private address.
func TestSensorsThatNobodyHasReadTogetherAreNoUnit(t *testing.T) {
	withUnit(t, true, func(w *world, _ *process) {
		w.change(func() { w.units[3], w.units[103] = "slip", "slip" })
		w.change(func() { w.units[3], w.units[103] = "a", "b" })
		w.expect(4*time.Second, 3, "p")
		w.expect(0, 103, "q")
	})
}

func TestPartOfAUnitBehindAGatewayWaitsForTheRest(t *testing.T) {
	withUnit(t, false, func(w *world, _ *process) {
		w.change(func() { w.units[101] = "b" })
		w.expect(time.Minute, 101, "", Wait{"b", "p", "a"})
		w.change(func() { w.units[1] = "b" })
		w.expect(4*time.Second, 101, "q")
	})
}

func TestPartOfAUnitWaitsUnderANewID(t *testing.T) {
	rename := func(w *world) { w.units[101], w.suffixes[101] = "b", "new" }
	for name, c := range map[string]struct {
		edits  []func(*world)
		master string
	}{
		"at once":       {[]func(*world){rename}, "p"},
		"retired first": {[]func(*world){func(w *world) { w.units[101] = "" }, rename}, "p"},
		"both parts":    {[]func(*world){func(w *world) { rename(w); w.units[1], w.suffixes[1] = "c", "new" }}, "q"},
	} {
		t.Run(name, func(t *testing.T) {
			withUnit(t, true, func(w *world, _ *process) {
				for _, edit := range c.edits {
					w.change(func() { edit(w) })
					w.run(3 * time.Second)
				}
				w.expectOneMaster(time.Minute, c.master)
			})
		})
	}
}

// siteOf has each station's registers at one address. A negative one has the id that the station a gives it.
func siteOf(registers map[string][]int) *inventory.Site {
	var sensors []inventory.Sensor
	for station, all := range registers {
		for _, n := range all {
			id := fmt.Sprint(station, n)
			if n < 0 {
				id, n = fmt.Sprint("a", -n), -n
			}
			sensors = append(sensors, inventory.Sensor{
				ID: id, Station: station, Quantity: "load", Limits: interval.Interval{Hi: 1}, Period: time.Second, Cost: 1, Source: new(world).sourceOf(n, 0),
			})
		}
	}
	return inventory.SiteOf(testtool.MustGet(inventory.New(sensors, nil)))
}

func TestSubstationsWithOnePrivateAddressAreNotTakenForOneUnit(t *testing.T) {
	for name, sites := range map[string][]map[string][]int{
		"one repeats the other": {{"a": {1, 101}}, {"a": {1}, "b": {1, 101}}},
		"its unit is new":       {{"a": {1, 101, 2}}, {"a": {1, 2}, "b": {101, 2}}},
		"two could succeed":     {{"a": {1, 101}}, {"a": {1}, "b": {101}, "c": {101}}},
		"a third has closed":    {{"a": {1, 101}, "b": {201}, "c": {301}}, {"b": {201}, "c": {301}}, {"b": {1, 201}, "c": {101, 301}}},
		"one was there already": {{"a": {1, 101}, "b": {201}}, {"a": {1}, "b": {201}}, {"a": {1}, "b": {101, 201}}},
		"a slip is undone":      {{"a": {1, 101}, "b": {1}}, {"a": {1}, "b": {1, -101}}, {"a": {1, 101}, "b": {1}}},
		"the level is raised":   {{"a": {1}, "b": {101}}},
	} {
		owner, site := func(string) string { return "p" }, siteOf(sites[0])
		ledger := Presumed(site, owner)
		for _, registers := range sites[1:] {
			next := siteOf(registers)
			ledger, site = ledger.Changed(site, next, owner, owner), next
		}
		if splits := new(Index).View(Registry{Site: site, Owner: owner, Ledger: ledger}).splits; len(splits) > 0 {
			t.Errorf("%s: it gave %v", name, splits)
		}
	}
}

func TestNewIDsFreeNoPartOfAUnitButANewAddressDoes(t *testing.T) {
	for _, renamed := range [][]int{{1}, {101}, {1, 101}} {
		withUnit(t, true, func(w *world, _ *process) {
			w.change(func() { w.units[101] = "b" })
			w.run(3 * time.Second)
			w.change(func() {
				for _, unit := range renamed {
					w.suffixes[unit] = "new"
				}
			})
			w.expectOneMaster(time.Minute, "p")
			w.change(func() { w.spellings[101]++ })
			w.expectOneMaster(time.Minute, "p")
			w.addresses = map[int]string{2: "gateway-0:4002"}
			w.change(func() { w.spellings[101]++ })
			w.expect(3*time.Second, 101, "q")
		})
	}
}

func TestSiteThatGoesBackToTheMiddleOfAMoveHasOneMaster(t *testing.T) {
	for way, save := range waysBack {
		for _, heirRestarts := range []bool{false, true} {
			t.Run(way, func(t *testing.T) {
				withUnit(t, true, func(w *world, _ *process) {
					w.change(func() { w.units[101] = "b" })
					w.run(3 * time.Second)
					goBack := save(w)
					w.change(func() { w.units[1] = "b" })
					if w.expect(4*time.Second, 1, "q"); heirRestarts {
						w.processes["q"].end(true)
					}
					if goBack(); heirRestarts {
						w.start("q", 2)
					}
					w.expectOneMaster(time.Minute, map[bool]string{false: "q", true: "p"}[heirRestarts])
				})
			})
		}
	}
}

// withTwoStations has p read a unit at a and at c, as it has from the start.
func withTwoStations(t *testing.T, test func(w *world, p *process)) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		w.change(func() { w.units, w.owners = map[int]string{1: "a", 101: "c"}, map[string]string{"a": "p", "c": "p"} })
		p := w.start("p", 1)
		w.expect(3*time.Second, 101, "p")
		test(w, p)
	})
}

func TestSecondStartThatTakesOneStationOfAUnitWaits(t *testing.T) {
	for taken, kept := range map[int]int{1: 101, 101: 1} {
		withTwoStations(t, func(w *world, first *process) {
			second := w.start("p", 2)
			first.leavesOut, second.leavesOut = w.units[taken], w.units[kept]
			clear(w.queues)
			second.connect()
			first.learn()
			w.expect(time.Minute, taken, "", Wait{w.units[taken], "p", w.units[kept]})
			first.end(true)
			w.expect(3*time.Second, taken, "p", Wait{w.units[kept], "p", w.units[taken]})
		})
	}
}

func TestStandbyTakesAllTheStationsOfAUnitFromADeadHolder(t *testing.T) {
	withTwoStations(t, func(w *world, first *process) {
		first.holder.Share("a")
		first.holder.Share("c")
		w.run(2 * time.Second)
		first.end(false)
		w.start("p", 2)
		w.expect(sharedWait+4*time.Second, 1, "p")
		w.expect(0, 101, "p")
	})
}

func TestPartThatIsAssignedBackWaitsForTheRest(t *testing.T) {
	for waiting, leading := range map[string]string{"a": "c", "c": "a"} {
		withTwoStations(t, func(w *world, _ *process) {
			w.start("q", 2)
			w.start("r", 3)
			w.change(func() { w.owners[waiting] = "away" })
			w.run(3 * time.Second)
			w.change(func() { w.owners[leading] = "q" })
			w.run(3 * time.Second)
			w.change(func() { w.owners[waiting] = "p" })
			w.run(5 * time.Second)
			w.expectOneMaster(time.Minute, cmp.Or(w.readerOf(1), w.readerOf(101), "anybody"))
		})
	}
}

func TestTwoPlacesAreNotGrantedAPartEachAtOnce(t *testing.T) {
	part := func(station string, place uint64) Tenure {
		return Tenure{Station: station, Version: 1, Holder: Claimant{Place: place}, Devices: []Device{1}, Reading: true, Beside: []Stamp{{"keeper", 0}}}
	}
	l, a, b := Ledger{{Station: "keeper", Units: [][]string{{"m1", "m2"}}}}, part("a", 1), part("b", 2)
	together := l.Amended(&Amendment{Tenures: []Tenure{a, b}}, 0)
	inTurn := l.Amended(&Amendment{Tenures: []Tenure{a}}, 0).Amended(&Amendment{Tenures: []Tenure{b}}, 0)
	if len(together) != 2 || len(inTurn) != 2 {
		t.Errorf("together they gave %v, and in turn %v", together, inTurn)
	}
}

// An amendment must not grow with the other parts.
func TestUnitAtManyStationsMovesWhole(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w := newWorld(t, 1)
		for i, process := range []string{"p", "q"} {
			w.start(process, uint64(1+i))
			w.change(func() {
				for n := range 600 {
					w.units[1+100*n], w.owners[fmt.Sprint("station-", n)] = fmt.Sprint("station-", n), process
				}
			})
			w.expect(3*time.Second, 1+100*599, process)
		}
	})
}

// No wait is given to settle, ids change, and a process may be away. The world looks at every tick.
func TestUnitNeverHasTwoMastersHoweverQuicklyItIsParted(t *testing.T) {
	partQuickly(t, *seeds/2, false)
}

func TestUnitNeverHasTwoMastersHoweverItsPartsAreSpelled(t *testing.T) {
	partQuickly(t, *seeds/4, true)
}

// partQuickly gives parts new host names if it respells, and otherwise new ids.
func partQuickly(t *testing.T, count uint64, respells bool) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		synctest.Test(t, func(t *testing.T) { newWorld(t, seed).partOften(seed, respells) })
	}
}

// The ledger forgets a unit once its parts are at one station, and learns of it again only when that station is granted it.
func TestKnownBugUnitThatIsGatheredAtAStoppedProcessAndPartedAgainHasTwoMasters(t *testing.T) {
	const seed = 94100177
	synctest.Test(t, func(t *testing.T) {
		w, shown := newWorld(t, seed), false
		w.twoReaders = func() { shown = true }
		if w.partOften(seed, true); !shown {
			t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
		}
	})
}

func (w *world) partOften(seed uint64, respells bool) {
	stations, names, parts := []string{"a", "b", "c", "d"}, []string{"p", "q", "r"}, []int{1, 101, 201}
	w.change(func() {
		w.units, w.owners = map[int]string{1: "a", 101: "a", 201: "c"}, map[string]string{"a": "p", "b": "q", "c": "p", "d": "r"}
	})
	for i, name := range names {
		w.start(name, uint64(1+i))
	}
	w.run(3 * time.Second)
	hasOneMaster := func() bool {
		masters := map[string]bool{}
		for _, part := range parts {
			masters[w.readerOf(part)] = true
		}
		if delete(masters, ""); len(masters) > 1 && w.twoReaders != nil {
			w.twoReaders()
		} else if len(masters) > 1 || w.Failed() {
			w.Fatalf("seed %d at %v: %v of %v is read by %v: %+v", seed, time.Duration(w.now), w.units, w.owners, masters, w.ledger)
		}
		return len(masters) > 0
	}
	for step := range 20 {
		switch i, part := w.random.IntN(len(names)), parts[w.random.IntN(len(parts))]; w.random.IntN(6) {
		case 0, 1:
			w.change(func() { w.owners[stations[w.random.IntN(len(stations))]] = names[i] })
		case 2:
			if p := w.processes[names[i]]; p.running {
				p.end(w.random.IntN(2) == 0)
			} else {
				w.start(names[i], uint64(1+i))
			}
		default:
			w.change(func() {
				if to := stations[w.random.IntN(len(stations))]; respells {
					w.units[part], w.spellings[part] = to, w.random.IntN(3)
				} else if to != w.units[part] {
					w.units[part], w.suffixes[part] = to, []string{w.suffixes[part], fmt.Sprint("-", step)}[w.random.IntN(2)]
				}
			})
		}
		for range []int{1, 20, 120}[w.random.IntN(3)] {
			w.run(tick)
			hasOneMaster()
		}
	}
	for i, name := range names {
		if !w.processes[name].running {
			w.start(name, uint64(1+i))
		}
	}
	if w.run(10 * time.Second); !hasOneMaster() {
		w.Fatalf("seed %d: %v of %v is unread: %+v", seed, w.units, w.owners, w.ledger)
	}
}

func TestStandbyIsLentAllTheStationsOfAUnit(t *testing.T) {
	withTwoStations(t, func(w *world, first *process) {
		first.holder.Share("a")
		first.holder.Share("c")
		w.run(2 * time.Second)
		first.end(false)
		w.stuck = true
		w.start("p", 2)
		w.expect(4*sharedWait, 1, "p")
		w.expect(0, 101, "p")
	})
}
