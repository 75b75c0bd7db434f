package clock

import "time"

// Stops is the times that another machine's messages prove our clock to have stood still. The zero Stops has heard nothing.
//
// Witnesses allows for any stop that may have happened, since that only widens. This is for an excuse, which a slow link must not give.
type Stops struct {
	theirs Relation
	// All messages still to come were sent after our clock read asked, once that is known.
	asked, firstAsked Time
	known             bool
	// trip is the latest round trip. So much of a stop can pass before it is proven.
	trip time.Duration
	// The messages that waited through a stop each show a little more of it. That lasts until one of ours from after provenAt is answered.
	provenAt  Time
	measuring bool
	losses    Losses
	proven    int
	// The other machine last said that its clock had lost told, if it hasTold. Of that, shared was lost since it first said so.
	told, shared time.Duration
	hasTold      bool
	// Unseen also bounds the stops that are too short to prove.
	Unseen Unseen
}

// Proven counts the messages that have proved a stop.
func (s *Stops) Proven() int { return s.proven }

// Spans reports whether the other clock was known by a time, as it must be to prove a stop just after.
func (s *Stops) Spans(t Time) bool { return s.known && s.firstAsked <= t }

// Answered says that the other machine has heard a message that left at a time.
func (s *Stops) Answered(now, left Time) {
	if !s.known {
		s.firstAsked = left
	}
	if !s.known || left > s.asked {
		s.asked, s.known, s.trip = left, true, now.Sub(left)
	}
}

// Share takes all the time that the other clock has lost, if that stands still whenever ours does. It must come before Hear.
func (s *Stops) Share(lost time.Duration) {
	if s.hasTold {
		s.shared += max(0, lost-s.told)
	}
	s.told, s.hasTold = lost, true
}

// Hear takes a message that left when the other clock read sent.
func (s *Stops) Hear(now, sent Time) {
	if !s.known {
		return
	}
	sent = sent.Add(s.shared)
	least, _ := s.theirs.Theirs(now)
	gained := s.theirs.Observe(s.asked, now, sent)
	if gained < 0 {
		s.Unseen = Unseen{} // The other clock has begun anew, or stood still itself.
	}
	soonest, _ := s.theirs.Theirs(now)
	s.Unseen.AtLeast(now, soonest)
	s.Unseen.AtMost(s.asked, sent)
	if gained > 0 {
		s.provenAt, s.measuring, s.proven = now, true, s.proven+1
	}
	if s.measuring && sent > least {
		s.losses = s.losses.With(Loss{At: now, Most: sent.Sub(least), Proven: true})
	}
	if s.measuring && s.asked >= s.provenAt {
		s.losses[len(s.losses)-1].Most += s.trip
		s.measuring = false
	}
}

// Since is the length of the stops that have been proven since a time. It errs high by up to a round trip for each.
func (s *Stops) Since(now, t Time) time.Duration {
	lost := s.losses.Since(t)
	if lost > 0 && s.measuring {
		lost += s.trip
	}
	return lost
}
