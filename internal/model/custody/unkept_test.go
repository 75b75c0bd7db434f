package custody

import (
	"log/slog"
	"testing"
	"testing/synctest"
	"time"
)

func (w *world) moveOftenWithNoLedger() {
	stations := []string{"a", "b", "c"}
	w.standing = Unkept
	w.change(func() { w.units, w.owners = map[int]string{1: "a"}, map[string]string{"a": "p", "b": "q", "c": "r"} })
	for i, name := range []string{"p", "q", "r"} {
		w.start(name, uint64(1+i))
	}
	w.run(2 * time.Second)
	for range 12 {
		w.change(func() { w.units[1] = stations[w.random.IntN(len(stations))] })
		w.run(time.Duration(1+w.random.IntN(60)) * tick)
	}
}

// Every process is upgraded and linked, which is all that a site with no ledger can allow for.
func TestSuccessiveMovesWithNoLedgerGiveNoUnitTwoReaders(t *testing.T) {
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.DiscardHandler))
	for seed := *firstSeed; seed < *firstSeed+*seeds/4; seed++ {
		synctest.Test(t, func(t *testing.T) {
			w := newWorld(t, seed)
			w.moveOftenWithNoLedger()
			if w.run(4 * time.Second); w.readerOf(1) != w.owners[w.units[1]] || t.Failed() {
				t.Fatalf("seed %d: it is read by %q", seed, w.readerOf(1))
			}
		})
	}
}

// Two moves come within a link's delay. Each of two servers then grants the claim that reaches it first.
func TestKnownBugMovesWithinAMomentGiveAUnitTwoReadersWithNoLedger(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		w, shown := newWorld(t, 94100396), false
		w.twoReaders = func() { shown = true }
		if w.moveOftenWithNoLedger(); !shown {
			t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
		}
	})
}
