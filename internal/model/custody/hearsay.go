package custody

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

//go:generate go tool msgp -file hearsay.go -o hearsay_gen.go -io=false -tests=false
//msgp:vartuple Hearsay Overlap

// A server tells the others its hearsay so often, and is out of touch once most have been silent for touchWithin.
const tellEvery, touchWithin = 500 * time.Millisecond, 2 * time.Second

// Hearsay is what one server tells the others, since a process need not be linked to them all.
type Hearsay struct {
	// Informed says that this tells of every loan.
	Informed bool
	// Lends is how long its own loans may last, and HeardOf how long those that it has been told of by their lenders may.
	Lends, HeardOf time.Duration
	// Arrived has the starts that have just linked to it.
	Arrived []Claimant
	// Overlaps has what its processes have just shown.
	Overlaps []Overlap
}

// Overlap says that a start still ran after another had begun.
type Overlap struct{ Start, Outlives uint64 }

// grapevine is what a keeper has heard from the others, and has yet to tell them.
type grapevine struct {
	news   Hearsay
	tellAt clock.Time
	// heardAt is by server.
	heardAt map[int]clock.Time
	// Loans may last until these times: those that their lenders told of, those that others did, and those that it may have missed.
	firstHand, secondHand, missed clock.Time
	// Until trustedTo it needs no word from the others, having just been informed.
	trustedTo clock.Time
	listening bool
}

// MissedNothing is for a site that has just been founded, or has no ledger.
func (k *Keeper) MissedNothing(now clock.Time) {
	g := &k.grapevine
	g.listening, g.missed, g.trustedTo = true, 0, now.Add(touchWithin)
}

// Tell must be called often, and before the first Review. It returns nil until it is time to tell the other servers, of which there are so many.
func (k *Keeper) Tell(now clock.Time, others int) *Hearsay {
	g := &k.grapevine
	silent := func(_ int, at clock.Time) bool { return now.Sub(at) > touchWithin }
	if maps.DeleteFunc(g.heardAt, silent); !g.listening || len(g.heardAt) < others/2 && now >= g.trustedTo {
		g.listening, g.missed = true, now.Add(sharedWait)
	}
	if now < g.tellAt && len(g.news.Arrived)+len(g.news.Overlaps) == 0 {
		return nil
	}
	told := g.news
	told.Informed, told.Lends, told.HeardOf = now >= max(g.missed, g.secondHand), max(k.loans.last.Sub(now), 0), max(g.firstHand.Sub(now), 0)
	g.news, g.tellAt, k.hasPeers = Hearsay{}, now.Add(tellEvery), others > 0
	return &told
}

// Overhear takes another server's hearsay, and reports whether that calls for a Review.
func (k *Keeper) Overhear(now clock.Time, server int, h *Hearsay) bool {
	g := &k.grapevine
	if g.heardAt == nil {
		g.heardAt = map[int]clock.Time{}
	}
	if g.heardAt[server] = now; h.Informed {
		k.MissedNothing(now)
	}
	g.firstHand, g.secondHand = max(g.firstHand, now.Add(h.Lends)), max(g.secondHand, now.Add(h.HeardOf))
	asks := false
	for _, c := range h.Arrived {
		asks = k.askTwinsOf(c) || asks
	}
	for _, l := range k.links {
		for _, o := range h.Overlaps {
			if o.Outlives == l.Start && !slices.Contains(l.twins, o.Start) {
				l.twins = append(l.twins, o.Start)
			}
		}
	}
	return asks
}

// mayBeLent reports whether any process may still be reading with no record.
func (k *Keeper) mayBeLent(now clock.Time) bool {
	g := &k.grapevine
	return now < max(k.loans.last, g.firstHand, g.secondHand, g.missed)
}
