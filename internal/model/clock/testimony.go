package clock

import "time"

// Testimony is all that some Witnesses have found, so that other users of the same clock need hear none themselves.
type Testimony struct {
	checked, covered Instant
	// givenUpAt is when the last AnyLoss was settled.
	givenUpAt Time
	allowed   time.Duration
	// givenUp and proven count the losses that were AnyLoss, and those that were Proven.
	givenUp, proven int
	vacant          bool
}

// Note must follow each Settle of the witnesses, with the loss that it returned.
func (t *Testimony) Note(w *Witnesses, loss Loss) {
	t.checked, t.covered, t.allowed, t.vacant = w.checked, w.covered, w.allowed, w.vacant
	if loss.Most == AnyLoss {
		t.givenUp, t.givenUpAt = t.givenUp+1, loss.At
	}
	if loss.Proven {
		t.proven++
	}
}

// Watch is the last unbroken time for which a clock has had witnesses. If it is Vacant, the clock has none now.
type Watch struct {
	Since Time
	Until Instant
	// Lost adds up the losses in this watch and all earlier ones.
	Lost   time.Duration
	Vacant bool
}

// Watch is as of the last Note.
func (t *Testimony) Watch() Watch { return Watch{t.givenUpAt, t.covered, t.allowed, t.vacant} }

// Follow is Settle for witnesses that hear nobody. It allows for all that others have found between two of their testimonies.
func (w *Witnesses) Follow(now Time, last, next Testimony) (loss Loss, found bool) {
	w.due.Most, w.due.Proven = min(w.due.Most+next.allowed-last.allowed, AnyLoss), w.due.Proven || next.proven > last.proven
	if next.givenUp > last.givenUp {
		w.GiveUp()
	}
	if !next.vacant {
		w.Occupy()
	}
	if loss, found = w.Settle(now); !next.vacant {
		w.checked.improve(next.checked)
		w.covered.improve(next.checked)
	}
	return loss, found
}

// Occupy says that facts may have dates from now on, so that the clock needs checks again.
func (w *Witnesses) Occupy() {
	if w.vacant {
		w.due.Most, w.vacant = AnyLoss, false
	}
}
