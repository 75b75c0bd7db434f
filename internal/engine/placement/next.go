package placement

import (
	"cmp"
	"slices"
)

// Site is the cluster as the registry's leader sees it.
type Site struct {
	Era, Generation uint64
	// Epoch is the leader's own. Generations are epochs, so that the site's next is never below a partition's.
	Epoch uint64
	// Partitions counts those of the inventory, with partition 0.
	Partitions int
	// Voters is in order.
	Voters []int
	// Start is a server's latest, or zero.
	Start func(server int) uint64
	// Serving reports whether a server is running and has caught up.
	Serving func(server int) bool
	// Centre is empty where it is not known. It may be nil.
	Centre func(server int) string
}

// Next returns the table to propose, or nil. needsEpoch says that only a leader with a higher epoch can do what is due.
func (t *Table) Next(site Site, wishes []Wish) (next *Table, needsEpoch bool) {
	next = &Table{Revision: t.Revision + 1, Era: site.Era, Highest: t.Highest, Centres: t.centresOf(site)}
	wishes = slices.DeleteFunc(slices.Clone(wishes), func(w Wish) bool { return !t.Heeds(site.Era, w) })
	switch {
	case t.Era != site.Era && site.Partitions <= 1:
		return nil, false
	case t.Era != site.Era && site.Generation > t.Highest:
		next.Highest = site.Generation
	case t.Era != site.Era || slices.ContainsFunc(wishes, func(w Wish) bool { return w.Renew }):
		if next.Highest = site.Epoch; site.Epoch <= t.Highest {
			return nil, true
		}
	}
	if t.Era == site.Era {
		next.Partitions = slices.Clone(t.Partitions)
	}
	for len(next.Partitions)+1 < site.Partitions {
		var seats []Seat
		for _, server := range next.home(uint64(len(next.Partitions)+1), site.Voters) {
			seats = append(seats, Seat{server, next.Revision})
		}
		next.Partitions = append(next.Partitions, next.found(site, seats))
	}
	for i, r := range next.Partitions {
		partition := uint64(i + 1)
		wished := func(renew bool) bool { return slices.Contains(wishes, Wish{site.Era, partition, r.Changed, renew, 0}) }
		if wished(true) {
			next.Partitions[i] = next.found(site, r.Seats)
		} else if r.Changed != next.Revision && t.MayMove(partition, site.Voters) {
			next.Partitions[i] = r.step(site, t.home(partition, site.Voters), next.Revision, wished(false))
		}
	}
	if slices.Equal(next.Centres, t.Centres) && !slices.ContainsFunc(next.Partitions, func(r Replicas) bool { return r.Changed == next.Revision }) {
		return nil, false
	}
	return next, false
}

func (t *Table) found(site Site, seats []Seat) Replicas {
	r := Replicas{Generation: t.Highest, Founded: t.Revision, Changed: t.Revision, Seats: seats}
	for _, s := range seats {
		r.Founders = append(r.Founders, Founder{s.Server, site.Start(s.Server)})
	}
	return r
}

// MayMove reports whether a partition is away from its home, and has its turn. One that is on a removed server does not wait.
func (t *Table) MayMove(partition uint64, voters []int) bool {
	if r := &t.Partitions[partition-1]; r.voting(voters) < len(r.Seats) {
		return true
	}
	for p := uint64(1); p <= partition; p++ {
		if !slices.Equal(t.Partitions[p-1].Servers(), t.home(p, voters)) {
			return p == partition
		}
	}
	return false
}

// step adds one seat or takes one away, once the last step has settled.
func (r Replicas) step(site Site, wanted []int, revision uint64, settled bool) Replicas {
	without := func(leaves func(Seat) bool) bool {
		i := slices.IndexFunc(r.Seats, leaves)
		if i >= 0 {
			r.Seats, r.Changed = slices.Delete(slices.Clone(r.Seats), i, i+1), revision
		}
		return i >= 0
	}
	removed := func(s Seat) bool { return !slices.Contains(site.Voters, s.Server) }
	switch {
	case r.Changed != r.Founded && without(func(s Seat) bool { return s.Since == r.Changed && removed(s) }):
		// That step may never settle. To undo it leads back to a list that had.
	case !settled:
	case len(r.Seats) <= len(wanted):
		if i := slices.IndexFunc(wanted, func(server int) bool { return !r.Has(server) && site.Serving(server) }); i >= 0 {
			r.Seats, r.Changed = append(slices.Clone(r.Seats), Seat{wanted[i], revision}), revision
			slices.SortFunc(r.Seats, func(a, b Seat) int { return cmp.Compare(a.Server, b.Server) })
		}
	case without(removed):
	case !slices.ContainsFunc(wanted, func(server int) bool { return r.Has(server) && !site.Serving(server) }):
		without(func(s Seat) bool { return !slices.Contains(wanted, s.Server) })
	}
	return r
}

func (r *Replicas) voting(voters []int) (n int) {
	for _, s := range r.Seats {
		if slices.Contains(voters, s.Server) {
			n++
		}
	}
	return n
}

// Stranded reports whether so many of some partition's servers have been removed that it has no majority without them.
// Unless they are still running, only a new era can place it again.
func (t *Table) Stranded(site Site) bool {
	return t.Era == site.Era && slices.ContainsFunc(t.Partitions, func(r Replicas) bool { return 2*r.voting(site.Voters) <= len(r.Seats) })
}
