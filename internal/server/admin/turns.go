package admin

import (
	"context"
	"slices"
	"sync"

	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// A server passes on this many changes at once for one token, and for all. Eight servers then leave the leader room for their other calls.
const turnsOfOne, turnsOfAll = 4, 12

var errCrowdedOut = rpc.Unavailable("other changes took too long, so this one was not made")

// isRevocation tells the changes that wait behind no others, since those may be the work of the token that they end.
func isRevocation(call *rpc.Call) bool {
	return call.Operation == RevokeToken || call.Operation == revokeOperation
}

// turns keeps a caller's flood of changes on the server that took it, and out of everyone else's way. Revocations are counted apart.
type turns struct {
	mutex          sync.Mutex
	taken, waiting []*turn
}

type turn struct {
	token   registry.Hash
	revokes bool
	come    chan struct{}
}

func (t *turns) take(ctx context.Context, call *rpc.Call) (done func(), err error) {
	own := &turn{call.Token, isRevocation(call), make(chan struct{})}
	t.update(func() { t.waiting = append(t.waiting, own) })
	done = func() {
		isOwn := func(other *turn) bool { return other == own }
		t.update(func() { t.taken, t.waiting = slices.DeleteFunc(t.taken, isOwn), slices.DeleteFunc(t.waiting, isOwn) })
	}
	ctx, cancel := context.WithTimeout(ctx, changeTimeout)
	defer cancel()
	select {
	case <-own.come:
		return done, nil
	case <-ctx.Done():
		done()
		return nil, errCrowdedOut
	}
}

// update then gives out the free turns, first to the tokens that have none.
func (t *turns) update(change func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	change()
	for _, limit := range []int{1, turnsOfOne} {
		t.waiting = slices.DeleteFunc(t.waiting, func(next *turn) bool { return t.give(next, limit) })
	}
}

func (t *turns) give(next *turn, limit int) bool {
	all, own := 0, 0
	for _, taken := range t.taken {
		if taken.revokes != next.revokes {
			continue
		}
		if all++; taken.token == next.token {
			own++
		}
	}
	if all >= turnsOfAll || own >= limit {
		return false
	}
	t.taken = append(t.taken, next)
	close(next.come)
	return true
}
