package resolver

import (
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/query"
)

func fleet() *query.Catalog {
	var csv strings.Builder
	csv.WriteString("id,station,quantity,min,max\n")
	for i := range 20_000 {
		fmt.Fprintf(&csv, "s%d,st%d,q,0,1\n", i, i/50)
	}
	return query.NewCatalog(testtool.MustGet(inventory.Read(strings.NewReader(csv.String()))))
}

func TestSelectorThatGetsNoTurnIsRefusedOnTime(t *testing.T) {
	catalog := fleet()
	synctest.Test(t, func(t *testing.T) {
		const allowed = 150 * time.Millisecond
		r, began := &Resolver{newTurns(1)}, time.Now()
		check := func(text string, caller Caller) error {
			_, err := r.Check(catalog, &api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 200}, caller, began.Add(allowed))
			return err
		}
		testtool.Must(t, check(`sum(q)`, Caller{}))
		hog := r.turns.join(Caller{})
		r.turns.await(hog, began, nil)
		gone := make(chan struct{})
		close(gone)
		err := errors.Join(check(`count(q > 3)`, Caller{}), check(`sum(q{station="st7"})`, Caller{}))
		if check(`sum(q{id=~".*7"})`, Caller{Gone: gone}) == nil || err != nil || time.Since(began) != 0 {
			t.Errorf("known, small and abandoned selectors took %v, with error %v", time.Since(began), err)
		}
		if err := check(`sum(q{id=~".*7"})`, Caller{}); !errors.Is(err, errTooSlow) || time.Since(began) != allowed {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		r.turns.leave(hog)
		testtool.Must(t, check(`sum(q{id=~".*7"})`, Caller{}))
		if r.turns.free != 1 || len(r.turns.waiting)+len(r.turns.accounts) != 0 {
			t.Errorf("left %+v", r.turns)
		}
	})
}

func TestFloodHoldsUpOnlyItsOwnCaller(t *testing.T) {
	for name, c := range map[string]struct {
		flooder     func(i int) Caller
		slicesOfJob int
	}{
		"another token, with many clients": {func(i int) Caller { return Caller{Token: "script", Client: i} }, 1},
		"another client":                   {func(int) Caller { return Caller{Client: "script"} }, 1},
		"slow selectors on the same one":   {func(int) Caller { return Caller{} }, 1000},
	} {
		synctest.Test(t, func(t *testing.T) {
			shared, giveUp := newTurns(1), time.Now().Add(time.Second)
			work := func(caller Caller, slices int) {
				j := shared.join(caller)
				defer shared.leave(j)
				for ; slices > 0 && time.Now().Before(giveUp) && shared.await(j, giveUp, nil); slices-- {
					time.Sleep(slice)
				}
			}
			var flood sync.WaitGroup
			for i := range 100 {
				flood.Go(func() {
					for time.Now().Before(giveUp) {
						work(c.flooder(i), c.slicesOfJob)
					}
				})
			}
			time.Sleep(time.Second / 2)
			began := time.Now()
			work(Caller{}, 3)
			if took := time.Since(began); took > 4*slice {
				t.Errorf("beside %s, 3 slices of work took %v", name, took)
			}
			flood.Wait()
		})
	}
}
