package admin

import (
	"context"
	"log/slog"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

const splitOperation, splitPoll = "split", 250 * time.Millisecond

// KeepSplit has the leader split the partitions that have become too large, until ctx ends. A whole file is split as it is applied,
// so this is for a site that was stored by an earlier release, whose size of partitions has changed, or whose sensors have moved.
func (a *Admin) KeepSplit(ctx context.Context) {
	call := &rpc.Call{Operation: splitOperation, Caller: "the leader"}
	for settled := uint64(0); clock.Sleep(ctx, splitPoll); {
		state := a.Registry.State()
		if a.host.Leader() != a.Self || state.InventoryVersion == 0 || state.LastChange == settled || !state.MayNeedSplit(a.PartitionSize) || a.Cluster.Status().Withdrawn() {
			continue
		}
		state, _, err := a.committer.commit(ctx, call, func(state *registry.State) (*registry.Change, error) { return state.NewSplit(a.PartitionSize) })
		if err == nil {
			settled = state.LastChange
		} else if ctx.Err() == nil {
			slog.Warn("could not split the site's partitions yet", "cause", err)
			clock.Sleep(ctx, majorityWait)
		}
	}
}
