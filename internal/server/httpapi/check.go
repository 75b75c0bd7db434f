package httpapi

import (
	"errors"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/query"
	"halden.example/bracket/internal/server/resolver"
)

// A query that does not fit an unconfirmed inventory waits up to confirmWait, which outlasts a pause's backlog or a small change.
const confirmWait, confirmPoll = 250 * time.Millisecond, 2 * time.Millisecond

// check finds a query's sensors by giveUp, or its mistake. One that rests on the inventory needs a barrier that began
// since the query came, as an answer does, and waits for that until confirmBy.
func (h *Handler) check(q *activeQuery, giveUp, confirmBy clock.Time) (*query.Question, error) {
	if h.Registry.State().InventoryVersion == 0 { // It may be waiting for a restore, which the query will fit.
		return nil, errNoInventory
	}
	caller := resolver.Caller{Caller: q.caller(), Gone: q.gone}
	for {
		catalog := h.Engine.Catalog()
		question, err := h.Resolver.Check(catalog, &q.request, caller, time.Now().Add(giveUp.Sub(clock.Now())))
		if errors.Is(err, resolver.ErrBusy) {
			return nil, unavailable(err.Error())
		}
		if !restsOnInventory(err) {
			return question, err
		}
		for until := clock.Now().Add(confirmWait); h.Engine.Catalog() == catalog; time.Sleep(confirmPoll) {
			current := h.Engine.BarrierAt() > q.received // It is read first, so that the rest is no older.
			confirmed := h.confirms(catalog.Version)
			if current && confirmed {
				return nil, err
			}
			if now := clock.Now(); now >= confirmBy || now >= until && !confirmed {
				return nil, errUnconfirmed
			}
			if !current {
				h.Engine.WantBarrier()
			}
		}
	}
}

// restsOnInventory reports whether another inventory might have made the query a good one.
func restsOnInventory(err error) bool {
	mistake, ok := errors.AsType[*api.Error](err)
	return ok && slices.Contains([]string{
		query.CodeUnknownQuantity, query.CodeUnknownLabel, query.CodeNoMatch, query.CodeMixedUnits, query.CodeTooManyGroups,
	}, mistake.Code)
}
