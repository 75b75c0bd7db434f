// Package resolver finds the sensors of new selectors within their deadlines, on a bounded share of the cores.
package resolver

import (
	"runtime"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/query"
)

// slice is how long one query works before the others get a turn.
const slice = time.Millisecond

// Caller says whose query it is. Time is shared equally between tokens, within each between clients,
// and within each between queries.
type Caller struct {
	Token string
	// Client is any comparable value: its name, or else its connection.
	Client any
	// Gone is closed when nobody waits for the reply any more. It may be nil.
	Gone <-chan struct{}
}

// Resolver is safe for concurrent use. A selector that is known, or has few sensors, never waits for it.
type Resolver struct{ turns *turns }

// New leaves three quarters of the cores, or all but one if there are few, to the questions that are already known.
func New() *Resolver { return &Resolver{newTurns(max(1, runtime.GOMAXPROCS(0)/4))} }

var errTooSlow = &api.Error{Code: query.CodeSelectorTooSlow, Message: "the selector's sensors could not be found within the deadline; " +
	"list the names, use a label, send fewer new selectors at once, or allow more time"}

// Check is Catalog.Check, which stops working and returns at giveUp.
func (r *Resolver) Check(catalog *query.Catalog, request *api.Request, caller Caller, giveUp time.Time) (*query.Question, error) {
	var j *job
	defer func() {
		if j != nil {
			r.turns.leave(j)
		}
	}()
	return catalog.CheckPausing(request, func() error {
		switch {
		case j == nil:
			j = r.turns.join(caller)
		case time.Since(j.began) < slice:
			return nil
		case !time.Now().Before(giveUp) || isClosed(caller.Gone):
			return errTooSlow
		default:
			runtime.Gosched() // When cores are short, replies come before new selectors.
		}
		if !r.turns.await(j, giveUp, caller.Gone) {
			return errTooSlow
		}
		return nil
	})
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}
