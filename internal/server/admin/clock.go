package admin

import (
	"context"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/rpc"
)

const clockOperation = "wall clock"

func tellClock(context.Context, *rpc.Call) (any, error) { return time.Now().UnixMilli(), nil }

// siteClock returns a wall clock that more than half of the servers in reach have got to.
// So no one clock that is ahead ends a token for all the servers, or lengthens its term.
func (p *Peers) siteClock(ctx context.Context) func() time.Time {
	var adding sync.Mutex
	leads := []time.Duration{0}
	p.OnEveryServer(func(member cluster.MemberStatus) {
		var theirs int64
		if member.Server != p.Self && member.Reachable && p.Read(ctx, member.Server, &rpc.Call{Operation: clockOperation}, ReadTimeout, &theirs) == nil {
			adding.Lock()
			defer adding.Unlock()
			leads = append(leads, time.Until(time.UnixMilli(theirs)))
		}
	})
	slices.Sort(leads)
	began := time.Now()
	return func() time.Time { return began.Add(leads[(len(leads)-1)/2] + time.Since(began)) }
}
