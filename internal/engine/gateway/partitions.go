package gateway

import (
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// partitions is what a gateway knows of the others.
type partitions struct {
	// site is nil unless it is split.
	site *inventory.Site
	// highest is the highest generation that any has had.
	highest uint64
	// A follower leaves the checks of a lone server's clock to the site's gateway. remoteWitness is that one's.
	follower, remoteWitness bool
}

// SetSite says where the other stations are. It must follow Use.
func (g *Gateway) SetSite(now clock.Time, site *inventory.Site) {
	if g.site = nil; site.IsSplit() {
		g.site = site
		g.welcomeListed(now)
	}
}

// SetHighest takes the highest generation of any partition, since a station may come from there.
func (g *Gateway) SetHighest(generation uint64) { g.highest = generation }

func (g *Gateway) homeOf(station string) (partition uint64, listed bool) {
	if g.site == nil {
		return 0, false
	}
	return g.site.PartitionOf(station)
}

func (g *Gateway) firstIncarnation(station string) uint64 {
	return wire.FirstIncarnation(max(g.generation, g.highest), g.store.Inventory.Rosters()[station])
}

// implausible looks a station up only if its incarnation is far above the generation's first.
func (g *Gateway) implausible(f *wire.Frame) bool {
	return f.Incarnation >= wire.FirstIncarnation(g.generation, 0)+wire.MaxIncarnations && f.Incarnation >= g.firstIncarnation(f.Station)+wire.MaxIncarnations
}

// RemoteWitness reports whether the processes that check a lone server's clock are on other machines.
func (g *Gateway) RemoteWitness() bool { return g.time.remote || g.remoteWitness }

// Follow has this gateway ask nobody the time. It takes the RemoteWitness of the site's, which does.
func (g *Gateway) Follow(remoteWitness bool) { g.follower, g.remoteWitness = true, remoteWitness }

// Overhear takes only the time from a message to another partition.
func (g *Gateway) Overhear(now, arrived clock.Time, number uint64, up *wire.Up) {
	g.Receive(now, arrived, number, &wire.Up{Process: up.Process, Machine: up.Machine, Echo: up.Echo, Held: up.Held, Clock: up.Clock})
}
