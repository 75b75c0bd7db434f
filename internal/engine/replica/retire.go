package replica

import "slices"

func (r *Replica) isRetired(stream Identity) bool {
	return stream.Start < retirementOf(r.retired, stream.Server).Before.Start
}

func retirementOf(retired []Retirement, server int) Retirement {
	if i := slices.IndexFunc(retired, func(x Retirement) bool { return x.Before.Server == server }); i >= 0 {
		return retired[i]
	}
	return Retirement{}
}

// appliedBefore counts the entries of a server's earlier starts that have been applied here, or copied.
func (r *Replica) appliedBefore(id Identity) uint64 {
	entries := retirementOf(r.retired, id.Server).Entries
	for _, s := range r.streams {
		if s.Server == id.Server && s.Start < id.Start {
			entries += s.applied
		}
	}
	return entries
}

// retireStreams forgets the streams of a server's earlier starts once every listed server has applied all that any holds.
// None of them takes more from a start that it knows has ended, so those positions are final.
func (r *Replica) retireStreams() {
	for _, id := range r.starts {
		ended := func(stream Identity) bool { return stream.Server == id.Server && stream.Start < id.Start }
		if !r.live || !slices.ContainsFunc(r.streams, func(s *stream) bool { return ended(s.Identity) }) {
			continue
		}
		own := &Beat{Positions: r.positions()}
		agrees := func(a, b *Beat) bool {
			return !slices.ContainsFunc(a.Positions, func(p Position) bool { return ended(p.Stream) && p.Held != b.position(p.Stream).Applied })
		}
		final := agrees(own, own)
		for _, l := range r.lists {
			for _, server := range l.Servers {
				p := r.peer(server)
				final = final && (server == r.self.Server ||
					p != nil && p.live() && slices.Equal(sorted(p.latest.Starts), sorted(r.starts)) && agrees(own, p.latest) && agrees(p.latest, own))
			}
		}
		if final {
			r.learnRetired([]Retirement{{id, r.appliedBefore(id)}})
		}
	}
}

func sorted(starts []Identity) []Identity {
	return slices.SortedFunc(slices.Values(starts), func(a, b Identity) int { return a.Server - b.Server })
}

func (r *Replica) learnRetired(retired []Retirement) {
	for _, x := range retired {
		if x.Before.Start <= retirementOf(r.retired, x.Before.Server).Before.Start {
			continue
		}
		// A server that was not yet known to be listed was not asked, and may have missed the end of a stream or all of it.
		if r.appliedBefore(x.Before) != x.Entries {
			r.startOver()
		}
		r.retired = append(slices.DeleteFunc(slices.Clone(r.retired), func(old Retirement) bool { return old.Before.Server == x.Before.Server }), x)
		r.streams = slices.DeleteFunc(r.streams, func(s *stream) bool { return r.isRetired(s.Identity) })
		for _, p := range r.peers {
			clear(p.passed)
		}
	}
}
