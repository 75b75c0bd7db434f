package modbus

import (
	"math"
	"time"
)

// spareMemory is the time in which the past fades, so that a nearly full line cannot save up for a long burst.
const spareMemory = 20 * time.Second

// fullest is the share of a line's time that can be filled without delaying the next period.
const fullest = 0.9

// spare is a line's time for checks that its periods do not allow for.
type spare struct {
	// idle and used are recent seconds of each kind, out of all.
	idle, used, all float64
	idleSince       time.Time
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
	s.all = kept*s.all + (1-kept)*spareMemory.Seconds()
	return 1 - kept
}

// take lets the present read make a check, unless checks have had more than that share of the spare time.
func (s *spare) take(share float64) bool {
	if s.takenAt.IsZero() && s.used <= share*(s.idle+s.used) {
		s.takenAt = time.Now()
	}
	return !s.takenAt.IsZero()
}

// fits lets the present read make so many requests, if the line has time for every read to do so.
func (s *spare) fits(requests int) bool {
	return float64(requests)*(s.all-s.idle-s.used) < fullest*s.all && s.take(1)
}
