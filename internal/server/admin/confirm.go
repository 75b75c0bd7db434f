package admin

import (
	"context"
	"slices"
	"strconv"
	"sync"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/rpc"
)

const (
	revisionOperation  = "await revision"
	everyDiskOperation = "await every disk"
	// settledFirst is a parameter of that, which earlier releases skip.
	settledFirst = "settled"
	spreadWait   = 2 * time.Second
	// NotFoundUnconfirmed is the code of a removal that found nothing to remove, while some server may still have it.
	NotFoundUnconfirmed = "not_found_unconfirmed"
	// Unconfirmed ends the message of a conflict over a version that some server may still lack.
	Unconfirmed = "that version is not confirmed yet"
)

// patienceSince is how long the other servers get for a change that a majority has just stored. It grows when all disks are slow.
func patienceSince(began time.Time) time.Duration { return spreadWait + time.Since(began) }

// confirm waits until every server has applied a revision and answers from its inventory, so that it holds wherever the next request goes.
// It returns the servers that did not in time.
func (p *Peers) confirm(ctx context.Context, revision uint64, patience time.Duration) (missing []int) {
	call := &rpc.Call{Operation: revisionOperation, Name: strconv.FormatUint(revision, 10)}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var mutex sync.Mutex
	p.OnEveryServer(func(member cluster.MemberStatus) {
		reachable := while(ctx, func() bool {
			return slices.ContainsFunc(p.Cluster.Status().Members, func(m cluster.MemberStatus) bool { return m.Server == member.Server && m.Reachable })
		})
		if p.Read(reachable, member.Server, call, patience, new(struct{})) != nil {
			mutex.Lock()
			defer mutex.Unlock()
			missing = append(missing, member.Server)
		}
	})
	slices.Sort(missing)
	return missing
}

// applied is the result of revisionOperation. Earlier releases leave out the clock, or all of it.
type applied struct {
	Revision uint64    `json:"revision"`
	Clock    api.Clock `json:"clock"`
}

func (p *Peers) awaitRevision(ctx context.Context, call *rpc.Call) (any, error) {
	revision, err := strconv.ParseUint(call.Name, 10, 64)
	if err != nil {
		return nil, err
	}
	if call.Parameters == settledFirst {
		if err := p.Cluster.Settle(ctx); err != nil {
			return nil, err
		}
	}
	// Revision 0 asks only how far this server has got.
	if !p.reaches(ctx, revision) || revision > 0 && !p.uses(ctx, p.Registry.State().InventoryVersion) {
		return nil, ctx.Err()
	}
	return applied{p.Registry.State().Revision, p.OwnClock()}, nil
}

func (p *Peers) reaches(ctx context.Context, revision uint64) bool {
	for p.Registry.State().Revision < revision {
		if !clock.Sleep(ctx, retryAfter/4) {
			return false
		}
	}
	return true
}

// uses waits until this server answers from that version of the inventory. Every barrier then waits for it too.
// The registry alone does not show that: it goes ahead of an engine that is out of touch, which answers from the old one when it is back.
func (p *Peers) uses(ctx context.Context, inventoryVersion uint64) bool {
	for p.host.Catalog().Version < inventoryVersion {
		if !clock.Sleep(ctx, retryAfter/4) {
			return false
		}
	}
	return true
}

// CatchUp waits until the registry here has every change that was committed when it was called.
// A server whose clock has stood still has no other way to tell that its copy is old.
func (p *Peers) CatchUp(ctx context.Context) error {
	if !p.catchingUp.join(ctx, func() bool { return p.reachesMajority(settledFirst) }) {
		return errBehind
	}
	return nil
}

// KeepUp waits only for the changes that a majority has applied, which include every confirmed one.
// So a change that full disks leave undecided does not hold it up. It also waits until the standing questions allow for any pause.
func (p *Peers) KeepUp(ctx context.Context) error {
	if !p.keepingUp.join(ctx, func() bool { return p.reachesMajority("") }) {
		return errBehind
	}
	return nil
}

// reachesMajority gives up once the server is not ready, so that a caller can try another in time.
func (p *Peers) reachesMajority(parameters string) bool {
	ctx, cancel := context.WithTimeout(context.Background(), ReadTimeout)
	defer cancel()
	ctx = while(ctx, p.host.Ready)
	voters := slices.DeleteFunc(slices.Clone(p.Cluster.Status().Members), func(m cluster.MemberStatus) bool { return !m.Voter })
	revisions, asked := make(chan uint64, len(voters)), clock.Now()
	for _, voter := range voters {
		go func() {
			var theirs applied
			if p.Read(ctx, voter.Server, &rpc.Call{Operation: revisionOperation, Name: "0", Parameters: parameters}, ReadTimeout, &theirs) == nil &&
				(parameters == settledFirst || p.hearsOfPauses(ctx, voter.Server, asked, theirs.Clock)) {
				revisions <- theirs.Revision
			}
		}()
	}
	for range min(len(voters), len(voters)/2+1) {
		select {
		case revision := <-revisions:
			if !p.reaches(ctx, revision) {
				return false
			}
		case <-ctx.Done():
			return false
		}
	}
	return true
}

// awaitEveryDisk is needed because a server may apply a change before its own disk has it.
// It returns the servers whose disks did not take it in time, or all of them if it cannot tell which.
func (c *committer) awaitEveryDisk(ctx context.Context, patience time.Duration) (behind []int) {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	// A change can itself end this leadership, as when partitions must move. The group's next leader then has it too.
	call := &rpc.Call{Operation: everyDiskOperation, Name: c.peers.ballot()}
	_, err := c.peers.storeEverywhere(ctx, call)
	for err != nil && clock.Sleep(ctx, retryAfter) {
		if leader := c.peers.host.Leader(); leader != 0 {
			err = c.peers.Read(ctx, leader, call, patience, new(struct{}))
		}
	}
	if err == nil {
		return nil
	}
	var all []int
	for _, member := range c.Cluster.Status().Members {
		if all = append(all, member.Server); member.Lag > 0 {
			behind = append(behind, member.Server)
		}
	}
	if behind == nil {
		return all
	}
	return behind
}

func (p *Peers) ballot() string { return strconv.FormatUint(p.Cluster.Status().Ballot, 10) }

// storeEverywhere confirms all that the group with the call's ballot has committed. Another group may lack some of that.
func (p *Peers) storeEverywhere(ctx context.Context, call *rpc.Call) (any, error) {
	err := p.Cluster.Propose(ctx, nil, true)
	if err == nil && p.ballot() != call.Name {
		err = errUnknownOutcome
	}
	return struct{}{}, err
}

// nothingToRemove adds to absent, so that repeating a removal tells whether it has been confirmed.
func (c Changed) nothingToRemove(absent error) error {
	if len(c.Unconfirmed) == 0 {
		return absent
	}
	return rpc.Fail(rpc.Describe(absent).Status, NotFoundUnconfirmed, "%v; if it was removed, that is not confirmed while servers %v are away", absent, c.Unconfirmed)
}

// otherVersion adds to a conflict, so that repeating a change with if_version tells whether it has been confirmed.
func (c Changed) otherVersion(conflict error) error {
	if len(c.Unconfirmed) == 0 {
		return conflict
	}
	return rpc.Conflict("%v. Servers %v are away, so %s", conflict, c.Unconfirmed, Unconfirmed)
}
