package keeper

import (
	"maps"
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/placement"
)

// The traces of a large move are not told to every server. Their new partition recollects them from a server that holds the old one too.
// If there is none, each server of the old partition hands them over in parts.

// handover is some traces for one partition.
type handover struct {
	departure
	partition, era uint64
	// from is the servers of the partition that they left.
	from []int
}

func (k *Keeper) queueHandovers(f *Findings) {
	if k.config.ServersOf == nil || len(k.node.Replica().Servers())-len(f.servers) < placement.Copies {
		return
	}
	byPartition := map[uint64][]evidence.Trace{}
	for _, trace := range f.Departing {
		byPartition[trace.Partition] = append(byPartition[trace.Partition], trace)
	}
	at := evidence.Moment{Earliest: f.tracedAt, Latest: k.now()}
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		for part := range slices.Chunk(byPartition[partition], k.config.PartSensors) {
			k.handovers = append(k.handovers, handover{departure{at, part}, partition, k.node.Era(), f.servers})
		}
	}
}

// handOver sends at most one part. Those of a new partition wait until it is placed.
func (k *Keeper) handOver() {
	if len(k.handovers) == 0 || k.now() < k.nextHandover {
		return
	}
	k.nextHandover = k.now().Add(k.config.LongestPartGap)
	k.handovers = slices.DeleteFunc(k.handovers, func(h handover) bool {
		shared := slices.ContainsFunc(k.config.ServersOf(h.partition), func(server int) bool { return slices.Contains(h.from, server) })
		return shared || h.era != k.node.Era() || k.now().Sub(h.at.Latest) > traceLife
	})
	if i := slices.IndexFunc(k.handovers, func(h handover) bool { return len(k.config.ServersOf(h.partition)) > 0 }); i >= 0 {
		h := k.handovers[i]
		for _, server := range k.config.ServersOf(h.partition) {
			k.node.TellTraces(server, h.traces, h.at.Earliest)
		}
		k.handovers = slices.Delete(k.handovers, i, i+1)
	}
}
