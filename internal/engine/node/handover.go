package node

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

func (n *Node) queueHandovers(f *Findings) {
	if n.ServersOf == nil || len(n.replica.Servers())-len(f.servers) < placement.Copies {
		return
	}
	byPartition := map[uint64][]evidence.Trace{}
	for _, trace := range f.Departing {
		byPartition[trace.Partition] = append(byPartition[trace.Partition], trace)
	}
	at := evidence.Moment{Earliest: f.tracedAt, Latest: n.now}
	for _, partition := range slices.Sorted(maps.Keys(byPartition)) {
		for part := range slices.Chunk(byPartition[partition], copySensors) {
			n.handovers = append(n.handovers, handover{departure{at, part}, partition, n.era, f.servers})
		}
	}
}

// handOver sends at most one part. Those of a new partition wait until it is placed.
func (n *Node) handOver() {
	if len(n.handovers) == 0 || n.now < n.nextHandover {
		return
	}
	n.nextHandover = n.now.Add(longestPartGap)
	n.handovers = slices.DeleteFunc(n.handovers, func(h handover) bool {
		shared := slices.ContainsFunc(n.ServersOf(h.partition), func(server int) bool { return slices.Contains(h.from, server) })
		return shared || h.era != n.era || n.now.Sub(h.at.Latest) > traceLife
	})
	if i := slices.IndexFunc(n.handovers, func(h handover) bool { return len(n.ServersOf(h.partition)) > 0 }); i >= 0 {
		h := n.handovers[i]
		for _, server := range n.ServersOf(h.partition) {
			n.Out.ToPeer(server, &Message{Departing: h.traces, TracedAt: h.at.Earliest, Era: n.era})
		}
		n.handovers = slices.Delete(n.handovers, i, i+1)
	}
}
