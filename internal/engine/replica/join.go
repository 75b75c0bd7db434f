package replica

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// joining is the way to being live, for a server that has restarted or has fallen behind what its peers keep.
//
// It skips to where a live peer, its source, has got, and the caller copies that peer's evidence. Then it passes a barrier
// in which it does not count itself. That hears a majority of the others that know this start, and so finds all that an
// earlier start helped to make stable.
type joining struct {
	source *peer
	// attempt rises with each new source.
	attempt uint64
	copied  bool
	// silences counts the sources that have gone silent. On a thin link the copy itself holds up their beats, so each gets twice as long.
	silences int
}

const maxSilences = 5

// Source returns the server whose evidence must be copied, or zero. The copy must begin again if attempt has changed.
func (r *Replica) Source() (server int, attempt uint64) {
	if r.source == nil || r.copied {
		return 0, r.attempt
	}
	return r.source.Server, r.attempt
}

// Copied says that all the source's evidence has been copied. The source must first have passed a barrier, since this
// server may have skipped to where an earlier source had got.
func (r *Replica) Copied() { r.copied = true }

func (r *Replica) startOver() {
	r.live, r.source, r.copied, r.open, r.settling = false, nil, false, nil, nil
	r.news++
}

func (r *Replica) catchUp(now clock.Time) {
	// One that lacks the inventory in force passes no barrier, so its copy would never begin.
	usableWithin := func(p *peer, silence time.Duration) bool {
		return !p.lags(r.Agreed()) && p.heardWithin(now, silence) && p.answeredAt >= now.Add(-silence) && p.latest.EchoOf == r.self.Start && r.listed(p.Server)
	}
	usable := func(p *peer) bool { return usableWithin(p, giveUpAfter) }
	trimmedAway := func(p *peer) bool {
		return usable(p) && slices.ContainsFunc(p.latest.Positions, func(at Position) bool {
			return !r.isRetired(at.Stream) && at.Trimmed > r.stream(at.Stream).held()
		})
	}
	switch p := r.source; {
	case slices.ContainsFunc(r.peers, trimmedAway):
		r.startOver()
	case r.copied || p == nil:
	case r.peer(p.Server) != p || !usableWithin(p, giveUpAfter<<r.silences):
		r.silences = min(r.silences+1, maxSilences)
		r.startOver()
	}
	if r.live || r.source != nil {
		return
	}
	// The peer that has trimmed what this server lacks has also applied it.
	i := slices.IndexFunc(r.peers, trimmedAway)
	if i < 0 {
		i = slices.IndexFunc(r.peers, usable)
	}
	if i < 0 {
		return
	}
	r.source, r.attempt = r.peers[i], r.attempt+1
	for _, at := range r.source.latest.Positions {
		if r.isRetired(at.Stream) {
			continue
		}
		if s := r.stream(at.Stream); s.held() < at.Applied {
			s.trimmed, s.applied, s.log = at.Applied, at.Applied, nil
		}
	}
}

func (r *Replica) finishJoining() bool {
	if r.copied {
		r.live, r.news, r.silences = true, r.news+1, 0
	}
	return r.live
}
