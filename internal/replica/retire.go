package replica

import "slices"

func (r *Replica) isRetired(stream Identity) bool {
	return stream.Start < startOf(r.retired, stream.Server)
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
			r.learnRetired([]Identity{id})
		}
	}
}

func sorted(starts []Identity) []Identity {
	return slices.SortedFunc(slices.Values(starts), func(a, b Identity) int { return a.Server - b.Server })
}

func (r *Replica) learnRetired(retired []Identity) {
	for _, id := range retired {
		var changed bool
		if r.retired, changed = raised(r.retired, id); !changed {
			continue
		}
		// An unlisted server was not asked, and so may have missed the end of one.
		if slices.ContainsFunc(r.streams, func(s *stream) bool { return r.isRetired(s.Identity) && !r.listed(r.self.Server) }) {
			r.startOver()
		}
		r.streams = slices.DeleteFunc(r.streams, func(s *stream) bool { return r.isRetired(s.Identity) })
		for _, p := range r.peers {
			clear(p.passed)
		}
	}
}
