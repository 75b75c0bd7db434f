// Package resolver finds the sensors of new selectors within their deadlines, at their callers' expense.
package resolver

import (
	"errors"
	"runtime"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/desk/timetable"
	"halden.example/bracket/internal/server/share"
)

const (
	// memory is what a selector holds of the limiter's while it is being looked up, which bounds their number.
	memory = 16
	// A search that costs no more than grace goes on after its time is up, as on a last try: it is not the caller's mistake.
	grace = 5 * time.Millisecond
	// retryAfter is for a selector that would get no turn in time.
	retryAfter = 20 * time.Millisecond
)

// Caller says whose query it is.
type Caller struct {
	share.Caller
	// Gone is closed when nobody waits for the reply any more. It may be nil.
	Gone <-chan struct{}
	// Shed says that the query will be refused, so no lengthy search is made for it.
	Shed bool
}

// Resolver is safe for concurrent use. A selector that is known, or has few sensors, never waits for it.
type Resolver struct {
	// Limiter is the server's only one, which all other work is charged to as well.
	Limiter *share.Limiter
	// searches has a channel for each that others may follow, which is closed at its end.
	searches sync.Map
	prices   prices
}

// New starts with an empty limiter.
func New() *Resolver { return &Resolver{Limiter: share.ForThisMachine()} }

var errTooSlow = &api.Error{Code: query.CodeSelectorTooSlow, Message: "the selector's sensors could not be found within the deadline; " +
	"list the names, use a label, or allow more time"}

// ErrBusy is for a selector that was given too little of its deadline. That is no mistake of the caller's, and another server may do better.
var ErrBusy = errors.New("this server is too busy to look up a new selector within the deadline")

// Check is Catalog.Check, which stops working and returns at about giveUp.
func (r *Resolver) Check(catalog *query.Catalog, request *api.Request, caller Caller, giveUp time.Time) (*query.Question, error) {
	check := func(pause func(time.Duration) error) (*query.Question, error) {
		return catalog.CheckPausing(request, pause)
	}
	return r.pace(check, catalog, request, caller, giveUp)
}

func (r *Resolver) pace(check func(pause func(cost time.Duration) error) (*query.Question, error), catalog *query.Catalog, request *api.Request, caller Caller, giveUp time.Time) (*query.Question, error) {
	holding := share.Work{Caller: caller.Caller, Kind: share.Search}
	var done func()
	var timed stopwatch
	defer func() {
		if done != nil {
			done()
		}
		if holding.Memory > 0 {
			r.Limiter.Release(&holding)
		}
	}()
	var spent time.Duration
	worked := effort{since: time.Now()}
	whole := timetable.ToResolve(&api.Request{DeadlineMs: request.DeadlineMs})
	// A pattern is to blame only if it has had most of its deadline, or most of the work that an idle server does in that.
	outOfTime := func() error {
		if query.HasPattern(request.Query) && (worked.had > whole*3/4 || spent > r.Limiter.LengthyWorkIn(whole)*3/4) {
			return errTooSlow
		}
		return ErrBusy
	}
	// A pattern's cost is counted and not timed. A clock would blame a stall of the server on whoever it caught.
	question, err := check(func(cost time.Duration) error {
		if caller.Shed {
			return ErrBusy
		}
		worked.step(cost)
		defer worked.resume()
		// A pattern must have its own try, which alone can show that it is too slow.
		if !query.HasPattern(request.Query) {
			if timed.stop(); done == nil {
				done = r.follow(search{catalog, request.Query, request.SkipOutOfService}, caller.Gone, giveUp)
			}
			defer timed.start(cost)
			cost = r.prices.of(cost)
		}
		if spent += cost; spent > grace && !time.Now().Before(giveUp) {
			return outOfTime()
		}
		work := share.Work{Caller: caller.Caller, Cost: cost, Kind: share.Search, Memory: memory - holding.Memory}
		admitted, wait := r.await(&work, caller.Gone, giveUp)
		if !admitted {
			return outOfTime()
		}
		if holding.Memory = memory; !pause(wait, caller.Gone) {
			return ErrBusy
		}
		return nil
	})
	if timed.stop(); err == nil {
		r.prices.learn(&timed)
	}
	return question, err
}

// await returns once the work is admitted, or cannot be.
func (r *Resolver) await(work *share.Work, gone <-chan struct{}, giveUp time.Time) (admitted bool, wait time.Duration) {
	for {
		left := max(0, time.Until(giveUp))
		if wait, admitted = r.Limiter.Admit(clock.Now(), work, left); admitted || left == 0 || !pause(min(retryAfter, left), gone) {
			return admitted, wait
		}
	}
}

// pause reports false once gone is closed.
func pause(wait time.Duration, gone <-chan struct{}) bool {
	runtime.Gosched() // When cores are short, replies come before new selectors.
	if wait > 0 {
		select {
		case <-gone:
		case <-time.After(wait):
		}
	}
	select {
	case <-gone:
		return false
	default:
		return true
	}
}
