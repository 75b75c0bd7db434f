package waiting

import (
	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
)

// Kept is the tightest refusal of the instants that a query has left. Its Reply is nil until there is one.
//
// A round that moves starts again, and may run out of time before it is as tight as it was. What it proved of an earlier
// instant is still true, and within the query's window.
type Kept struct {
	Reply   *api.Reply
	Instant clock.Time
	// The sample age of Reply is as of agedAt.
	agedAt clock.Time
}

// Keep takes a refusal that is up to date now.
func Keep(now clock.Time, refusal *api.Reply, instant clock.Time) Kept {
	return Kept{refusal, instant, now}
}

// Beats reports whether it should be sent in place of a later reply.
func (k *Kept) Beats(latest *api.Reply) bool {
	return k.Reply != nil && latest.Status != api.Answer && (k.Reply.Status == api.Answer || k.Reply.Looseness() < latest.Looseness())
}

// Age brings Reply's sample age up to date.
func (k *Kept) Age(now clock.Time) {
	tally.Age(k.Reply, now.Sub(k.agedAt))
	k.agedAt = now
}

// Copy is Reply as it stands now. It is for one that the server may have as a fallback, and so must not change.
func (k *Kept) Copy(now clock.Time) *api.Reply {
	own := Kept{new(*k.Reply), k.Instant, k.agedAt}
	own.Age(now)
	return own.Reply
}
