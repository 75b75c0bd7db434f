package standing

import (
	"iter"
	"slices"

	"halden.example/bracket/internal/model/clock"
)

// A post may wait in a socket for any time, so its arrival is only the latest that it can have been sent. For the earliest,
// its sender says what the receiver's own clock had reached, which it knows from the receiver's posts.
// A receiver whose clock has not got that far so learns that it has stood still.

// All results are sent in portions, since one long post would silence its link, and silence is a reason to send them all again.
// A portion is counted in groups, and each question is as much work as questionWeight of those.
const portion, questionWeight = 4000, 10

// peer is one start of another server.
type peer struct {
	// last is its latest post, without the results.
	last    Update
	heardAt clock.Time
	// Its clock had reached that time by reachedAt on this server's.
	reached, reachedAt clock.Time
	// isWitness says that it could tell of any stop of this server's clock that has not been allowed for.
	witness   clock.Witness
	isWitness bool
	// trips is the last round trips to it.
	trips []clock.Trip
	// dated says that its latest post is known to be recent, so that the results could be taken.
	dated bool
	// posts counts those sent to it, and gaps the times that some of its own were missed.
	posts, gaps uint64
	// owed is for its next post. If it is behind, then everything is to be sent, and unsent is what is left of that.
	owed   map[*entry]detail
	behind bool
	unsent []*entry
	// The long results of decisions never wait for those of figures.
	decisions, figures window
}

// detail is which of an entry's two results are posted with their replies.
type detail int

const (
	noReply detail = iota
	latestReply
	bothReplies
)

// inTouch gives the peers that this server hears, and that hear it.
func (b *Scheduler) inTouch(now clock.Time) iter.Seq2[int, *peer] {
	return func(yield func(int, *peer) bool) {
		for server, p := range b.peers {
			if p.isHeard(now) && slices.Contains(p.last.Hears, b.self) && !yield(server, p) {
				return
			}
		}
	}
}

func (p *peer) isSilent(now clock.Time) bool { return p == nil || now.Sub(p.heardAt) > lostAfter }

func (p *peer) isHeard(now clock.Time) bool { return !p.isSilent(now) && p.dated }

// clock is the least that the peer's can show, unless it has stood still.
func (p *peer) clock(now clock.Time) clock.Time { return clock.After(p.reached, now.Sub(p.reachedAt)) }

func (b *Scheduler) postSoon() { b.postedAt = -clock.Never }

func (b *Scheduler) postEverything() {
	for _, p := range b.peers {
		p.behind = true
	}
	b.postSoon()
}

// passOn has an asker tell everyone. The others answer it and whoever told them, and tell those who do not hear the asker.
func (b *Scheduler) passOn(e *entry, from int, newRound bool) {
	asker := e.latest.Server
	for server, p := range b.peers {
		switch {
		case server == from && (!e.isDecision() || from == asker && e.latest.Recorded):
		case server == from, asker == b.self && !newRound:
			p.owed[e] = max(p.owed[e], noReply)
		case asker == b.self:
			p.owed[e] = max(p.owed[e], latestReply)
		case asker != server && !slices.Contains(p.last.Hears, asker):
			p.owed[e] = bothReplies
		case e.shown != nil && server == e.shown.Server && e.isDecision():
			p.owed[e] = max(p.owed[e], noReply)
		}
	}
	if e.isDecision() {
		b.postSoon()
	}
}

func (b *Scheduler) updates(now clock.Time, c Condition) map[int]*Update {
	hears := slices.DeleteFunc(slices.Clone(c.Others), func(server int) bool { return !b.peers[server].isHeard(now) })
	posts := map[int]*Update{}
	for _, server := range c.Others {
		posts[server] = &Update{
			Start: b.start, Edition: b.edition, Sent: int64(now), Hears: hears, Askers: b.heardAsking,
			List: b.list, Sure: c.Sure, Briefed: b.briefed, Asking: slices.Contains(b.asking, b.self),
			Servers: b.servers, Among: b.among, Intact: b.intact, Revision: b.revision,
		}
	}
	for server, p := range b.peers {
		post := posts[server]
		if post != nil {
			post.YourStart, post.YourClock, post.List = p.last.Start, int64(p.clock(now)), b.listFor(&p.last, b.list)
			post.YourSent, post.Heard, post.Trips = p.last.Sent, int64(p.heardAt), b.tripsFor(now, p)
		}
		if post != nil && b.tradesWith(p) && !p.isSilent(now) {
			p.posts++
			post.Serial, post.Edition, post.YourEdition = p.posts, b.edition+p.gaps, p.last.Edition
			post.Results, p.behind = b.resultsFor(now, server, p), false
			if post.More = len(p.unsent) > 0 || p.awaitsDecision(); post.More || len(p.owed) > 0 {
				b.postSoon()
			}
		} else {
			p.behind = true
			clear(p.owed)
		}
	}
	return posts
}

// awaitsDecision reports whether long results hold up a result that the peer may need for its briefing.
func (p *peer) awaitsDecision() bool {
	for e, owed := range p.owed {
		if owed == bothReplies && e.isDecision() {
			return true
		}
	}
	return false
}

func (b *Scheduler) resultsFor(now clock.Time, server int, p *peer) (results []Result) {
	add := func(e *entry, r *result, bare bool) {
		posted := Result{e.digest, r.Outcome, now.Sub(r.askedBy), now.Sub(r.asked), bare, r.sameRound(e.shown) && b.current(now, e), e.noesShown[server]}
		if bare {
			posted.Reply, posted.Uncleared, posted.Cleared, posted.Findings, posted.Beyond, posted.On = nil, nil, nil, nil, Names{}, nil
		}
		results = append(results, posted)
	}
	if p.behind {
		p.unsent = b.entries
	}
	for room := b.portion; room > 0 && len(p.unsent) > 0; p.unsent = p.unsent[1:] {
		p.owed[p.unsent[0]] = bothReplies
		room -= questionWeight + p.unsent[0].latest.groups()
	}
	readTo := -clock.Never
	if p.last.YourStart == b.start {
		readTo = clock.Time(p.last.YourSent)
	}
	for e, owed := range p.owed {
		before, turn := len(results), &p.figures
		if e.isDecision() {
			turn = &p.decisions
		}
		if e.shown != nil && !e.shown.sameRound(e.latest) {
			add(e, e.shown, owed < bothReplies)
		}
		if e.latest != nil {
			add(e, e.latest, owed < latestReply)
		}
		if turn.takes(now, readTo, results[before:]) {
			delete(p.owed, e)
		} else {
			results = results[:before]
		}
	}
	return results
}

// Receive takes another server's update.
func (b *Scheduler) Receive(now clock.Time, from int, post *Update) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if post.YourStart == b.start && clock.Time(post.YourClock).Sub(now) > ignoredStop {
		b.startAfresh(now)
	}
	p, sent := b.hear(now, from, post)
	if !p.dated {
		return
	}
	sameMembers := slices.Equal(post.Servers, b.servers)
	for _, r := range post.Results {
		e, told := b.byDigest[r.Question], &result{r.Outcome, sent.Add(-r.MaxAge), now.Add(-r.MinAge)}
		if e == nil || b.predates(post, e.removedAt) {
			continue
		}
		if !sameMembers {
			told.Holders = nil
		}
		if b.hearOfRecords(e, &r); r.Bare && !e.restoreReply(told) {
			continue
		}
		if told.sameRound(e.shown) {
			told = e.shown.with(told)
		}
		if b.take(e, told, from); r.Newest && e.showsAsNewAs(told) {
			e.newestAt = max(e.newestAt, sent, clock.Time(post.YourSent)) // This orders events, which lost time cannot change.
		}
	}
	if !b.briefed && sameMembers && !post.More && p.last.List == b.list && post.YourEdition == b.edition+p.gaps {
		b.noteBriefer(from, post)
	}
}

// hear also returns the earliest that the post can have been sent.
func (b *Scheduler) hear(now clock.Time, from int, post *Update) (*peer, clock.Time) {
	p, sent := b.peers[from], -clock.Never
	if p == nil || p.last.Start != post.Start {
		p = &peer{heardAt: -clock.Never, reached: clock.Time(post.Sent), reachedAt: now, owed: map[*entry]detail{}}
		b.peers[from] = p
	}
	if p.isSilent(now) {
		p.behind = true
		b.postSoon()
	}
	if gain := clock.Time(post.Sent).Sub(p.clock(now)); gain > 0 {
		p.behind = p.behind || gain > lostAfter // What it was last sent looked older than it was.
		p.reached, p.reachedAt = clock.Time(post.Sent), now
	}
	// A removed server must not be the first witness, since it gets no posts and so could cover no other.
	if post.YourStart == b.start && (!b.witnesses.Vacant() || slices.Contains(b.servers, from) || b.servers == nil) {
		sent = b.hearWitness(now, p, post)
	}
	// The time that a post took is doubt about its results, which would be taken off every run.
	// So one that has waited through a pause counts as lost. Everything is sent again after such a pause anyway.
	dated := post.Serial > 0 && b.tradesWith(p) && now.Sub(sent) <= grace && b.awakeSince(now).Sub(sent) <= lostAfter
	if dated && (!p.dated || post.Serial != p.last.Serial+1) {
		p.gaps++
		b.postSoon()
	}
	p.behind = p.behind || p.last.Edition != post.Edition || b.mayHaveMissed(p.last.Hears, post.Hears)
	p.last, p.heardAt, p.dated = *post, now, dated
	p.last.Results, p.last.List = nil, b.listFor(post, post.List)
	return p, sent
}

// mayHaveMissed reports whether a peer has ceased to hear some server, or begun to hear this one.
// That it has met a third is no reason to begin sending everything again, which would put off its briefing.
func (b *Scheduler) mayHaveMissed(heard, hears []int) bool {
	return count(hears, heard) < len(heard) || slices.Contains(hears, b.self) && !slices.Contains(heard, b.self)
}
