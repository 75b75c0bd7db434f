package custody

import (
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

func TestMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(Claims), new(Grants), new(Amendment))
}

// Units and stations move among three processes, which are cut off, killed, stopped and, in odd seeds, started elsewhere. The operator states only what is true.
func TestNoUnitEverHasTwoReadersAndAllAreReadInTheEnd(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(io.Discard, nil)))
	for seed := range testtool.Sample(100) {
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
	for seed := range testtool.Sample(40) {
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
