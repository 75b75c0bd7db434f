package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
)

// A suspended machine's clock stands still, and its server would then take an old sample for the current one. Only its peers
// can tell it so, and only those whose clocks it had related to its own before the loss.

// witnessWait is longer than any round trip between servers that answer each other.
const witnessWait = time.Second

type clocks struct {
	// trustedFrom is when this server's clock last turned out to have lost time.
	trustedFrom clock.Time
	// related says that some peer's clock has been related to it.
	related bool
}

// checkClocks tests the two clocks against each other, and returns the most time that this server's could have lost unseen.
// A clock can stand still but never leaps, so the one that has fallen behind is at fault.
func (r *Replica) checkClocks(now, arrived clock.Time, p *peer, b *Beat) (hidden time.Duration) {
	if b.Echo < r.trustedFrom {
		return evidence.AnyLoss // The round trip spans the loss.
	}
	if !p.clock.Known() {
		p.trustedFrom, p.witness, r.related = now, !r.related, true
	}
	earliest, unwidened := clock.After(b.Echo, b.Held), p.clock
	unwidened.Widen(-p.allowedTwice)
	_, ceiling := p.clock.Theirs(earliest)
	seemsLost := p.clock.Known() && b.Sent.Sub(ceiling) > evidence.UsualJitter
	gained, _ := unwidened.Observe(earliest, arrived, b.Sent)
	_, most := p.clock.Observe(earliest, arrived, b.Sent)
	if p.allowedTwice = 0; gained < 0 {
		p.trustedFrom = now
	} else if gained > 0 {
		r.LoseTime(now, most)
		p.allowedTwice = most
	}
	if !p.witness {
		return evidence.AnyLoss
	}
	// A new peer could not show a loss from before it was first heard, so it waits while this one seems to.
	for _, other := range r.peers {
		other.witness = other.witness || !seemsLost && other.clock.Known() && other.trustedFrom <= b.Echo
	}
	return max(0, most)
}

// LoseTime allows for this server's clock having stood still, for at most so long.
func (r *Replica) LoseTime(now clock.Time, most time.Duration) {
	r.trustedFrom = now
	for _, p := range r.peers {
		p.clock.Widen(most)
	}
	r.out.LostTime(most)
}

// replaceWitnesses assumes the worst if no witness has ruled out a loss since a new peer was first heard, and then relies on the new ones.
func (r *Replica) replaceWitnesses(now clock.Time) {
	if !slices.ContainsFunc(r.peers, func(p *peer) bool { return !p.witness && p.clock.Known() && now.Sub(p.trustedFrom) > witnessWait }) {
		return
	}
	r.LoseTime(now, evidence.AnyLoss)
	for _, p := range r.peers {
		p.clock, p.witness = clock.Relation{}, false
	}
	r.related = false
}

// Localize puts a past moment of a peer's clock on this server's.
func (r *Replica) Localize(now clock.Time, server int, m evidence.Moment) (local evidence.Moment, ok bool) {
	p := r.peer(server)
	if p == nil || !p.clock.Known() {
		return m, false
	}
	local.Earliest, _ = p.clock.Ours(m.Earliest)
	_, local.Latest = p.clock.Ours(m.Latest)
	// After a loss of time that has yet to show, it would seem to be in the future, and so to come after the loss.
	local.Earliest, local.Latest = min(local.Earliest, now), min(local.Latest, now)
	local.TrustedFrom = max(p.trustedFrom, r.trustedFrom)
	if m.TrustedFrom == clock.Never {
		local.TrustedFrom = clock.Never
	} else if m.TrustedFrom != -clock.Never {
		_, from := p.clock.Ours(m.TrustedFrom)
		local.TrustedFrom = max(local.TrustedFrom, from)
	}
	return local, true
}

// TrustedFrom is when this server's clock last turned out to have lost time.
func (r *Replica) TrustedFrom() clock.Time { return r.trustedFrom }
