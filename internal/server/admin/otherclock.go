package admin

import (
	"context"
	"fmt"
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/rpc"
)

var errNoOtherClock = rpc.Unavailable("no other server has given its clock")

// OwnClock is this process's steady clock, under a name that no other has.
func (p *Peers) OwnClock() api.Clock {
	return api.Clock{Name: p.start, Micros: clock.Now().Sub(0).Microseconds()}
}

// OtherClocks gives what the quickest other server's clock read during the call, or nothing if there is no other server.
func (p *Peers) OtherClocks(ctx context.Context) ([]api.Clock, error) {
	others := slices.DeleteFunc(slices.Clone(p.Cluster.Status().Members), func(m cluster.MemberStatus) bool { return m.Server == p.Self })
	if len(others) == 0 {
		return nil, nil
	} else if !p.askingClocks.join(ctx, func() bool { return p.hearsClock(others) }) {
		return nil, errNoOtherClock
	}
	return []api.Clock{*p.otherClock.Load()}, nil
}

func (p *Peers) hearsClock(others []cluster.MemberStatus) bool {
	ctx, cancel := context.WithTimeout(context.Background(), ReadTimeout)
	defer cancel()
	ctx = while(ctx, p.host.Ready)
	replies := make(chan api.Clock, len(others))
	for _, other := range others {
		go func() { replies <- p.clockOf(ctx, other.Server) }()
	}
	for range others {
		if c := <-replies; c.Name != "" {
			p.otherClock.Store(&c)
			return true
		}
	}
	return false
}

// clockOf has no name if the server does not reply. One of an earlier release has only its wall clock to give.
func (p *Peers) clockOf(ctx context.Context, server int) api.Clock {
	var theirs applied
	var unixMs int64
	if p.Read(ctx, server, &rpc.Call{Operation: revisionOperation, Name: "0"}, ReadTimeout, &theirs) == nil && theirs.Clock.Name == "" &&
		p.Read(ctx, server, &rpc.Call{Operation: clockOperation}, ReadTimeout, &unixMs) == nil {
		return api.Clock{Name: fmt.Sprint("wall/", server), Micros: 1000 * unixMs}
	}
	return theirs.Clock
}

// hearsOfPauses waits for the posts that tell the scheduler of a pause, which a server's reply may have overtaken.
func (p *Peers) hearsOfPauses(ctx context.Context, server int, asked clock.Time, theirs api.Clock) bool {
	for p.Scheduler != nil && server != p.Self && theirs.Name != "" && p.Scheduler().Trails(asked, clock.Now(), server, clock.Time(0).Add(theirs.Elapsed())) {
		if !clock.Sleep(ctx, retryAfter/4) {
			return false
		}
	}
	return true
}
