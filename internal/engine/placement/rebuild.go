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

func (r *Replicas) isLost(h *Healing) bool {
	lost := 0
	for _, s := range r.Seats {
		lost += oneIf(h.lost(s.Server))
	}
	return 2*lost >= len(r.Seats)
}

// rebuilt begins a void partition again on servers that are running. All of them start empty, since a survivor may lack what was acknowledged.
func (t *Table) rebuilt(r Replicas, site Site) Replicas {
	gone := func(server int) bool { return !site.Serving(server) || site.Healing.lost(server) }
	servers := t.filled(nil, min(Copies, len(site.Voters)), &r, site, gone)
	if slices.ContainsFunc(servers, gone) && len(site.Voters) > Copies {
		return r // A majority of so many is enough, so one of them was only late with a beat.
	}
	return t.found(site, t.seats(servers), r.Fence)
}
