package admin

import (
	"context"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/custody"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// ProcessStopped is an operator's word that a field process reads no device any more.
const ProcessStopped = "POST /v1/processes/{name}/stopped"

// Waiting lists the stations whose devices are not read yet.
func (p *Peers) Waiting() []custody.Wait {
	return p.Registry.CustodyIn(p.Registry.State(), p.host.Secured()).Awaited
}

// someWaiting tells only of the processes that are away.
func (p *Peers) someWaiting(ctx context.Context) []custody.Wait {
	const most = 10
	waiting := onceSettled(ctx, p.Waiting)
	return waiting[:min(len(waiting), most)]
}

// onceSettled gives a process that is linked the time to let go. That is longer for more stations, and while some still are being let go.
func onceSettled(ctx context.Context, look func() []custody.Wait) []custody.Wait {
	const letGoWithin, forEach, longest, lookEvery = 3 * time.Second, 500 * time.Microsecond, time.Minute, 100 * time.Millisecond
	waiting, began := look(), time.Now()
	patience, fewest := letGoWithin+time.Duration(len(waiting))*forEach, len(waiting)
	for fellAt := began; len(waiting) > 0 && time.Since(fellAt) < patience && time.Since(began) < longest && clock.Sleep(ctx, lookEvery); {
		if waiting = look(); len(waiting) < fewest {
			fewest, fellAt = len(waiting), time.Now()
		}
	}
	return waiting
}

func (a *Admin) processStopped(ctx context.Context, call *rpc.Call) (_ any, err error) {
	var done Assigned
	done.Changed, err = a.committer.change(ctx, call, func(state *registry.State) (*registry.Change, error) {
		// Below level 3 the ledger is empty.
		if done.Stations = len(state.Custody.ReadBy(call.Name)); !state.Custody.IsSwayedBy(call.Name) {
			return nil, nil
		}
		return &registry.Change{Stopped: call.Name}, nil
	})
	if err == nil {
		done.Waiting = a.Peers.someWaiting(ctx)
	}
	return done, err
}

// seedCustody keeps a process that is away from being forgotten with the disks. The cluster that made the backup knows better.
func (r *restoring) seedCustody() (err error) {
	if r.state.InventoryVersion > 0 && !r.foreign() {
		return nil
	}
	if r.change.Restore.Custody, err = custody.Load(r.saved.Custody); err != nil {
		return rpc.Mistake("bad_backup", "its record of who reads which devices cannot be read: %v", err)
	}
	return nil
}
