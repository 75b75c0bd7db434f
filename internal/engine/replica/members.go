package replica

import (
	"cmp"
	"math"
	"slices"
)

// members is who takes part. Beats share its slices, so they are replaced and never changed.
type members struct {
	starts  []Identity
	retired []Retirement
	// lists has more than one entry while the servers change. The earlier ones go once all that was stable under
	// them is on a majority of a later one.
	lists []List
	// voters is the registry's latest.
	voters List
	// settling is the barrier whose positions must reach a majority of its last list for that.
	settling *barrier
	// wasListed says that an earlier list had this server.
	wasListed bool
}

// Configure takes the members at a later index of the same generation.
func (r *Replica) Configure(m Members) {
	r.learnStarts(m.Starts)
	r.voters = m.Voters
	r.followVoters()
}

// followVoters is needed after a peer's lists too, since the servers may have changed and changed back unseen.
// A server that has not caught up leaves this to the others. Its own lists may be too old to show who is a newcomer.
func (r *Replica) followVoters() {
	if last := r.lists[len(r.lists)-1]; r.live && r.voters.Index > last.Index && !slices.Equal(r.voters.Servers, last.Servers) && !r.awaitsNewcomer(last) {
		r.learnLists([]List{r.lists[0], r.voters})
	}
}

// awaitsNewcomer reports whether the voters only add to a list, and some new one has yet to catch up. Until then it would raise
// the majority without counting towards it, and beside a dead server none would be left for it to join by.
// To put a list off is safe, since a server may be as slow to hear of it.
func (r *Replica) awaitsNewcomer(last List) bool {
	removed := func(server int) bool { return !slices.Contains(r.voters.Servers, server) }
	return !slices.ContainsFunc(last.Servers, removed) && slices.ContainsFunc(r.voters.Servers, func(server int) bool {
		p := r.peer(server)
		live := server == r.self.Server && r.live || p != nil && p.live()
		return !live && !slices.Contains(last.Servers, server)
	})
}

// raised returns the identities with one that replaces its server's, unless that is already as high.
func raised(known []Identity, id Identity) (all []Identity, changed bool) {
	if startOf(known, id.Server) >= id.Start {
		return known, false
	}
	return append(slices.DeleteFunc(slices.Clone(known), func(old Identity) bool { return old.Server == id.Server }), id), true
}

func startOf(known []Identity, server int) uint64 {
	if i := slices.IndexFunc(known, func(id Identity) bool { return id.Server == server }); i >= 0 {
		return known[i].Start
	}
	return 0
}

// learnStarts forgets all that an earlier start of a server has said.
func (r *Replica) learnStarts(starts []Identity) {
	for _, id := range starts {
		var changed bool
		if r.starts, changed = raised(r.starts, id); !changed {
			continue
		}
		r.news++
		if id.Server == r.self.Server {
			r.outdated = r.outdated || id.Start > r.self.Start
			continue
		}
		r.peers = append(slices.DeleteFunc(r.peers, func(p *peer) bool { return p.Server == id.Server }), newPeer(id))
	}
}

func (r *Replica) learnLists(lists []List) {
	sameIndex := func(a, b List) bool { return a.Index == b.Index }
	if len(lists) == 0 || slices.EqualFunc(lists, r.lists, sameIndex) {
		return
	}
	r.wasListed = r.wasListed || r.listed(r.self.Server)
	settled := max(lists[0].Index, r.lists[0].Index)
	all := slices.DeleteFunc(slices.Concat(r.lists, lists), func(l List) bool { return l.Index < settled })
	slices.SortFunc(all, func(a, b List) int { return cmp.Compare(a.Index, b.Index) })
	r.lists = slices.CompactFunc(all, sameIndex)
}

func (r *Replica) settleLists() {
	b := r.settling
	if b == nil {
		return
	}
	last := b.lists[len(b.lists)-1]
	for _, s := range r.streams {
		if b.target(r.lists, heldIn(s.Identity)) > r.agreed([]List{last}, s.held(), heldIn(s.Identity)) {
			return
		}
	}
	if b.target(r.lists, wantedIn) <= r.agreed([]List{last}, r.wanted, wantedIn) {
		r.learnLists([]List{last})
		r.settling, r.news = nil, r.news+1
	}
}

func (r *Replica) listed(server int) bool {
	return slices.ContainsFunc(r.lists, func(l List) bool { return slices.Contains(l.Servers, server) })
}

// Removed reports whether the cluster has settled on a list without this server. The others' beats tell it sooner than the registry can.
func (r *Replica) Removed() bool {
	addedAgain := r.voters.Index > r.lists[len(r.lists)-1].Index && slices.Contains(r.voters.Servers, r.self.Server)
	return r.wasListed && !r.listed(r.self.Server) && !addedAgain
}

// Settled reports whether the registry's latest list is the only one that counts.
func (r *Replica) Settled() bool {
	return len(r.lists) == 1 && slices.Equal(r.lists[0].Servers, r.voters.Servers)
}

// Servers is the newest list.
func (r *Replica) Servers() []int { return r.lists[len(r.lists)-1].Servers }

// Alone reports whether this server passes barriers by itself, so that they say nothing of its clock.
func (r *Replica) Alone() bool { return r.majority(true, func(*peer) bool { return false }) }

// byMajority returns the highest number that a majority of every list has reached.
func byMajority(lists []List, of func(server int) uint64) uint64 {
	least := uint64(math.MaxUint64)
	for _, l := range lists {
		values := make([]uint64, 0, 16)
		for _, server := range l.Servers {
			values = append(values, of(server))
		}
		slices.Sort(values)
		least = min(least, values[(len(values)-1)/2])
	}
	return least
}

// agreed is byMajority over what live servers have last said. own is this server's number.
func (r *Replica) agreed(lists []List, own uint64, in func(*Beat) uint64) uint64 {
	return byMajority(lists, func(server int) uint64 {
		if server == r.self.Server && r.live {
			return own
		} else if p := r.peer(server); p != nil && p.live() {
			return in(p.latest)
		}
		return 0
	})
}

// majority reports whether the peers that pass a test, and this server if it does, are a majority of every list.
func (r *Replica) majority(self bool, test func(*peer) bool) bool {
	return byMajority(r.lists, func(server int) uint64 {
		if p := r.peer(server); server == r.self.Server && self || p != nil && test(p) {
			return 1
		}
		return 0
	}) == 1
}

// Latest is the newest known start of a server.
func (r *Replica) Latest(server int) Identity { return Identity{server, startOf(r.starts, server)} }
