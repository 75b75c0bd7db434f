package node

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// snapshotGap outlasts a robbed server's stop. A field that has sent nothing new for so long is not waited for.
const snapshotGap = 100 * time.Millisecond

// gathering follows the snapshots that a generation begins with. A round that began among them would read and probe
// the sensors that are yet to come, and be refused, and that work would hold the rest of them up.
type gathering struct {
	// heard counts the processes and stations. More are expected until the given time.
	heard int
	until clock.Time
	done  bool
}

func (n *Node) watchSnapshots() {
	g := &n.gathering
	if g.done {
		return
	}
	synced := 0
	for i := range int32(n.store.NumStations()) {
		if n.store.Station(i).Synced {
			synced++
		}
	}
	if heard := synced + len(n.store.Processes); heard > g.heard {
		g.heard, g.until = heard, n.now.Add(snapshotGap)
	}
	g.done = synced == n.store.NumStations() || n.now >= n.fieldDue || g.heard > 0 && n.now >= g.until
}

// awaitsField reports whether the field's snapshots are still coming, or it may yet tell of a later generation, which every disk has lost.
// A reply before that could have a lower version than an earlier one.
func (n *Node) awaitsField() bool {
	return n.now < n.fieldDue && (len(n.store.Processes) == 0 || !n.gathering.done)
}
