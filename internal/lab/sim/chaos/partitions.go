package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/base/gobs"
	"halden.example/bracket/internal/engine/host"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
)

const (
	// Regroup moves some stations to other partitions, or splits a site that has only one.
	Regroup workload.Kind = "regroup"
	// Stall keeps one of a server's nodes, or its coordinator, from its turns, while the rest of the server runs.
	Stall workload.Kind = "stall"
)

const (
	// mostPartitions does not count the site's own.
	mostPartitions = 4
	// stalledRoom is how many inputs a stalled loop queues. It is small, so that some stalls lose messages and others do not.
	stalledRoom = 256
)

func newTrialWorld(site Site, divided bool, healed time.Duration) *World {
	if !divided {
		return NewWorld(site)
	}
	faults := site.divide(healed)
	w := NewWorld(site)
	w.traceHomes()
	for _, f := range faults {
		w.Inject(f)
	}
	return w
}

// divide gives a trial's site its partitions and centres, and returns the faults that go with those.
// It has dice of its own, so that the rest of the trial is that of the same seed with one partition.
func (site *Site) divide(healed time.Duration) (faults []workload.Fault) {
	d := dice{rand.New(rand.NewPCG(site.Seed, 3))}
	draw := func(kind workload.Kind) {
		f := workload.Fault{At: time.Duration(d.Int64N(int64(healed))), Kind: kind, Server: 1 + d.IntN(site.Servers)}
		f.For = min(healed-f.At, d.between(20*time.Millisecond, 8*time.Second))
		faults = append(faults, f)
	}
	if d.IntN(5) == 0 {
		draw(Regroup)
	} else {
		site.Split = d.regrouped(inventory.SiteOf(site.Inventory))
	}
	count := oneOf(d, 3, site.Servers+site.Spares)
	if centres := inTurn(site.Servers+site.Spares, count, oneOf(d, 0, 0, 10*time.Millisecond)); site.Centres.OfServer == nil {
		site.Centres = centres
	}
	for range d.IntN(6) {
		draw(oneOf(d, Regroup, Regroup, Stall, Stall, workload.LoseCentre))
	}
	return faults
}

// regrouped moves every station of a site that is not split, and otherwise one or two.
func (d dice) regrouped(site *inventory.Site) *inventory.Site {
	var stations []inventory.Station
	for _, slice := range site.Slices() {
		stations = append(stations, slice.Stations...)
	}
	moves, made, most := map[string]uint64{}, len(site.Slices())-1, mostPartitions
	if site.IsSplit() {
		stations = []inventory.Station{oneOf(d, stations...), oneOf(d, stations...)}[:1+d.IntN(2)]
	} else {
		most = oneOf(d, 1, 2, 2, 3, 3, 4, 4)
	}
	for _, station := range slices.Compact(stations) {
		partition := min(1+d.IntN(most), made+1)
		moves[station.Name], made = uint64(partition), max(made, partition)
	}
	return mustCode(site.Moved(moves))
}

func (w *World) regroup() {
	site := dice{w.random}.regrouped(w.catalog.Site())
	if w.editions != nil {
		w.editions.add(w.whole)
	}
	w.publish(site)
	w.traceHomes()
}

func (w *World) traceHomes() {
	for partition, slice := range w.catalog.Site().Slices() {
		w.tracef("inventory %d has %v in partition %d", w.version, slice.Stations, partition)
	}
}

func (s *server) stall() (mend func()) {
	l := s.life
	if l == nil {
		return func() {}
	}
	stalled, name := &l.siteLoop.stalled, "the site's node"
	switch i := s.world.random.IntN(len(l.loops) + 2); {
	case i < len(l.loops):
		stalled, name = &l.loops[i].stalled, fmt.Sprint("partition ", l.loops[i].runner.Partition)
	case i == len(l.loops):
		stalled, name = &l.coordinatorStalled, "the coordinator"
	}
	s.world.tracef("%s stalls", name)
	*stalled++
	return func() { *stalled-- }
}

func (l *nodeLoop) Start(r *host.Runner) { l.runner, l.loops = r, append(l.loops, l) }

func (l *nodeLoop) Offer(input host.Input) bool {
	room := l.stalled == 0 || len(l.inbox) < stalledRoom
	if room {
		l.Feed(input)
	}
	return room
}

// tickPartitions gives each its turn, in an order that the seed decides.
func (l *life) tickPartitions(now clock.Time) {
	l.loops = slices.DeleteFunc(l.loops, func(loop *nodeLoop) bool { return loop.runner.Dropped() })
	l.world.random.Shuffle(len(l.loops), func(i, j int) { l.loops[i], l.loops[j] = l.loops[j], l.loops[i] })
	for _, loop := range l.loops {
		if loop.turn(loop.runner) {
			l.checkClocks(now, loop.runner.Node)
		}
	}
}

func (l *life) place(table *placement.Table) {
	l.world.tracef("server %d proposes %+v", l.number, *table)
	l.member.ProposeFleeting(mustCode(gobs.Encode(tableEntry, table, 0)))
}

// demandPlacement is for a healed site, whose replicas must all have finished moving to its present servers.
func (w *World) demandPlacement() error {
	members := w.Members()
	for partition := uint64(1); partition < uint64(len(w.catalog.Site().Slices())); partition++ {
		ready := slices.DeleteFunc(slices.Clone(members), func(server int) bool {
			h := w.servers[server-1].life.host
			return !slices.Contains(h.Servers(partition), server) ||
				!slices.ContainsFunc(h.Runners(), func(r *host.Runner) bool { return r.Partition == partition && r.Status().Ready })
		})
		if len(ready) != min(3, len(members)) {
			return fmt.Errorf("the healed site has partition %d ready on servers %v of %v", partition, ready, members)
		}
	}
	return nil
}

// stationsAt is how many stations of this server's partitions talk through each server. It is nil unless the server is ready.
func (l *life) stationsAt() map[int]int {
	report := l.Node.Report(l.now())
	if report == nil {
		return nil
	}
	for _, loop := range l.loops {
		if n := loop.runner.Node; n != nil && n.Ready(l.now()) {
			for server, stations := range n.Report(l.now()).StationsAt {
				report.StationsAt[server] += stations
			}
		}
	}
	return report.StationsAt
}
