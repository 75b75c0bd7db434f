package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// BeatEvery is the longest gap between beats.
	BeatEvery = 8 * time.Millisecond
	// Grid is the gap between the beats of a replica that is OnGrid. It is no multiple of the kernel's tick, or profiles would always or never see them.
	Grid = BeatEvery - 100*time.Microsecond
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
	clock                       clock.Witness

	trips trips
	// lastTrip is the latest round trip that has ended.
	lastTrip clock.Trip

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
	return &peer{Identity: id, heardAt: never, echoed: never, answeredAt: never, sentAt: never, trips: trips{unknownTrip, unknownTrip, never}, passed: map[Identity]passed{}}
}

func (p *peer) live() bool { return p.latest != nil && p.latest.Live }

func (p *peer) heardWithin(now clock.Time, d time.Duration) bool { return p.heardAt >= now.Add(-d) }

// InTouch reports whether a majority of live servers has answered this one within the given time.
func (r *Replica) InTouch(now clock.Time, within time.Duration) bool {
	return !r.outdated && r.majority(r.live, func(p *peer) bool { return p.live() && p.answeredAt >= now.Add(-within) })
}

// CouldRenew reports whether a majority of the registry's list answers, live or not, so that a new generation would work.
func (r *Replica) CouldRenew(now clock.Time) bool {
	return r.outdated || byMajority([]List{r.voters}, func(server int) uint64 {
		if p := r.peer(server); server == r.self.Server || p != nil && p.answeredAt >= now.Add(-giveUpAfter) {
			return 1
		}
		return 0
	}) == 1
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
		return r.Live() && r.WantsLinks()
	}
	if p := r.peer(server); p == nil || p.latest != nil && (!p.latest.Live || p.latest.Leaving) {
		return false
	}
	return !r.majority(r.Silence(now, server) > SuspectAfter, func(p *peer) bool {
		return p.heardWithin(now, SuspectAfter) && slices.Contains(p.latest.Suspects, server)
	})
}
