// Package keeper holds what must outlast one node's evidence: the breaches of limits and rates, and the traces of sensors that move.
// It brings them from a store to the log and to the other servers, and back to every later store. This work is rare.
//
// The invariant: no reply shows a breach that a later one could deny. Until the ledger in force has it, that side of its sensor is open.
package keeper

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// Node is all that a keeper may know of its node, or have it do.
type Node interface {
	// Now is the time of the call in hand.
	Now() clock.Time
	// Store and Replica are nil until the registry has admitted this start.
	Store() *evidence.Store
	Replica() *replica.Replica
	// Site and Version are of the inventory in force.
	Site() *inventory.Site
	Version() uint64
	Era() uint64
	Ready(now clock.Time) bool
	Serving(server int) bool

	// Amend proposes an entry for the log if this server leads the registry, and reports whether it does.
	Amend(a *breach.Amendment) (leads bool)
	// PassOn has another server propose it.
	PassOn(server int, a *breach.Amendment)
	// TellUnlogged, TellTraces and AskTraces reach the other's HearUnlogged, HearTraces and Recollect.
	TellUnlogged(server int, a *breach.Amendment)
	TellTraces(server int, traces []evidence.Trace, tracedAt clock.Time)
	AskTraces(server, from int)
	// Append adds a batch to this server's stream.
	Append(b *evidence.Batch)
	// Logged says that a later ledger is in force.
	Logged()
	Alarm(name, text string)
}

// Config describes a Keeper.
type Config struct {
	Self      int
	Partition uint64
	// ServersOf, unless it is nil, lists those that hold a partition.
	ServersOf func(partition uint64) []int
	// Traces travel as copies do: in parts of PartSensors, which leave from PartGap to LongestPartGap apart.
	PartSensors             int
	PartGap, LongestPartGap time.Duration
}

// Keeper belongs to one node, and runs on its goroutine.
type Keeper struct {
	config Config
	node   Node
	// site is empty in the site's own keeper.
	site Lead
	// recalled is as in SetRecalled.
	recalled []*breach.Ledger
	ledgers
	finding
	amending     amending
	stretching   stretching
	unlogged     unlogged
	remote       remoteBreaches
	recollecting map[int]recollecting
}

// New returns a keeper that knows of no breach.
func New(now clock.Time, config Config, node Node) *Keeper {
	k := &Keeper{config: config, node: node, recollecting: map[int]recollecting{}}
	k.ledger, k.fromLog, k.unlogged.breaches = &breach.Ledger{}, &breach.Ledger{}, &breach.Ledger{}
	k.nextListing, k.nextEnds, k.nextExpiry, k.nextHandover = now, now, now, now
	return k
}

// Lead is what the site's keeper tells those of the partitions on its server.
type Lead struct {
	Era, Version     uint64
	stableRevision   uint64
	ledger, unlogged *breach.Ledger
	departures       *[]*departure
}

// Lead is never changed, so any goroutine may read it.
func (k *Keeper) Lead() Lead {
	return Lead{k.node.Era(), k.node.Version(), k.stableRevision, k.ledger, k.unlogged.breaches, k.departures}
}

// Follow takes the Lead of the site's keeper.
func (k *Keeper) Follow(site Lead) {
	k.site, k.departures = site, site.departures
	switch {
	case k.node.Replica() == nil:
	case site.Era != k.node.Era():
		k.site.Version, k.site.stableRevision = 0, 0
	default:
		k.Know(site.ledger)
	}
}

type edition struct {
	site    *inventory.Site
	version uint64
}

func (k *Keeper) edition() edition       { return edition{k.node.Site(), k.node.Version()} }
func (k *Keeper) now() clock.Time        { return k.node.Now() }
func (k *Keeper) store() *evidence.Store { return k.node.Store() }
func (k *Keeper) isSite() bool           { return k.config.Partition == wire.SitePartition }

func (k *Keeper) others(yield func(server int) bool) {
	for _, server := range k.node.Replica().Servers() {
		if server != k.config.Self && !yield(server) {
			return
		}
	}
}
