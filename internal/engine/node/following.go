package node

import (
	"fmt"
	"time"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/engine/node/keeper"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// The node of a partition follows the site's node on the same server. Whatever a reply may show must be within reach of the site's barrier
// first, since a coordinator may have nothing else. So inventories and ledgers come into force at the site, and only then in a partition.

// regainFor is how long a majority that has come back gets to show that it has its evidence.
const regainFor = 300 * time.Millisecond

// lead is what the site's node tells the others.
type lead struct {
	keeper.Lead
	clock                  clock.Testimony
	neighbour              clock.Reading
	remoteWitness, leaving bool
	// missed is the inventory in force, if this server has not built it.
	missed uint64
	fencing
}

func (n *Node) lead() lead {
	var missed uint64
	if n.replica != nil && n.replica.LacksInventory() {
		missed = n.replica.Agreed()
	}
	return lead{n.keeper.Lead(), n.testimony, n.neighbour(), n.gateway.RemoteWitness(), n.leaving, missed, n.fencing()}
}

type following struct {
	site lead
	// testimony is the last that was allowed for. The node was borrowing it, if it had no peers to witness its clock.
	testimony clock.Testimony
	borrowing bool
	// lackedMajorityAt is when a new generation would last have been of no use.
	lackedMajorityAt clock.Time
}

func (n *Node) isSite() bool { return n.Partition == wire.SitePartition }

// EraOf names a generation of the whole site, given its members. Numbers alone can repeat after a founding.
// The members of a partition have it as their Group.
func EraOf(site Members) uint64 {
	return xxhash.Sum64String(fmt.Sprint(site.Group, site.Generation, " ", site.Cluster))
}

func (n *Node) eraOf(m Members) uint64 {
	if n.isSite() {
		return EraOf(m)
	}
	return m.Group
}

// Era is zero until the node has members. The versions of two eras' inventories cannot be compared.
func (n *Node) Era() uint64 { return n.era }

// Follow takes the status of this server's site node.
func (n *Node) Follow(now clock.Time, site *Status) {
	n.site = site.lead
	n.keeper.Follow(n.site.Lead)
	n.gateway.Follow(n.site.remoteWitness)
	if n.replica == nil {
		return
	}
	if n.site.Era != n.era {
		n.site.Version, n.site.missed = 0, 0
	} else if n.isBelow(n.site.fenceOf(n.Partition)) {
		n.replica.Outdate()
	}
	if n.replica.InForce(max(n.site.Version, n.site.missed)); n.site.leaving && n.site.Era == n.era && !n.leaving {
		n.Leave(now)
	}
}

// WantCheck has the site's node check the clock by a time, for this server's other nodes.
func (n *Node) WantCheck(by clock.Time) { n.checkForOthers = by }

// SetHighest takes the highest generation of any partition.
func (n *Node) SetHighest(generation uint64) { n.gateway.SetHighest(generation) }

// settleClock returns the time that the witnesses have found to be lost. A partition on a lone server borrows the site's, which hear the whole field.
// Its own stations might all be on the server's machine, and each request for the time has a cost.
func (n *Node) settleClock() (loss clock.Loss, found bool) {
	was, last := n.borrowing, n.testimony
	if n.borrowing = !n.isSite() && n.replica != nil && n.replica.Alone(); !n.borrowing {
		n.hearNeighbour()
		loss, found = n.witnesses.Settle(n.now)
		n.testimony.Note(n.witnesses, loss)
		return loss, found
	}
	if n.testimony = n.site.clock; !was {
		last = n.testimony
		n.witnesses.GiveUp()
	}
	return n.witnesses.Follow(n.now, last, n.testimony)
}

// Wish is what a partition's node has to tell the registry's leader, if anything. The caller says which state of the table it is about.
func (n *Node) Wish(now clock.Time) (w placement.Wish, has bool) {
	switch w = (placement.Wish{Era: n.era, Partition: n.Partition}); {
	case n.replica == nil:
		return w, false
	case n.fieldIsAhead():
		w.Above = n.fieldGeneration
	case now.Sub(n.touchedAt) > renewAfter && now.Sub(n.lackedMajorityAt) > regainFor:
		w.Renew = true
	default:
		return w, n.Answering(now) && n.replica.Settled()
	}
	return w, true
}

// Serving reports whether a server has caught up, and is heard.
func (n *Node) Serving(now clock.Time, server int) bool {
	return n.replica != nil && n.replica.Serving(now, server) && n.replica.Silence(now, server) < replica.SuspectAfter
}
