// Package resolver finds the sensors of new selectors within their deadlines, at their callers' expense.
package resolver

import (
	"runtime"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/share"
)

const (
	// slice is how much work is paid for at a time.
	slice = 250 * time.Microsecond
	// memory is what a selector holds of the ledger's while it is being looked up, which bounds their number.
	memory = 16
	// retryAfter is for a selector that would get no slice in time. Slices that were promised may go unused.
	retryAfter = 20 * time.Millisecond
)

// Caller says whose query it is.
type Caller struct {
	share.Caller
	// Gone is closed when nobody waits for the reply any more. It may be nil.
	Gone <-chan struct{}
}

// Resolver is safe for concurrent use. A selector that is known, or has few sensors, never waits for it.
type Resolver struct {
	// Ledger is the server's only one, which all other work is charged to as well.
	Ledger *share.Ledger
}

// New starts with an empty ledger.
func New() *Resolver { return &Resolver{share.ForThisMachine()} }

var errTooSlow = &api.Error{Code: query.CodeSelectorTooSlow, Message: "the selector's sensors could not be found within the deadline; " +
	"list the names, use a label, send fewer new selectors at once, or allow more time"}

// Check is Catalog.Check, which stops working and returns by giveUp.
func (r *Resolver) Check(catalog *query.Catalog, request *api.Request, caller Caller, giveUp time.Time) (*query.Question, error) {
	var paidUntil time.Time
	holding := &share.Work{Caller: caller.Caller}
	defer func() {
		if holding.Memory > 0 {
			r.Ledger.Release(holding)
		}
	}()
	chargeOverrun := func() {
		if over := time.Since(paidUntil); over > 0 && !paidUntil.IsZero() {
			r.Ledger.Charge(clock.Now(), &share.Work{Caller: caller.Caller, Cost: over, Kind: share.Search})
		}
		paidUntil = time.Time{}
	}
	defer chargeOverrun()
	return catalog.CheckPausing(request, func() error {
		if time.Now().Before(paidUntil) {
			return nil
		}
		chargeOverrun()
		if holding.Memory == 0 {
			holding.Memory = memory
			if _, ok := r.Ledger.Admit(clock.Now(), holding, time.Until(giveUp)); !ok {
				holding.Memory = 0
				return errTooSlow
			}
		}
		if !r.awaitSlice(caller, giveUp) {
			return errTooSlow
		}
		paidUntil = time.Now().Add(slice)
		return nil
	})
}

func (r *Resolver) awaitSlice(caller Caller, giveUp time.Time) bool {
	work := &share.Work{Caller: caller.Caller, Cost: slice, Kind: share.Search}
	for left := time.Until(giveUp); left > 0; left = time.Until(giveUp) {
		wait, admitted := r.Ledger.Admit(clock.Now(), work, left)
		if !admitted {
			wait = min(retryAfter, left)
		}
		if !pause(wait, caller.Gone) {
			return false
		}
		if admitted {
			return true
		}
	}
	return false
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
