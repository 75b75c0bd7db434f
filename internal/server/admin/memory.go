package admin

import (
	"context"
	"fmt"
	"math"
	"sync"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/rpc"
)

const (
	memoryOperation = "memory"
	// fileCopies is how many times over a leader holds a file's text, between the request and the log.
	fileCopies = 12
	// Any server has room for smallNeed, so the others are not asked about that.
	smallNeed = 64 << 20
)

// memoryFor is about the peak of a leader that replaces one such inventory with another, as measured with its garbage.
func memoryFor(e inventory.Extent, servers int) uint64 {
	const perSensor, perHeldSensor, perHeldStation, perCell, perValue = 300, 2500, 4500, 12, 100
	held := uint64(e.Sensors)*perHeldSensor + uint64(e.Stations)*perHeldStation
	if e.Sensors > inventory.LargestWhole {
		held = held * placement.Copies / uint64(max(servers, placement.Copies))
	}
	return held + uint64(e.Sensors)*uint64(perSensor+e.Labels*perCell) + uint64(e.Values)*perValue + uint64(e.FileBytes)*fileCopies
}

func (a *Admin) tellMemory(context.Context, *rpc.Call) (any, error) { return a.Memory, nil }

// leastMemory is that of the smallest server that tells it. Any server may come to lead, and each holds the whole inventory.
func (a *Admin) leastMemory(ctx context.Context) uint64 {
	var taking sync.Mutex
	least := uint64(math.MaxInt64)
	take := func(memory uint64) {
		taking.Lock()
		defer taking.Unlock()
		if memory > 0 {
			least = min(least, memory)
		}
	}
	take(a.Memory)
	a.Peers.OnEveryServer(func(member cluster.MemberStatus) {
		var told uint64
		_ = a.Peers.Read(ctx, member.Server, &rpc.Call{Operation: memoryOperation}, ReadTimeout, &told) // It then stays zero.
		take(told)
	})
	return least
}

// LargestFile is the most bytes of a whole inventory or a backup that the servers have memory for.
func (a *Admin) LargestFile(ctx context.Context, operation string) int64 {
	if isRebuild(operation, a.Registry.State().Site) {
		return math.MaxInt64
	}
	return int64(a.leastMemory(ctx) / fileCopies)
}

// isRebuild spares a restore the limits. A site has run on the backup, the estimates are generous, and a refusal would leave that site down.
func isRebuild(operation string, present *inventory.Site) bool {
	return operation == Restore && present.Size() == 0
}

// room refuses an inventory that the servers have no memory for, unless it is about as large as the present one, or smaller.
func (a *Admin) room(ctx context.Context, call *rpc.Call, present *inventory.Site) sheet.Room {
	if isRebuild(call.Operation, present) {
		return func(inventory.Extent) error { return nil }
	}
	servers, memory := len(a.Cluster.Status().Members), sync.OnceValue(func() uint64 { return a.leastMemory(ctx) })
	known := memoryFor(present.Extent(), servers) + smallNeed
	return func(e inventory.Extent) error {
		if need := memoryFor(e, servers); need > known && need > memory() {
			return fmt.Errorf("this inventory needs servers with at least %d MiB of memory, and the smallest has %d; make it smaller, or give them more", need>>20+1, memory()>>20)
		}
		return nil
	}
}
