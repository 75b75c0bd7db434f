package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
)

const (
	// BeatEvery is the longest gap between beats.
	BeatEvery = 8 * time.Millisecond
	// SuspectAfter is a silence that no healthy peer keeps. A wrong suspicion only moves field links.
	SuspectAfter = 40 * time.Millisecond
	// giveUpAfter is the silence after which a peer is sent only bare beats.
	giveUpAfter = 200 * time.Millisecond
)

// peer is the newest known start of another server.
type peer struct {
	Identity
	// latest is nil until it has been heard. It reached this machine at arrivedAt, and was read at heardAt.
	// Silence counts from the reading, or a server that was behind would blame its peers.
	latest    *Beat
	arrivedAt clock.Time
	// echoed is the latest of this server's beats that it has had, as was learned at answeredAt.
	heardAt, echoed, answeredAt clock.Time
	clock                       clock.Relation
	// trustedFrom is when its clock last turned out to have lost time.
	trustedFrom clock.Time

	sentAt clock.Time
	// told is the replica's news at the last beat, and owed says that the peer wants another.
	told   uint64
	owed   bool
	passed map[Identity]passed
}

// passed says through which entry a stream has been sent to a peer, and when the first that it lacks was.
type passed struct {
	through uint64
	at      clock.Time
}

func newPeer(id Identity) *peer {
	const never = -clock.Never
	return &peer{Identity: id, heardAt: never, echoed: never, answeredAt: never, trustedFrom: never, sentAt: never, passed: map[Identity]passed{}}
}

func (p *peer) live() bool { return p.latest != nil && p.latest.Live }

func (p *peer) heardWithin(now clock.Time, d time.Duration) bool { return p.heardAt >= now.Add(-d) }

// checkClocks tests the two clocks against each other, and returns the most time that this server's could have lost unseen.
// A clock can stand still but never leaps, so the one that has fallen behind is at fault.
func (r *Replica) checkClocks(now, arrived clock.Time, p *peer, b *Beat) (hidden time.Duration) {
	if b.Echo < r.trustedFrom {
		return evidence.Memory // The round trip spans the loss.
	}
	gained, most := p.clock.Observe(clock.After(b.Echo, b.Held), arrived, b.Sent)
	if gained < 0 {
		p.trustedFrom = now
	} else if gained > 0 {
		r.trustedFrom = now
		for _, other := range r.peers {
			other.clock.Widen(most)
		}
		r.out.LostTime(most)
	}
	return max(0, most)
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
	local.Earliest = min(local.Earliest, now)
	local.TrustedFrom = max(p.trustedFrom, r.trustedFrom)
	if m.TrustedFrom != -clock.Never {
		_, from := p.clock.Ours(m.TrustedFrom)
		local.TrustedFrom = max(local.TrustedFrom, from)
	}
	return local, true
}

// InTouch reports whether a majority of live servers has answered this one within the given time.
func (r *Replica) InTouch(now clock.Time, within time.Duration) bool {
	return !r.outdated && r.majority(r.live, func(p *peer) bool { return p.live() && p.answeredAt >= now.Add(-within) })
}

// Silence is how long ago a server was last heard. It is zero for this one.
func (r *Replica) Silence(now clock.Time, server int) time.Duration {
	if p := r.peer(server); p != nil {
		return now.Sub(p.heardAt)
	} else if server != r.self.Server {
		return time.Duration(clock.Never)
	}
	return 0
}

// Serving reports whether a server can hold field links: it is live, is not leaving, and no majority has found it silent.
// One server's word is not enough, or one that was cut off would call the whole field to itself.
func (r *Replica) Serving(now clock.Time, server int) bool {
	if server == r.self.Server {
		return r.Live() && !r.leaving
	}
	if p := r.peer(server); p == nil || p.latest != nil && (!p.latest.Live || p.latest.Leaving) {
		return false
	}
	return !r.majority(r.Silence(now, server) > SuspectAfter, func(p *peer) bool {
		return p.heardWithin(now, SuspectAfter) && slices.Contains(p.latest.Suspects, server)
	})
}

// TrustedFrom is when this server's clock last turned out to have lost time.
func (r *Replica) TrustedFrom() clock.Time { return r.trustedFrom }
