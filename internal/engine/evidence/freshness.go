package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Bands suit either stills or fresh queries. A change there and back costs about what stills save in firstHold,
// so a sample group is left to fresh queries for that long after the last. If they keep coming back, the hold doubles.
const firstHold, longestHold = 30 * time.Second, 4 * time.Minute

// freshness says until when a sample group is left to fresh queries. The zero value has had none.
type freshness struct {
	// They have asked about it themselves until a hold before until.
	until clock.Time
	hold  time.Duration
	// If it is beside, aged questions that share other sensors with them will ask about it as they do, until besideUntil.
	besideUntil clock.Time
	beside      bool
}

// NoteFresh takes a need for vouches.
func (s *Store) NoteFresh(now clock.Time, need *Need) {
	b := &s.sampleGroups[need.SampleGroup]
	f := &b.fresh
	if need.Aged {
		if _, beside := b.FreshFor(now); need.FreshFor > beside {
			f.besideUntil, f.beside = now.Add(need.FreshFor), true
		}
		return
	}
	if since := now.Sub(f.until); f.hold == 0 || since > 2*firstHold {
		f.hold = firstHold
	} else if since >= 0 {
		f.hold = min(2*f.hold, longestHold)
	}
	f.until = now.Add(max(f.hold, b.Period))
}

// FreshFor is how much longer a sample group is left to fresh queries, and to the aged ones beside those.
func (b *SampleGroup) FreshFor(now clock.Time) (own, beside time.Duration) {
	if b.fresh.hold > 0 {
		own = max(0, b.fresh.until.Sub(now))
	}
	if b.fresh.beside {
		beside = max(0, b.fresh.besideUntil.Sub(now))
	}
	return own, beside
}
