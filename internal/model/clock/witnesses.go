package clock

import (
	"slices"
	"time"
)

const (
	// AnyLoss stands for a loss of time that nothing bounds.
	AnyLoss = 1000 * time.Hour
	// A seeming loss of up to leastLoss is left to each check. One of over mostOwed is allowed for before the witness gives another.
	leastLoss, mostOwed = 4 * time.Millisecond, 100 * time.Millisecond
	// newcomerWait is how long a new witness waits for an older one to cover the time before it.
	newcomerWait = time.Second
	mostLosses   = 16
)

// Witnesses bounds the time that our clock has lost by standing still, as a paused virtual machine's does.
//
// The rule: an age is bounded only by two machines' clocks that each span all of it, and the greater counts. So every fact is
// dated from a message of ours that surely came before it. Our clock spans the age from then on, and the other clocks on the
// message's way can only make the fact seem older. The second clock is a witness's, and what it has gained on ours is the loss.
// One that was first heard later spans nothing, until an older one has covered the time before it.
//
// The invariant: from any time until Checked's, our clock lost no more than its Hidden and the losses that Settle has since returned.
type Witnesses struct {
	// checked is the latest word of a witness that was asked, and covered that of any.
	checked, covered Instant
	losses           Losses
	// allowed is the total of all losses but AnyLoss.
	allowed time.Duration
	due     Loss
	// vacant says that no witness has been heard since all was given up, so that no fact has a date.
	vacant bool
}

// Instant is a time on our clock, which may have lost up to Hidden before then beyond what has been allowed for.
type Instant struct {
	At     Time
	Hidden time.Duration
}

// Loss says that whatever is dated from before At may be older by Most. Unless it is Proven, it may be only a link that has changed its speed.
type Loss struct {
	At     Time
	Most   time.Duration
	Proven bool
}

// Losses is in order of time.
type Losses []Loss

// With adds the latest. The oldest are joined, which can only make a fact seem older.
func (l Losses) With(next Loss) Losses {
	if len(l) == mostLosses {
		l[1].Most = min(l[0].Most+l[1].Most, AnyLoss)
		l = slices.Delete(l, 0, 1)
	}
	return append(l, next)
}

// Since is how much older a fact may be that is dated from a time.
func (l Losses) Since(t Time) (most time.Duration) {
	for i := len(l) - 1; i >= 0 && l[i].At > t; i-- {
		most += l[i].Most
	}
	return min(most, AnyLoss)
}

// NewWitnesses is for a machine that has no facts yet.
func NewWitnesses() *Witnesses {
	return &Witnesses{checked: Instant{At: -Never}, covered: Instant{At: -Never}, vacant: true}
}

// Hear takes a round trip with a witness. Only one that was asked moves Checked, so that a slow link's chance remark does not widen it.
// It reports whether the witness's word counts: it spans all facts, and no long loss is left to settle later.
func (w *Witnesses) Hear(k *Witness, t Trip, asked bool) (counts bool) {
	if !k.Known() {
		k.out, k.back = marks{{t.Sent, t.Heard}}, marks{{t.Spoke, t.Back}}
		k.base, k.allowed, k.slowSince, k.owingSince = k.lead(t.Back).plus(-2*AnyLoss), w.allowed, Never, Never
		if w.vacant {
			w.due.Most = AnyLoss // Nobody can speak for the messages that are under way.
		}
	}
	w.vacant = false
	if w.owed(k, t.Back) <= leastLoss {
		k.owingSince = Never
	}
	proven := k.note(t, w.losses)
	owed := w.owed(k, t.Back)
	if owed > leastLoss {
		// Another witness may yet show that less was lost, so it gets a round trip to do so.
		k.owingSince = min(k.owingSince, t.Back)
		waited := t.Sent.Sub(k.owingSince)
		if proven || asked && t.Sent >= w.checked.At && waited >= 0 && (owed < AnyLoss || waited > newcomerWait) {
			w.due.Most, w.due.Proven = max(w.due.Most, owed), w.due.Proven || proven
		}
	}
	if counts = owed < AnyLoss && owed <= max(mostOwed, w.due.Most); counts {
		word := Instant{t.Sent, max(0, t.Heard.Sub(t.Sent)-k.lead(t.Back).likely+owed)}
		if w.covered.improve(word); asked {
			w.checked.improve(word)
		}
	}
	return counts
}

func (i *Instant) improve(next Instant) {
	if next.At > i.At || next.At == i.At && next.Hidden < i.Hidden {
		*i = next
	}
}

// owed is what a witness's clock has gained on ours that has not been allowed for. It is AnyLoss while the witness spans nothing.
func (w *Witnesses) owed(k *Witness, now Time) time.Duration {
	k.base, k.allowed = k.base.plus(w.allowed-k.allowed), w.allowed
	if then, ok := k.pastLead(w.covered.At); ok {
		k.base = k.base.atLeast(then.plus(-w.covered.Hidden))
	}
	lead := k.lead(now)
	k.base = k.base.atMost(lead)
	return min(lead.over(k.base), AnyLoss)
}

// CanTell reports whether a witness spans all facts, so that its answer would be a check.
func (w *Witnesses) CanTell(now Time, k *Witness) bool { return k.Known() && w.owed(k, now) < AnyLoss }

// GiveUp assumes the worst, when no witness is left that could tell.
func (w *Witnesses) GiveUp() { w.due.Most, w.vacant = AnyLoss, true }

// Vacant reports whether no witness has been heard since all was given up.
func (w *Witnesses) Vacant() bool { return w.vacant }

// Settle returns the loss that the caller must allow for now, if there is one.
func (w *Witnesses) Settle(now Time) (loss Loss, found bool) {
	if w.due.Most == 0 {
		return Loss{}, false
	}
	loss, w.due = w.due, Loss{}
	loss.At = now
	w.losses = w.losses.With(loss)
	if loss.Most == AnyLoss {
		w.checked, w.covered = Instant{At: now}, Instant{At: now}
		return loss, true
	}
	w.allowed += loss.Most
	w.checked.Hidden, w.covered.Hidden = max(0, w.checked.Hidden-loss.Most), max(0, w.covered.Hidden-loss.Most)
	return loss, true
}

// Checked is the latest instant for which the loss is bounded. Settle must come first.
func (w *Witnesses) Checked(now Time) Instant {
	if w.vacant {
		return Instant{At: now}
	}
	return w.checked
}
