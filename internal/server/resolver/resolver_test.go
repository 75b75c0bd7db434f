package resolver

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

func fleet() *query.Catalog {
	var csv strings.Builder
	csv.WriteString("id,station,quantity,min,max\n")
	for i := range 20_000 {
		fmt.Fprintf(&csv, "s%d,st%d,q,0,1\n", i, i/50)
	}
	return query.NewCatalog(testtool.MustGet(sheet.Read(strings.NewReader(csv.String()))))
}

func TestSelectorThatGetsNoTurnIsRefusedOnTime(t *testing.T) {
	catalog := fleet()
	synctest.Test(t, func(t *testing.T) {
		const allowed = 150 * time.Millisecond
		r, began := &Resolver{Limiter: share.NewLimiter(1, 1000)}, time.Now()
		check := func(text string, caller Caller) error {
			_, err := r.Check(catalog, &api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 200}, caller, began.Add(allowed))
			return err
		}
		hog, other := Caller{Caller: share.Caller{Name: "hog"}}, Caller{}
		testtool.Must(t, check(`sum(q)`, hog))
		r.Limiter.Admit(clock.Now(), &share.Work{Caller: hog.Caller, Cost: time.Second, Kind: share.Search}, 0)
		gone := make(chan struct{})
		close(gone)
		err := errors.Join(check(`count(q > 3)`, hog), check(`sum(q{station="st7"})`, hog), check(`sum(q{id=~".*8"})`, other))
		if check(`sum(q{id=~".*7"})`, Caller{Gone: gone}) == nil || err != nil || time.Since(began) > grace {
			t.Errorf("known, small, abandoned and others' selectors took %v, with error %v", time.Since(began), err)
		}
		if err := check(`sum(q{id=~".*7"})`, hog); !errors.Is(err, ErrBusy) || time.Since(began) != allowed {
			t.Errorf("got %v after %v", err, time.Since(began))
		}
		if err := check(`sum(q{station!="st7"})`, hog); !errors.Is(err, ErrBusy) {
			t.Errorf("a selector without a pattern that got no turn gave %v", err)
		}
		if err := check(`sum(q{station!="st7"})`, other); err != nil {
			t.Errorf("a cheap selector with no time left gave %v", err)
		}
	})
}

func TestSelectorIsChargedToItsCaller(t *testing.T) {
	r, caller := &Resolver{Limiter: share.NewLimiter(1e-6, 1000)}, Caller{Caller: share.Caller{Name: "script"}}
	request := &api.Request{Query: `sum(q{id=~".*7"})`, Accuracy: api.Within(1), DeadlineMs: 200}
	_, _ = r.Check(fleet(), request, caller, time.Now().Add(time.Second)) // Either outcome has been charged.
	if _, admitted := r.Limiter.Admit(clock.Now(), &share.Work{Caller: caller.Caller, Cost: time.Microsecond, Kind: share.Search}, time.Second); admitted {
		t.Error("the caller owes nothing")
	}
	if held := r.Limiter.Held(); held != 0 {
		t.Errorf("the search still holds %d", held)
	}
}

func TestPatternIsBlamedOnlyIfItHadItsDeadline(t *testing.T) {
	catalog := fleet()
	synctest.Test(t, func(t *testing.T) {
		for _, try := range []struct {
			spentMs int
			want    error
		}{{0, errTooSlow}, {140, ErrBusy}} {
			r := &Resolver{Limiter: share.NewLimiter(0.02, 1000)}
			request := &api.Request{Query: `sum(q{id=~".*7.*1|.*3.*2.*|.*5.*8"})`, Accuracy: api.Within(1), DeadlineMs: 200, SpentMs: try.spentMs}
			if _, err := r.Check(catalog, request, Caller{}, time.Now().Add(timetable.ToResolve(request))); !errors.Is(err, try.want) {
				t.Errorf("with %d ms spent, got %v", try.spentMs, err)
			}
		}
	})
}

func TestStallOfTheServerIsNotBlamedOnAPattern(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		stepTakes func(step int) time.Duration
		want      error
	}{
		"one stall":  {func(step int) time.Duration { return []time.Duration{ms, time.Second}[min(step/10, 1)] }, ErrBusy},
		"slow cores": {func(int) time.Duration { return 3 * ms }, errTooSlow},
	} {
		synctest.Test(t, func(t *testing.T) {
			request := &api.Request{Query: `sum(q{id=~".*7"})`, Accuracy: api.Within(1), DeadlineMs: 1000}
			search := func(pause func(time.Duration) error) (_ *query.Question, err error) {
				for step := 0; err == nil; step++ {
					time.Sleep(c.stepTakes(step))
					err = pause(ms)
				}
				return nil, err
			}
			r := &Resolver{Limiter: share.NewLimiter(3, 1000)}
			if _, err := r.pace(search, nil, request, Caller{}, time.Now().Add(timetable.ToResolve(request))); !errors.Is(err, c.want) {
				t.Errorf("with %s, got %v", name, err)
			}
		})
	}
}
