package custody

import (
	"flag"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/linktest"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of each search")
	seeds     = flag.Uint64("seeds", testtool.Sample(100), "how many seeds to search")
)

func TestMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(Claims), new(Grants), new(Amendment), new(Hearsay))
}

// Units and stations move among three processes, which are cut off, killed, stopped and, in odd seeds, started elsewhere. The operator states only what is true.
func TestNoUnitEverHasTwoReadersAndAllAreReadInTheEnd(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil)))
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		synctest.Test(t, func(t *testing.T) {
			w, random := newWorld(t, seed), rand.New(rand.NewPCG(seed, 1))
			names, stations := []string{"p", "q", "r"}, []string{"a", "b", "c", "d"}
			oneOf := func(of []string) string { return of[random.IntN(len(of))] }
			w.change(func() {
				for i, station := range stations {
					w.units[1+i], w.owners[station] = station, oneOf(names)
				}
			})
			for _, name := range names {
				w.start(name, 1)
			}
			for range 40 {
				switch p := w.processes[oneOf(names)]; random.IntN(11) {
				case 0, 1:
					w.change(func() { w.owners[oneOf(stations)] = oneOf(append(names, "")) })
				case 2, 3, 4:
					w.change(func() { w.units[1+random.IntN(4)] = oneOf(append(stations, "")) })
				case 5:
					p.cut(!p.isCut)
				case 6:
					p.end(random.IntN(2) == 0)
				case 7, 9, 10:
					if !p.running {
						w.start(p.Process, 1+seed%2*random.Uint64N(2))
					}
				case 8:
					if !p.running {
						w.stopped(p.Process)
					}
				}
				if w.run(time.Duration(random.Float64() * []float64{0.1, 1, 6}[random.IntN(3)] * float64(time.Second))); t.Failed() {
					t.Fatalf("seed %d", seed)
				}
			}
			for _, name := range names {
				if p := w.processes[name]; p.cut(false) && !p.running {
					w.start(name, 1)
				}
			}
			w.run(15 * time.Second)
			for i := 0; i < len(names) && seed%2 == 1; i++ { // A start in another place has not returned.
				w.stopped(names[i])
				w.run(3 * time.Second)
			}
			for _, unit := range slices.Sorted(maps.Keys(w.units)) {
				if owner := w.owners[w.units[unit]]; w.readerOf(unit) != owner {
					t.Errorf("seed %d: unit %d is read by %q, and should be by %q: %s", seed, unit, w.readerOf(unit), owner, fmt.Sprint(w.ledger))
				}
			}
		})
	}
}

// Two machines host one station, and in odd seeds one is a clone. They restart, lose their links and die, but never start beside an unknown rival that is cut off.
func TestStationOfAPairNeverHasTwoReadersAndIsAlwaysTakenOver(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds*2/5; seed++ {
		synctest.Test(t, func(t *testing.T) {
			w, random := newWorld(t, seed), rand.New(rand.NewPCG(seed, 2))
			w.change(func() { w.units, w.owners = map[int]string{1: "a"}, map[string]string{"a": "p"} })
			start := func(at uint64) *process {
				p := w.start("p", at)
				w.processes[fmt.Sprint(p.Start)] = p
				delete(w.processes, "p")
				return p
			}
			standby := start(1)
			w.run(3 * time.Second)
			holder := start(2 - seed%2)
			w.run(2 * time.Second)
			standby.standBy()
			for step := range 8 {
				if w.run(sharedWait + 4*time.Second); !holder.reads(1) || t.Failed() {
					t.Fatalf("seed %d, step %d: %v", seed, step, w.ledger)
				}
				switch random.IntN(4) {
				case 0:
					standby.cut(!standby.isCut)
				case 1:
					holder.end(random.IntN(2) == 0)
					holder = start(holder.Place)
				case 2: // It dies, and later returns to displace the standby.
					holder.end(false)
					standby.cut(false)
					standby.takeBack()
					if w.run(sharedWait + 4*time.Second); !standby.reads(1) {
						t.Fatalf("seed %d, step %d: no takeover: %v", seed, step, w.ledger)
					}
					holder = start(holder.Place)
					w.run(2 * time.Second)
					standby.standBy()
				case 3:
					holder.cut(true)
					standby.cut(false)
					standby.takeBack()
					if w.run(Lease); len(holder.holder.Shared()) > 0 {
						holder.standBy()
					}
					holder, standby = standby, holder
				}
			}
		})
	}
}

// fleet is the processes of a search, of which several may have one name.
type fleet struct {
	*world
	choose *rand.Rand
	all    []*process
	// boots counts the restarts of each machine. A machine has two device folders.
	boots [3]uint64
}

var fleetNames, fleetStations = []string{"p", "q"}, []string{"a", "b", "c"}

func (f *fleet) oneOf(of ...string) string { return of[f.choose.IntN(len(of))] }

func (f *fleet) running(which func(*process) bool) []*process {
	return slices.DeleteFunc(slices.Clone(f.all), func(p *process) bool { return !p.running || !which(p) })
}

func (f *fleet) named(name string) []*process {
	return f.running(func(p *process) bool { return p.Process == name })
}

func (f *fleet) launch(name string, machine, folder uint64) {
	var unlisted []int
	if f.forgetful {
		unlisted = f.choose.Perm(servers)[:f.choose.IntN(servers)]
	}
	f.all = append(f.all, f.startOn(1+machine+10*f.boots[machine], name, 2*machine+folder, unlisted...))
}

func (f *fleet) misbehave() {
	if f.forgetful && f.choose.IntN(4) == 0 {
		f.restart(f.choose.Perm(servers)[:1+f.choose.IntN(servers)]...)
	}
	p, name, machine := f.all[len(f.all)-1-f.choose.IntN(min(len(f.all), 4))], f.oneOf(fleetNames...), f.choose.Uint64N(3)
	switch step := f.choose.IntN(14); {
	case step < 3:
		p.cut(!p.isCut)
	case step < 5:
		if p.end(step == 3); f.choose.IntN(2) == 0 && len(f.named(p.Process)) < 3 {
			f.launch(p.Process, p.Place/2, p.Place%2)
		}
	case step < 8 && len(f.named(name)) < 3:
		f.launch(name, machine, f.choose.Uint64N(2))
	case step == 8:
		for _, on := range f.running(func(p *process) bool { return p.Place/2 == machine }) {
			on.end(false)
		}
		f.boots[machine]++
	case step == 9:
		f.stuck = !f.stuck
	case f.stuck:
	case step == 10:
		f.change(func() { f.owners[f.oneOf(fleetStations...)] = name })
	case step == 13 && len(f.named(name)) == 0:
		f.stopped(name)
	default:
		unit := 1 + f.choose.IntN(3)
		f.change(func() {
			f.units[unit] = f.oneOf("a", "b", "c", "")
			f.spellings[unit] += f.choose.IntN(2)
		})
	}
}

// Processes start beside others of their name, and lose stations to them and to their leases. Addresses are spelled anew, the log sticks,
// and in every fourth seed it begins while a process is away. In the end the operator leaves one process of each name, and says so if any station waits.
func TestNoUnitHasTwoReadersWhateverStartsOrMoves(t *testing.T) { searchFleets(t, *seeds, false) }

func TestNoUnitHasTwoReadersWhateverTheServersMiss(t *testing.T) { searchFleets(t, *seeds/2, true) }

func searchFleets(t *testing.T, count uint64, forgetful bool) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		synctest.Test(t, func(t *testing.T) {
			f := &fleet{world: newWorld(t, seed), choose: rand.New(rand.NewPCG(seed, 3))}
			if f.speakers = map[string]*process{}; seed%4 == 0 {
				f.standing = Unkept
			}
			f.change(func() {
				f.units, f.owners = map[int]string{1: "a", 2: "b", 3: "c"}, map[string]string{"a": "p", "b": "q", "c": "p"}
			})
			f.launch("p", 0, 0)
			f.launch("q", 1, 0)
			if f.run(3 * time.Second); f.standing == Unkept {
				f.all[1].cut(true)
				f.run(5 * time.Second)
				f.raise()
				f.change(func() { f.units[2] = "c" })
				f.run(10 * time.Second)
				f.all[1].cut(false)
				f.run(3 * time.Second)
			}
			f.forgetful = forgetful
			for step := range 30 {
				f.misbehave()
				if f.run(time.Duration(f.choose.Float64() * []float64{0.3, 3, 12}[f.choose.IntN(3)] * float64(time.Second))); t.Failed() {
					t.Fatalf("seed %d, step %d: %+v", seed, step, f.ledger)
				}
			}
			f.stuck = false
			for i, name := range fleetNames {
				if len(f.named(name)) == 0 {
					f.launch(name, uint64(i), 0)
				}
				for _, p := range f.named(name)[1:] {
					p.end(false)
				}
				f.named(name)[0].cut(false)
			}
			f.run(20 * time.Second)
			for _, wait := range f.latest.Awaited {
				f.stopped(wait.Process)
				f.run(3 * time.Second)
			}
			f.run(5 * time.Second)
			for unit, station := range f.units {
				if f.readerOf(unit) != f.owners[station] || len(f.latest.Awaited) > 0 {
					t.Errorf("seed %d: unit %d of %q is read by %q, with %v: %+v", seed, unit, station, f.readerOf(unit), f.latest.Awaited, f.ledger)
				}
			}
		})
	}
}
