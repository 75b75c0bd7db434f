package host

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// Wishes and proposals may be lost, so they are repeated each tendEvery until they have had their effect.
	tendEvery = 100 * time.Millisecond
	// A node stays for lingerFor once it has lost its seat, so that it can hand over its links and help the others to settle.
	lingerFor = 3 * time.Second
)

// placer belongs to the site's loop.
type placer struct {
	next   clock.Time
	wishes []placement.Wish
	// wholeAt is when no partition was last found to be stranded.
	wholeAt clock.Time
	// The last proposal was to follow from, and was made at proposedAt.
	from       *placement.Table
	proposedAt clock.Time
}

// tendPartitions follows each tick of the site's node. news says that the log has moved on.
func (h *Host) tendPartitions(now clock.Time, news bool) {
	if !news && now < h.placer.next {
		return
	}
	h.placer.next = now.Add(tendEvery)
	site, table := membersOf(h.template.Self, h.site.told), h.site.table
	era := node.EraOf(site)
	if table.Era == era {
		h.placed.Store(table)
	} else {
		h.placed.Store(nil)
	}
	h.seat(now, era, table)
	h.place(now, site, table)
}

// seat makes the nodes that the table places here, and drops the others.
func (h *Host) seat(now clock.Time, era uint64, table *placement.Table) {
	newest := h.newest.Load()
	site := newest.grids[wire.SitePartition].Site
	all := slices.DeleteFunc(slices.Clone(h.Runners()), func(r *Runner) bool {
		// While a new era waits for its table, a node may yet be wanted.
		if r == h.site || table.Of(era, r.Partition).Has(h.template.Self) || table.Era != era && has(site, r.Partition) {
			r.seatedAt = now
		}
		r.dropped.Store(now.Sub(r.seatedAt) > lingerFor)
		return r.Dropped()
	})
	for partition := uint64(1); has(site, partition); partition++ {
		if h.runner(partition) == nil && table.Of(era, partition).Has(h.template.Self) {
			all = append(all, &Runner{Partition: partition, host: h, loop: h.config.NewLoop(), edition: newest, judged: newest, seatedAt: now})
		}
	}
	if table.Era == era && site.Site().IsSplit() && era != 0 {
		h.keepAhead(site, func(partition uint64) bool { return table.Of(era, partition).Has(h.template.Self) })
	}
	made := slices.DeleteFunc(slices.Clone(all), func(r *Runner) bool { return h.runner(r.Partition) == r })
	for _, r := range made {
		r.publish(&node.Status{At: now, Catalog: site, BarrierAt: -clock.Never, MajorityAt: now})
	}
	slices.SortFunc(all, func(a, b *Runner) int { return cmp.Compare(a.Partition, b.Partition) })
	h.setRunners(all)
	for _, r := range made {
		r.loop.Start(r)
	}
}

// wish tells the registry's leader what a partition needs.
func (r *Runner) wish(now clock.Time) {
	if now < r.nextWish {
		return
	}
	r.nextWish = now.Add(tendEvery)
	h, replicas := r.host, r.table.Of(r.Node.Era(), r.Partition)
	w, wishes := r.Node.Wish(now)
	if !wishes || !replicas.Has(h.template.Self) {
		return
	}
	switch w.Changed = replicas.Changed; {
	case !w.Renew && w.Above == 0 && !r.mayMove():
	case h.Leader() == h.template.Self:
		h.takeWish(w)
	case h.Leader() != 0:
		h.template.Out.ToPeer(h.Leader(), &node.Message{Wish: &w})
	}
}

func (h *Host) takeWish(w placement.Wish) {
	h.Offer(wire.SitePartition, func(*node.Node, clock.Time) { h.placer.wishes = append(h.placer.wishes, w) })
}

// place proposes the next table, if this server leads the registry.
func (h *Host) place(now clock.Time, members node.Members, table *placement.Table) {
	p, wishes := &h.placer, h.placer.wishes
	p.wishes = nil
	site := placement.Site{
		Era: node.EraOf(members), Generation: members.Generation, Epoch: h.epoch.Load(),
		Partitions: len(h.Newest().Site.Site().Slices()), Voters: members.Voters.Servers, Centre: h.config.Centre,
		Start:   func(server int) uint64 { return startOf(members, server) },
		Serving: func(server int) bool { return h.site.Node.Serving(now, server) },
	}
	if peers := h.site.Node.Peers(); peers != nil && site.Partitions > 1 {
		peers.SetStanding(replica.Standing{Placed: table.Revision, FieldLinks: h.links.count()})
		site.Unknown = unknownToField(now, peers, site.Voters)
		h.noteMissed(now, peers, site, table)
	}
	site.FencesInForce, site.Healing = h.site.Node.FencesInForce(), h.healing(now, site, table)
	if !table.Stranded(site) {
		p.wholeAt = now
	} else if now.Sub(p.wholeAt) > lingerFor {
		h.template.Out.Renew(site.Generation)
	}
	if site.Epoch == 0 || members.Self.Start == 0 {
		return
	}
	for _, w := range wishes {
		if w.Above != 0 && table.Heeds(site.Era, w) {
			h.template.Out.Renew(w.Above)
		}
	}
	if next, needsEpoch := table.Next(site, wishes); needsEpoch {
		h.config.Resign(site.Epoch)
	} else if next != nil && (table != p.from || now.Sub(p.proposedAt) >= tendEvery) {
		p.from, p.proposedAt = table, now
		h.config.Place(next)
	}
}
