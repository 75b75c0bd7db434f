package modbus

import (
	"math"
	"time"
)

// spareMemory is the time in which the past fades, so that a nearly full line cannot save up for a long burst.
const spareMemory = 20 * time.Second

// spare is a line's time for checks that its periods do not allow for.
type spare struct {
	// idle and used are recent seconds of each kind.
	idle, used float64
	idleSince  time.Time
	// takenAt is when the present read began its check, or zero.
	takenAt time.Time
}

// during is called as a read begins, and what it returns as the read ends.
func (s *spare) during() (end func()) {
	began := time.Now()
	if !s.idleSince.IsZero() {
		lost := s.fade(began.Sub(s.idleSince))
		s.idle += lost * spareMemory.Seconds()
	}
	return func() {
		if s.fade(time.Since(began)); !s.takenAt.IsZero() {
			s.used += time.Since(s.takenAt).Seconds()
		}
		s.idleSince, s.takenAt = time.Now(), time.Time{}
	}
}

func (s *spare) fade(d time.Duration) (lost float64) {
	kept := math.Exp(-d.Seconds() / spareMemory.Seconds())
	s.idle, s.used = kept*s.idle, kept*s.used
	return 1 - kept
}

// take lets the present read make a check, unless checks have had more than that share of the spare time.
func (s *spare) take(share float64) bool {
	if s.takenAt.IsZero() && s.used <= share*(s.idle+s.used) {
		s.takenAt = time.Now()
	}
	return !s.takenAt.IsZero()
}
