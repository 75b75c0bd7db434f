package admin

import (
	"context"
	"crypto/rand"
	"encoding/hex"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const (
	// leaderWait is how long a change waits out an election.
	leaderWait = 3 * time.Second
	// changeTimeout bounds a change at the leader.
	changeTimeout = 2 * time.Minute
	// ReadTimeout bounds a question to another server.
	ReadTimeout = time.Second
	retryAfter  = 20 * time.Millisecond
)

// ErrNoLeader is also what a server says that was taken for the leader.
var ErrNoLeader = rpc.Unavailable("no server leads the registry at the moment, so nothing was changed")

// timeoutOf allows for a large file to cross a link of 1 MiB a second.
func timeoutOf(c *rpc.Call) time.Duration {
	return changeTimeout + time.Duration(len(c.Body)>>20)*time.Second
}

func revokedIn(c *rpc.Call, state *registry.State) bool {
	if c.Caller == registry.SiteAdmin {
		return state.Revokes(hex.EncodeToString(c.Token[:]))
	}
	token := state.Token(c.Token)
	return c.Token != (registry.Hash{}) && (token == nil || token.Expired(time.Now()))
}

// Operation returns what goes into the response as JSON.
type Operation func(ctx context.Context, call *rpc.Call) (any, error)

// Peers makes calls of the cluster's servers, this one included, and performs theirs.
type Peers struct {
	*Parts
	host       Host
	operations map[string]Operation
	catchingUp rounds
	keepingUp  rounds
	turns      turns
	// start names this process's clock, and otherClock is the last that a round of askingClocks brought.
	start        string
	askingClocks rounds
	otherClock   atomic.Pointer[api.Clock]
}

func newPeers(parts *Parts, host Host) *Peers {
	p := &Peers{Parts: parts, host: host, operations: map[string]Operation{}, start: rand.Text(), askingClocks: rounds{unpaced: true}}
	p.Handle(revisionOperation, p.awaitRevision)
	p.Handle(everyDiskOperation, p.storeEverywhere)
	p.Handle(clockOperation, tellClock)
	return p
}

// Handle adds an operation. All are added before any is performed.
func (p *Peers) Handle(name string, perform Operation) { p.operations[name] = perform }

// Handles reports whether there is an operation of that name.
func (p *Peers) Handles(name string) bool { return p.operations[name] != nil }

// Perform carries out a call on this server.
func (p *Peers) Perform(ctx context.Context, call *rpc.Call) *rpc.Outcome {
	perform, known := p.operations[call.Operation]
	if !known {
		return rpc.OutcomeOf(nil, rpc.Fail(http.StatusNotImplemented, "old_server", "server %d does not know %q: upgrade it", p.Self, call.Operation))
	}
	ctx, cancel := context.WithTimeout(ctx, timeoutOf(call))
	defer cancel()
	return rpc.OutcomeOf(perform(ctx, call))
}

// AtLeader tries again only after outcomes that promise that nothing was changed.
func (p *Peers) AtLeader(ctx context.Context, call *rpc.Call) *rpc.Outcome {
	done, err := p.turns.take(ctx, call)
	if err != nil {
		return rpc.OutcomeOf(nil, err)
	}
	defer done()
	giveUp := time.Now().Add(leaderWait)
	for {
		outcome := rpc.OutcomeOf(nil, ErrNoLeader)
		if leader := p.host.Leader(); leader != 0 {
			outcome = p.whileLeading(ctx, leader, call)
		}
		if outcome.Status != http.StatusServiceUnavailable || time.Now().After(giveUp) || !clock.Sleep(ctx, retryAfter) {
			return outcome
		}
	}
}

// whileLeading stops waiting for a server soon after it has stopped leading. It sends the call only once that server has
// shown itself to be there, so a leader that is lost already leaves no doubt about the outcome.
func (p *Peers) whileLeading(ctx context.Context, leader int, call *rpc.Call) *rpc.Outcome {
	ctx, cancel := context.WithTimeout(ctx, timeoutOf(call)+ReadTimeout)
	defer cancel()
	leading := while(ctx, func() bool { return p.host.Leader() == leader })
	for giveUp := time.Now().Add(leaderWait); p.Ping(leading, leader) != nil; {
		if time.Now().After(giveUp) { // The leader's heartbeats may arrive over a link that is cut the other way.
			return rpc.OutcomeOf(nil, rpc.Unavailable("this server cannot reach the registry's leader, so nothing was changed"))
		}
		if !clock.Sleep(leading, retryAfter) {
			return rpc.OutcomeOf(nil, ErrNoLeader)
		}
	}
	context.AfterFunc(leading, func() {
		clock.Sleep(ctx, leaderWait)
		cancel()
	})
	outcome, err := p.at(ctx, leader, call)
	if err != nil {
		return rpc.OutcomeOf(nil, errUnknownOutcome)
	}
	return outcome
}

// while returns a context that ends with its parent, or once holds reports false.
func while(parent context.Context, holds func() bool) context.Context {
	ctx, cancel := context.WithCancel(parent)
	go func() {
		defer cancel()
		for holds() && clock.Sleep(ctx, retryAfter) {
		}
	}()
	return ctx
}

// Ping returns nil if a server answers.
func (p *Peers) Ping(ctx context.Context, server int) error {
	return p.Read(ctx, server, &rpc.Call{Operation: revisionOperation, Name: "0"}, ReadTimeout, new(struct{}))
}

func (p *Peers) at(ctx context.Context, server int, call *rpc.Call) (*rpc.Outcome, error) {
	if server == p.Self {
		return p.Perform(ctx, call), nil
	}
	return p.CallPeer(ctx, server, call)
}

// Read makes a call that changes nothing, and decodes its result.
func (p *Peers) Read(ctx context.Context, server int, call *rpc.Call, timeout time.Duration, result any) error {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	outcome, err := p.at(ctx, server, call)
	if err != nil {
		return err
	}
	return outcome.Into(result)
}

// OnEveryServer calls visit for all members at once, and waits.
func (p *Peers) OnEveryServer(visit func(member cluster.MemberStatus)) {
	var visits sync.WaitGroup
	for _, member := range p.Cluster.Status().Members {
		visits.Go(func() { visit(member) })
	}
	visits.Wait()
}
