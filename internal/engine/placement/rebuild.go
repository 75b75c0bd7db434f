package placement

import "slices"

// Fences gives, by partition, the lowest generation that still counts. It is nil if none has been rebuilt in that era.
func (t *Table) Fences(era uint64) (fences []uint64) {
	for i := 0; era == t.Era && i < len(t.Partitions); i++ {
		if fence := t.Partitions[i].Fence; fence != 0 {
			fences = append(append(fences, make([]uint64, i+1-len(fences))...), fence)
		}
	}
	return fences
}

// IsVoid reports whether the partition's generation has been given up, and the next has yet to begin.
func (r *Replicas) IsVoid() bool { return r != nil && r.Generation < r.Fence }

// fails reports whether a seat is of no use: its server is lost, or has never learned of it.
func (h *Healing) fails(r *Replicas, s Seat) bool {
	return h.lost(s.Server) || h.acts() && h.behind(s.Server) && h.placed[s.Server] < max(s.Since, r.Founded)
}

// reaches reports whether a server has links to a majority of a partition's seats, of which only some are of use.
func (h *Healing) reaches(server int, useful []int, seats int) bool {
	return 2*(len(useful)-h.cuts(server, useful...)) > seats
}

// works reports whether one of the useful servers could answer for the partition.
func (h *Healing) works(useful []int, seats int) bool {
	return slices.ContainsFunc(useful, func(server int) bool { return h.reaches(server, useful, seats) })
}

// useful lists the servers whose seats do not fail. Those that are spared count in any case.
func (h *Healing) useful(r *Replicas, spared ...int) (servers []int) {
	for _, s := range r.Seats {
		if !h.fails(r, s) || slices.Contains(spared, s.Server) {
			servers = append(servers, s.Server)
		}
	}
	return servers
}

// needsRebuild reports whether a partition does not work, and would on its successors.
// A server that is good enough to be among those is not held against it, or it would be given up for nothing.
func (t *Table) needsRebuild(r *Replicas, site Site) bool {
	h := site.Healing
	if !h.acts() || h.works(h.useful(r), len(r.Seats)) {
		return false
	}
	servers, running := t.successors(r, site)
	spared := slices.DeleteFunc(slices.Clone(servers), func(server int) bool { return !site.Serving(server) })
	return running && h.works(servers, len(servers)) && !h.works(h.useful(r, spared...), len(r.Seats))
}

// successors is the best servers to rebuild a partition on, and whether enough of them are running.
func (t *Table) successors(r *Replicas, site Site) (servers []int, running bool) {
	stopped := func(server int) bool { return !site.Serving(server) }
	servers = t.filled(nil, min(Copies, len(site.Voters)), r, site, func(server int) int {
		return 2*oneIf(stopped(server)) + oneIf(site.Healing.away(server) || site.Healing.behind(server))
	})
	// A majority of more than three is enough, so one that seems stopped was only late with a beat.
	return servers, len(site.Voters) <= Copies || !slices.ContainsFunc(servers, stopped)
}

// rebuilt begins a void partition again. All its servers start empty, since a survivor may lack what was acknowledged.
func (t *Table) rebuilt(r Replicas, site Site) Replicas {
	if servers, running := t.successors(&r, site); running {
		return t.found(site, t.seats(servers), r.Fence)
	}
	return r
}
