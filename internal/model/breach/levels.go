package breach

import (
	"slices"

	"halden.example/bracket/internal/model/wire"
)

// Servers name a ledger by its revision alone, so those of both releases must make the same of each entry.
// At level 1 a join takes the later frame with its version, although the other stretch may have a later version.
// So the leader restates each amendment for the very ledger that it will meet. Its proposer does too, in case the leader is of the older release.

// AmendedInLog is Amended for the log of a site at that level.
func (l *Ledger) AmendedInLog(a *Amendment, level uint32) *Ledger {
	if level < wire.Level2 {
		return l.amended(a, (*Stretch).joinByFrame)
	}
	return l.Amended(a)
}

// Restated gives an amendment the places that make it do to l at level 1 what it would do at level 2.
func (l *Ledger) Restated(a *Amendment) *Amendment {
	restated := &Amendment{Ends: a.Ends, Breaches: slices.Clone(a.Breaches)}
	for i, b := range a.Breaches {
		logged := l.Find(b.Key).Stretch
		if joined := logged.Join(b.Stretch); !equal(joined, logged.joinByFrame(b.Stretch)) {
			at := joined.At
			if !logged.At.Before(at) {
				at.Frame++
			}
			restated.Breaches[i].Stretch = &Stretch{b.Stretch.Low, b.Stretch.High, at}
		}
	}
	return restated
}
