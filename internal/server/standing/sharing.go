package standing

import (
	"math/rand/v2"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// share divides the questions between the servers that hear a majority. Any two of those hear each other or the same third,
// so they agree on who they are even across a cut link.
func (b *Scheduler) share(now clock.Time) {
	var heardAsking, asking []int
	holders, awaitsResults := []int{b.self}, false
	for server, p := range b.inTouch(now) {
		// After a long absence its own results may be too old to count on from. It has missed nothing if nobody could ask.
		missed := p.last.Asking || len(p.last.Askers) > 0 || b.backAt > b.sharedAt
		awaitsResults = awaitsResults || p.last.More && missed && now.Sub(b.sharedAt) > grace/2
		// A server whose questions may be old, and are not this one's, might never ask or hold some of them.
		hasQuestions := p.last.Sure || p.last.List == b.list
		if p.last.Asking && hasQuestions && slices.Contains(b.servers, server) {
			heardAsking = append(heardAsking, server)
		}
		if asking = append(asking, p.last.Askers...); p.last.Briefed && hasQuestions && slices.Equal(p.last.Servers, b.servers) {
			holders = append(holders, server)
		}
	}
	asking = slices.DeleteFunc(asking, func(server int) bool { return server == b.self || !slices.Contains(b.servers, server) })
	if b.briefed && now.Sub(b.readySince) >= settleFor && b.isMajority(holders) && !awaitsResults {
		asking, b.sharedAt = append(asking, b.self), now
	} else {
		// Servers that return together must first hear of each other, or each would hold its own result and none get a majority.
		b.askFrom = now.Add(postEvery)
	}
	asking, heardAsking = union(asking, heardAsking), union(heardAsking, nil)
	if slices.Equal(asking, b.asking) && slices.Equal(heardAsking, b.heardAsking) {
		return
	}
	b.asking, b.heardAsking = asking, heardAsking
	b.postSoon()
	for _, e := range b.entries {
		e.own = first(e.hash, asking) == b.self
	}
}

// first is rendezvous hashing: a server's loss moves only its own questions. It gives 0 if there are no servers.
func first(hash uint64, servers []int) (chosen int) {
	var highest uint64
	for _, server := range servers {
		if rank := rand.NewPCG(hash, uint64(server)).Uint64(); rank >= highest {
			chosen, highest = server, rank
		}
	}
	return chosen
}
