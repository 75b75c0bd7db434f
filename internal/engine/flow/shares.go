package flow

import (
	"maps"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// shareHalfLife is how long a caller's probes are held against it.
const shareHalfLife = 2 * time.Second

// Caller is one name of a client, which is a token or an address.
type Caller struct{ Client, Name string }

// Shares counts the probes that each caller has lately sent. The zero value knows of none.
type Shares struct {
	byCaller map[Caller]float64
	byClient map[string]float64
	all      float64
	fadedAt  clock.Time
}

// Of is a caller's share, with so many more probes. Clients share first, so that inventing names gains nothing against another.
func (s *Shares) Of(now clock.Time, c Caller, probes int) float64 {
	s.fade(now)
	more := float64(probes)
	used := s.byCaller[c]
	if len(s.byClient) > 1 {
		used = s.byClient[c.Client]
	}
	return min(1, (used+more)/max(1, s.all+more))
}

// Alone reports whether no other caller has lately sent any.
func (s *Shares) Alone(c Caller) bool {
	_, known := s.byCaller[c]
	return len(s.byCaller) == 0 || len(s.byCaller) == 1 && known
}

// Hogs reports whether a caller has lately sent over so many probes, and more than all the others together.
func (s *Shares) Hogs(now clock.Time, c Caller, many int) bool {
	s.fade(now)
	return s.byCaller[c] > max(float64(many), s.all/2) && !s.Alone(c)
}

// Add counts a caller's probes.
func (s *Shares) Add(c Caller, probes int) {
	if s.byCaller == nil {
		s.byCaller, s.byClient = map[Caller]float64{}, map[string]float64{}
	}
	s.byCaller[c] += float64(probes)
	s.byClient[c.Client] += float64(probes)
	s.all += float64(probes)
}

func (s *Shares) fade(now clock.Time) {
	if age := now.Sub(s.fadedAt); age.Abs() >= shareHalfLife/8 {
		kept := clock.Faded(1.0, age.Abs(), shareHalfLife)
		fadeAll(s.byCaller, kept)
		fadeAll(s.byClient, kept)
		s.all, s.fadedAt = s.all*kept, now
	}
}

func fadeAll[K comparable](used map[K]float64, kept float64) {
	for k := range used {
		used[k] *= kept
	}
	maps.DeleteFunc(used, func(_ K, probes float64) bool { return probes < 0.1 })
}
