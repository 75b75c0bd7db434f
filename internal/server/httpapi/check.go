package httpapi

import (
	"errors"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/desk"
	"halden.example/bracket/internal/server/resolver"
	"halden.example/bracket/internal/server/rpc"
)

// A query that does not fit an unconfirmed inventory waits up to confirmWait, which outlasts a pause's backlog or a small change.
const confirmWait = 250 * time.Millisecond

// check finds a query's sensors by giveUp, or its mistake. One that rests on the inventory needs a barrier that began
// since the query came, as an answer does, and waits for that until confirmBy.
func (qs *Queries) check(q *activeQuery, giveUp, confirmBy clock.Time) (*query.Question, error) {
	if qs.Registry.State().InventoryVersion == 0 { // It may be waiting for a restore, which the query will fit.
		return nil, errNoInventory
	}
	caller := resolver.Caller{Caller: q.Caller(), Gone: q.Gone, Shed: giveUp == q.Received}
	for {
		catalog := qs.Engine.Status().Catalog
		question, err := qs.Resolver.Check(catalog, &q.Request, caller, time.Now().Add(giveUp.Sub(clock.Now())))
		if errors.Is(err, resolver.ErrBusy) {
			if q.vet != nil { // Only its sensors can tell whether it is allowed.
				return nil, rpc.Unavailable(err.Error())
			}
			question, err = catalog.Unresolved(&q.Request)
		}
		if !query.RestsOnInventory(err) {
			return question, err
		}
		leaseBy := clock.Now().Add(confirmWait)
		grounds := qs.awaitGrounds(q.Received, nil, func(g desk.Grounds) clock.Time {
			switch {
			case g.Catalog != catalog || g.Confirms(catalog.Version):
				return q.Received
			case g.AfterBarrier().Confirms(catalog.Version):
				return confirmBy
			}
			return min(confirmBy, leaseBy)
		})
		if grounds.Confirms(catalog.Version) {
			return nil, err
		} else if grounds.Catalog == catalog {
			return nil, errUnconfirmed
		}
	}
}
