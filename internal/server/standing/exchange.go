package standing

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
)

// A post may wait in a socket for any time, so nothing is dated by its arrival. Its sender says instead what the receiver's
// own clock had reached, which it knows from the receiver's posts. A result can then look older than it is, but never newer.

// clockMemory is how long the quickest of a peer's posts is relied on. Clocks drift apart by up to a thousandth of that.
const clockMemory = 10 * time.Second

type peer struct {
	start, edition uint64
	asking         bool
	heardAt        clock.Time
	// Its clock is at least ahead of this server's, as was found at aheadAt.
	ahead   time.Duration
	aheadAt clock.Time
	// dated says that it knows this server's clock, so that its results can be taken. hears is the servers whose results it can take.
	dated bool
	hears []int
	// behind says that it may lack results.
	behind bool
}

func (b *Scheduler) updates(now clock.Time, others []int) map[int]*Update {
	hears := slices.DeleteFunc(slices.Clone(others), func(server int) bool { return b.peers[server] == nil || !b.peers[server].dated })
	posts := map[int]*Update{}
	for _, server := range others {
		post := &Update{Start: b.start, Edition: b.edition, Sent: int64(now), Asking: slices.Contains(b.asking, b.self), Hears: hears}
		if p := b.peers[server]; p != nil {
			post.YourStart, post.YourClock, post.Results = p.start, int64(now.Add(p.ahead)), b.resultsFor(now, server, p)
		}
		posts[server] = post
	}
	for _, e := range b.unposted {
		e.unposted = false
	}
	b.unposted = nil
	return posts
}

// resultsFor also passes on the results of servers that the peer does not hear.
func (b *Scheduler) resultsFor(now clock.Time, server int, p *peer) (results []Result) {
	entries, all := b.unposted, p.behind
	if p.behind = false; all {
		entries = b.entries
	}
	for _, e := range entries {
		if r := e.latest; b.current(now, e) && (all || r.Server == b.self || r.Server != server && !slices.Contains(p.hears, r.Server)) {
			results = append(results, Result{e.question, r.Outcome, now.Sub(r.asked)})
		}
	}
	return results
}

// Receive takes another server's update.
func (b *Scheduler) Receive(now clock.Time, from int, post *Update) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if !b.hear(now, from, post).dated {
		return // It sends everything once it has heard this server.
	}
	sent := min(now, clock.Time(post.YourClock))
	for _, r := range post.Results {
		e := b.byName[r.Question.Name]
		if e == nil || e.question != r.Question {
			continue
		}
		if told := (&result{r.Outcome, sent.Add(-r.Age)}); e.latest == nil || told.newerThan(e.latest) {
			b.keep(e, told)
		}
		e.newestAt = max(e.newestAt, sent)
	}
}

func (b *Scheduler) hear(now clock.Time, from int, post *Update) *peer {
	p := b.peers[from]
	if p == nil || p.start != post.Start {
		p = &peer{start: post.Start, aheadAt: -clock.Never, behind: true}
		b.peers[from] = p
	}
	if ahead := clock.Time(post.Sent).Sub(now); ahead >= p.ahead || now > p.aheadAt.Add(clockMemory) {
		p.behind = p.behind || ahead > p.ahead+lostAfter // What it was last sent looked older than it was.
		p.ahead, p.aheadAt = ahead, now
	}
	p.behind = p.behind || p.edition != post.Edition || !slices.Equal(p.hears, post.Hears)
	p.edition, p.asking, p.heardAt, p.dated, p.hears = post.Edition, post.Asking, now, post.YourStart == b.start, post.Hears
	return p
}
