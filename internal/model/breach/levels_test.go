package breach

import (
	"math/rand/v2"
	"testing"
)

// Otherwise its sensor would stay open, and be proposed again, until the excursion was over.
func TestRestatedBreachIsKeptSafeAtLevel1(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	draw := func() *Stretch {
		v := float64(random.IntN(3))
		return &Stretch{v, v, Place{Station: "ab"[random.IntN(2):], Inventory: random.Uint64N(3), Incarnation: random.Uint64N(2), Frame: random.Uint64N(3)}}
	}
	for range 2000 {
		logged, seen := draw(), draw()
		before, a := &Ledger{Breaches: []Breach{{Stretch: logged}}}, &Amendment{Breaches: []Breach{{Stretch: seen}}}
		after := before.AmendedInLog(before.Restated(a), 1)
		if kept := after.Breaches[0].Stretch; !kept.Outlasts(logged) || !kept.Outlasts(seen) || len(after.Lacking(&Ledger{Breaches: a.Breaches}).Breaches) > 0 {
			t.Fatalf("%+v and %+v gave %+v", logged, seen, kept)
		}
		if again := after.AmendedInLog(after.Restated(a), 1); again != after {
			t.Fatalf("%+v, proposed again, changed %+v", seen, after.Breaches[0].Stretch)
		}
	}
}
