package evidence

import (
	"cmp"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// ShortenPatience notes a request for a vouch with that patience. A server that has just started has heard of no order.
func (s *Store) ShortenPatience(station int32, patience time.Duration) {
	l := &s.stations[station].Link
	l.Patience, l.AskedPatience = min(cmp.Or(l.Patience, patience), patience), patience
}

// HopeUntil sets a station's HopedUntil.
func (s *Store) HopeUntil(station int32, due clock.Time) { s.stations[station].HopedUntil = due }
