package device

import "time"

const (
	leastWait = time.Second
	// A failing unit rests this many times as long as it held the line, so all of them together take a tenth of it.
	restPerFailure = 9
	longestRest    = time.Minute
)

// units decides how long each unit behind a gateway may hold the line, and how often a dead one is tried.
type units struct {
	byID        map[uint8]*unit
	longestWait time.Duration
	// answeredAt and took are of the latest answer from any unit.
	answeredAt time.Time
	took       time.Duration
}

type unit struct {
	// took is how long its latest answer took, or zero before the first.
	took time.Duration
	// slow is set from a reply that came after its wait until the next answer.
	slow bool
	// failure is nil while the unit answers.
	failure   error
	failedAt  time.Time
	restUntil time.Time
}

func newUnits(longestWait time.Duration) *units {
	return &units{byID: map[uint8]*unit{}, longestWait: longestWait}
}

func (s *units) get(id uint8) *unit {
	if s.byID[id] == nil {
		s.byID[id] = &unit{}
	}
	return s.byID[id]
}

// waitFor is short on a fast line, where waiting in full for a dead unit would silence its neighbours.
func (s *units) waitFor(u *unit) time.Duration {
	if u.slow || len(s.byID) == 1 || s.answeredAt.IsZero() {
		return s.longestWait
	}
	return min(max(leastWait, 4*max(u.took, s.took)), s.longestWait)
}

func (s *units) answered(u *unit, began, now time.Time) {
	s.answeredAt, s.took = now, now.Sub(began)
	*u = unit{took: s.took}
}

// failed rests a unit only if others have answered since its last failure. So a passing fault,
// or an outage of the whole line, does not delay its return.
func (s *units) failed(u *unit, cause error, began, now time.Time) {
	if !u.failedAt.IsZero() && s.answeredAt.After(u.failedAt) {
		var rest time.Duration
		for _, other := range s.byID {
			if other.failure != nil {
				rest += restPerFailure * now.Sub(began)
			}
		}
		u.rest(cause, now.Add(min(rest, longestRest)))
	}
	u.failure, u.failedAt = cause, now
}

func (u *unit) rest(cause error, until time.Time) {
	u.failure = cause
	if until.After(u.restUntil) {
		u.restUntil = until
	}
}

func (u *unit) repliedLate() { u.slow = true }
