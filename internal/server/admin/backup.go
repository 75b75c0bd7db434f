package admin

import (
	"context"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// Backup returns the file that holds a state of this cluster.
func (a *Admin) Backup(state *registry.State) (*registry.BackupFile, error) {
	if state.InventoryVersion == 0 {
		return nil, rpc.Conflict("this cluster has no inventory to back up")
	}
	if a.BesideTheLog != nil {
		state = state.WithBreaches(a.BesideTheLog())
	}
	status := a.Cluster.Status()
	return state.BackupFile(cluster.Origin{Clusters: status.Lineage(), Group: status.Group, Epoch: status.ReachedEpoch})
}

// StateOnDisk is all that this server has stored. A server that has restarted applies none of that until it has a leader.
func (a *Admin) StateOnDisk(ctx context.Context) (*registry.State, error) {
	a.replaying.Lock()
	defer a.replaying.Unlock()
	return registry.Read(func(scratch *registry.Registry) error {
		if err := a.Cluster.Replay(ctx, scratch); err != nil {
			return clusterError(err)
		}
		return nil
	})
}

// AwaitLeader waits out an election, and reports whether this server then follows a leader.
func (a *Admin) AwaitLeader(ctx context.Context) bool {
	ctx, cancel := context.WithTimeout(ctx, ReadTimeout)
	defer cancel()
	for !a.Cluster.Ready() {
		if !clock.Sleep(ctx, retryAfter) {
			return false
		}
	}
	return true
}
