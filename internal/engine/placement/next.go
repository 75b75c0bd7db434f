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
	// Unknown is the servers that some field processes lack a link to, as when they have just been added.
	Unknown []int
	// Centre is empty where it is not known. It may be nil.
	Centre func(server int) string
	// FencesInForce says that a majority of the servers knows all of the table's, so that every later barrier brings them.
	FencesInForce bool
	// Healing is nil below level 2.
	Healing *Healing
}

// Next returns the table to propose, or nil. needsEpoch says that only a leader with a higher epoch can do what is due.
func (t *Table) Next(site Site, wishes []Wish) (next *Table, needsEpoch bool) {
	next = &Table{Revision: t.Revision + 1, Era: site.Era, Highest: t.Highest, Centres: t.centresOf(site), Absent: t.absentIn(site), History: t.History}
	wishes = slices.DeleteFunc(slices.Clone(wishes), func(w Wish) bool { return !t.Heeds(site.Era, w) })
	rebuilds := site.FencesInForce && slices.ContainsFunc(t.Partitions, func(r Replicas) bool { return r.IsVoid() })
	switch {
	case t.Era != site.Era && site.Partitions <= 1:
		return nil, false
	case t.Era != site.Era && site.Generation > t.Highest:
		next.Highest = site.Generation
	case t.Era != site.Era || rebuilds || slices.ContainsFunc(wishes, func(w Wish) bool { return w.Renew }):
		if next.Highest = site.Epoch; site.Epoch <= t.Highest {
			return nil, true
		}
	}
	if t.Era == site.Era {
		next.Partitions = slices.Clone(t.Partitions)
	}
	next.tend(site, wishes)
	for len(next.Partitions)+1 < site.Partitions {
		partition := uint64(len(next.Partitions) + 1)
		// The field may still be connecting to servers that have just started.
		known := func(server int) bool { return len(t.Partitions) == 0 || t.Of(t.Era, partition).Has(server) }
		next.Partitions = append(next.Partitions, next.found(site, next.seats(next.wanted(partition, site, known)), 0))
	}
	changed := slices.ContainsFunc(next.Partitions, func(r Replicas) bool { return r.Changed == next.Revision })
	if !changed && slices.Equal(next.Centres, t.Centres) && slices.Equal(next.Absent, t.Absent) {
		return nil, false
	}
	return next, false
}

// tend takes each partition of a new table one step further. Those that are only away from home take turns.
func (t *Table) tend(site Site, wishes []Wish) {
	turnIsFree := true
	for i, was := range t.Partitions {
		partition, r := uint64(i+1), &t.Partitions[i]
		wished := func(renew bool) bool {
			return slices.Contains(wishes, Wish{site.Era, partition, was.Changed, renew, 0})
		}
		wanted := t.wanted(partition, site, r.Has)
		heals := t.leavesAbsent(r, wanted)
		switch {
		case r.IsVoid() && site.FencesInForce:
			*r = t.rebuilt(was, site)
		case r.IsVoid():
		case wished(true):
			*r = t.found(site, r.Seats, r.Fence)
		case r.Changed != r.Founded && r.drop(t.Revision, func(s Seat) bool { return s.Since == r.Changed && site.cannotJoin(&was, s) }):
			// That step may never settle. To undo it leads back to a list that had.
		case t.needsRebuild(r, site):
			r.Fence, r.Changed = r.Generation+1, t.Revision
			t.markLost(r, site)
		case wished(false) && (turnIsFree || heals || r.voting(site.Voters) < len(r.Seats)):
			t.step(r, site, wanted, heals)
		}
		turnIsFree = turnIsFree && (heals || slices.Equal(was.Servers(), wanted))
		if site.Healing != nil {
			t.History = t.History.with(partition, &was, r, site.Healing.UnixMs)
		}
	}
}

func (s *Site) isGone(server int) bool {
	return !slices.Contains(s.Voters, server) || s.Healing.lost(server)
}

// cannotJoin reports whether a newcomer's copy will never end. It needs a majority of the other seats.
func (s *Site) cannotJoin(r *Replicas, newcomer Seat) bool {
	others := slices.DeleteFunc(s.Healing.useful(r), func(server int) bool { return server == newcomer.Server })
	cut := s.Healing.acts() && r.Newcomer() != 0 && s.isCutFrom(newcomer.Server, others, len(r.Seats)-1)
	return cut || s.isGone(newcomer.Server) || s.Healing.fails(r, newcomer)
}

// isCutFrom reports whether a server would lack a majority of a partition's seats, and a link is to blame.
func (s *Site) isCutFrom(server int, useful []int, seats int) bool {
	return s.Healing.cuts(server, useful...) > 0 && !s.Healing.reaches(server, useful, seats)
}

func (t *Table) seats(servers []int) (seats []Seat) {
	for _, server := range servers {
		seats = append(seats, Seat{server, t.Revision})
	}
	return seats
}

func (t *Table) found(site Site, seats []Seat, fence uint64) Replicas {
	r := Replicas{Generation: t.Highest, Founded: t.Revision, Changed: t.Revision, Seats: seats, Fence: fence}
	for _, s := range seats {
		r.Founders = append(r.Founders, Founder{s.Server, site.Start(s.Server)})
	}
	return r
}

// MayMove reports whether the leader can have a use for a partition's word that it has settled.
// While no server is absent, that is if it is on a removed one, or is the first that is away from its home.
func (t *Table) MayMove(partition uint64, voters []int) bool {
	if r := &t.Partitions[partition-1]; r.voting(voters) < len(r.Seats) || len(t.Absent) > 0 {
		return true
	}
	for p := uint64(1); p <= partition; p++ {
		if !slices.Equal(t.Partitions[p-1].Servers(), t.home(p, voters)) {
			return p == partition
		}
	}
	return false
}

// step adds one seat or takes one away. The last step must have settled.
func (t *Table) step(r *Replicas, site Site, wanted []int, heals bool) {
	unwanted := func(s Seat) bool { return !slices.Contains(wanted, s.Server) }
	switch {
	case len(r.Seats) <= len(wanted):
		i := slices.IndexFunc(wanted, func(server int) bool {
			joins := site.Serving(server) && !site.Healing.behind(server) && !site.isCutFrom(server, site.Healing.useful(r), len(r.Seats))
			return !r.Has(server) && joins && (!heals || t.hasRoom(server, site) && !t.isReceiving(server))
		})
		if i >= 0 {
			r.Seats, r.Changed = append(slices.Clone(r.Seats), Seat{wanted[i], t.Revision}), t.Revision
			slices.SortFunc(r.Seats, func(a, b Seat) int { return cmp.Compare(a.Server, b.Server) })
		}
	case r.drop(t.Revision, func(s Seat) bool { return !slices.Contains(site.Voters, s.Server) }):
	case r.drop(t.Revision, func(s Seat) bool { return unwanted(s) && t.isAbsent(s.Server) && site.isGone(s.Server) }):
	case slices.ContainsFunc(wanted, func(server int) bool { return r.Has(server) && !site.Serving(server) }):
	case r.drop(t.Revision, func(s Seat) bool { return unwanted(s) && t.sharesCentre(s.Server, r.Servers(), site.Voters) }):
	default:
		r.drop(t.Revision, unwanted)
	}
}

// drop takes away the first seat that leaves, and reports whether there was one.
func (r *Replicas) drop(revision uint64, leaves func(Seat) bool) bool {
	i := slices.IndexFunc(r.Seats, leaves)
	if i >= 0 {
		r.Seats, r.Changed = slices.Delete(slices.Clone(r.Seats), i, i+1), revision
	}
	return i >= 0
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
