package standing

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// A result's age is bounded only as far as a second machine's clock spans it, which is the rule of clock.Witnesses.
// So a server trades results only with its witnesses. A new peer becomes one once an older one has covered the time before it.
// If none does, nor the field, whatever this server holds may be of any age. It still cuts runs, but is neither shown nor counted on from.

// ignoredStop is the longest stop of a clock that is not worth allowing for.
const ignoredStop = TickEvery

// tripsKept is enough to outlast a peer's round trip to a third server.
const tripsKept = int(lostAfter / TickEvery)

// hearWitness takes the round trips that a post ends. It returns the earliest that the post can have been sent.
func (b *Scheduler) hearWitness(now clock.Time, p *peer, post *Update) (sent clock.Time) {
	trip := clock.Trip{Sent: clock.Time(post.YourSent), Heard: clock.Time(post.Heard), Spoke: clock.Time(post.Sent), Back: now}
	if (!p.isWitness || post.Serial == 0) && now.Sub(trip.Sent) < lostAfter {
		b.postSoon() // One of the two is waiting for round trips.
	}
	// Before its first witness, a server holds nothing, or has been alone.
	first := b.witnesses.Vacant()
	if !first && b.servers != nil && !b.hasWitness(now) {
		b.witnesses.GiveUp()
	}
	p.trips = append(p.trips[max(0, len(p.trips)-tripsKept):], trip)
	for _, onward := range post.Trips {
		if whole, ok := p.through(onward, trip); ok && b.peers[onward.Server].isKnownAs(onward.Start) {
			b.witnesses.Hear(&b.peers[onward.Server].witness, whole, true)
		}
	}
	counts := b.witnesses.Hear(&p.witness, trip, true)
	p.isWitness = counts || p.isWitness || first
	if loss, _ := b.witnesses.Settle(now); loss.Most >= clock.AnyLoss && !first {
		b.openGap(now)
		b.gap.amongStrangers = true
		b.tryGap(now)
	} else if loss.Most > ignoredStop && !first {
		b.allowFor(loss)
	}
	if first {
		b.beginWatch(trip.Sent) // What the post brings is dated from then.
		b.widenGap(now)
	} else if checked := b.witnesses.Checked(now); counts && checked.At == trip.Sent {
		b.cover(checked)
	}
	ours, held, _ := p.witness.Since(trip.Spoke)
	return min(now, clock.Time(post.YourClock), clock.After(ours, held).Add(-b.losses.Since(ours)))
}

// unseenStop is the longest that a server can have stood still with no allowance made: its witnesses miss a round trip.
// Each peer's quickest recent trip counts, since a stall of a link is no sign of a stop.
func (b *Scheduler) unseenStop() time.Duration {
	var slowest time.Duration
	for _, p := range b.peers {
		if len(p.trips) > 0 {
			quickest := lostAfter
			for _, t := range p.trips {
				quickest = min(quickest, t.Back.Sub(t.Sent)-t.Spoke.Sub(t.Heard))
			}
			slowest = max(slowest, quickest)
		}
	}
	return slowest + ignoredStop + TickEvery
}

// Trails takes a peer's clock, from its reply to a request that left at asked. It reports whether this server may have stood still,
// so that its results are older than they seem until more posts are read: that clock has read more than the posts account for,
// or it is not the one that has been a witness.
func (b *Scheduler) Trails(asked, now clock.Time, server int, theirs clock.Time) bool {
	b.mu.Lock()
	defer b.mu.Unlock()
	p := b.peers[server]
	if p != nil && b.tradesWith(p) && p.clock(asked).Sub(theirs) <= ignoredStop && theirs.Sub(p.clock(now)) <= ignoredStop {
		return false
	}
	return !p.isSilent(now) && theirs.Sub(p.clock(now)) > ignoredStop || slices.ContainsFunc(b.entries, func(e *entry) bool { return b.current(now, e) })
}

// tradesWith reports whether results may pass to and from a peer.
func (b *Scheduler) tradesWith(p *peer) bool { return p.isWitness && b.gap == nil }

// hasWitness reports whether any member could still cover a new peer.
func (b *Scheduler) hasWitness(now clock.Time) bool {
	return slices.ContainsFunc(b.servers, func(server int) bool {
		return b.peers[server] != nil && b.witnesses.CanTell(now, &b.peers[server].witness)
	})
}

func (p *peer) isKnownAs(start uint64) bool {
	return p != nil && p.last.Start == start && p.witness.Known()
}

// through joins a trip to this peer and one onward from it into a round trip to a third server. It leaves out the waits at this peer.
func (p *peer) through(onward Trip, latest clock.Trip) (whole clock.Trip, ok bool) {
	for _, out := range slices.Backward(p.trips) {
		if wait := clock.Time(onward.Sent).Sub(out.Heard); wait >= 0 {
			heard, spoke := clock.NoLater(clock.Time(onward.Heard), -wait), clock.After(clock.Time(onward.Spoke), latest.Spoke.Sub(clock.Time(onward.Back)))
			return clock.Trip{Sent: out.Sent, Heard: heard, Spoke: spoke, Back: latest.Back}, true
		}
	}
	return clock.Trip{}, false
}

func (b *Scheduler) tripsFor(now clock.Time, to *peer) (trips []Trip) {
	for _, server := range b.servers {
		if p := b.peers[server]; p != to && !p.isSilent(now) && len(p.trips) > 0 && !slices.Contains(to.last.Hears, server) {
			t := p.trips[len(p.trips)-1]
			trips = append(trips, Trip{server, p.last.Start, int64(t.Sent), int64(t.Heard), int64(t.Spoke), int64(t.Back)})
		}
	}
	return trips
}

// allowFor takes time that the clock may have lost for a pause of that length, so that only a long one ends a run.
func (b *Scheduler) allowFor(loss clock.Loss) {
	b.losses, b.readyAt = b.losses.With(loss), max(b.readyAt.Add(-loss.Most), -clock.Never)
	for _, e := range b.entries {
		e.latest, e.shown = e.latest.aged(loss.Most), e.shown.aged(loss.Most)
	}
}

// noteAlone hands the watch over the clock to the node's witnesses.
func (b *Scheduler) noteAlone(now clock.Time, c Condition) {
	if b.servers == nil && len(c.Others) > 0 {
		b.timesAlone = c.TimesAlone // Those lists were read from the log.
	}
	if c.TimesAlone == b.timesAlone {
		return
	}
	b.timesAlone = c.TimesAlone
	if !b.witnesses.Vacant() {
		b.beginWatch(now)
	}
	b.forgetPeers()
}

func (b *Scheduler) forgetPeers() {
	b.witnesses = clock.NewWitnesses()
	clear(b.peers)
}

// startAfresh is for a stop that a peer has proven. That peer still knows the true ages, so this server does as after a restart.
func (b *Scheduler) startAfresh(now clock.Time) {
	b.start, b.briefing, b.groups = b.start+1, newBriefing(), 0
	b.readySince, b.readyAt, b.sharedAt = clock.Never, -clock.Never, -clock.Never
	b.forgetPeers()
	for _, e := range b.entries {
		e.latest, e.shown, e.passedOver, e.newestAt = nil, nil, nil, -clock.Never
		e.prior, e.beforeEdit = noPrior, nil
		b.book.Relearn(now, e.question.Name)
	}
	b.endGap(b.tickedAt)
}
