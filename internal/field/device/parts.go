package device

import "time"

const (
	leastWait = time.Second
	// A failing part rests this many times as long as it held the line, so all of them together take a tenth of it.
	restPerFailure = 9
	longestRest    = time.Minute
)

// parts decides how long each of the things that share a line may hold it, and how often a dead one is tried.
// They are the units or RTUs behind a gateway, the blocks of a unit, or the nodes of a server.
type parts[K comparable] struct {
	byID        map[K]*part
	longestWait time.Duration
	// answeredAt and took are of the latest answer from any part.
	answeredAt time.Time
	took       time.Duration
}

type part struct {
	// took is how long its latest answer took, or zero before the first.
	took time.Duration
	// slow is set from a reply that came after its wait until the next answer.
	slow bool
	// failure is nil while the part answers.
	failure   error
	failedAt  time.Time
	restUntil time.Time
}

func newParts[K comparable](longestWait time.Duration) *parts[K] {
	return &parts[K]{byID: map[K]*part{}, longestWait: longestWait}
}

func (s *parts[K]) get(id K) *part {
	if s.byID[id] == nil {
		s.byID[id] = &part{}
	}
	return s.byID[id]
}

// waitFor is short on a fast line, where waiting in full for a dead part would silence its neighbours.
func (s *parts[K]) waitFor(p *part) time.Duration {
	if p.slow || len(s.byID) == 1 || s.answeredAt.IsZero() {
		return s.longestWait
	}
	return min(max(leastWait, 4*max(p.took, s.took)), s.longestWait)
}

func (s *parts[K]) answered(p *part, began time.Time) {
	s.answeredAt, s.took = time.Now(), time.Since(began)
	*p = part{took: s.took}
}

// failed rests a part only if others have answered since its last failure. So a passing fault,
// or an outage of the whole line, does not delay its return.
func (s *parts[K]) failed(p *part, cause error, began time.Time) (rests bool) {
	now := time.Now()
	if rests = !p.failedAt.IsZero() && s.answeredAt.After(p.failedAt); rests {
		var rest time.Duration
		for _, other := range s.byID {
			if other.failure != nil {
				rest += restPerFailure * now.Sub(began)
			}
		}
		p.restUntil = now.Add(min(rest, longestRest))
	}
	p.failure, p.failedAt = cause, now
	return rests
}

// resting returns the cause of a rest that is not over.
func (p *part) resting() error {
	if time.Now().Before(p.restUntil) {
		return p.failure
	}
	return nil
}

func (p *part) repliedLate() { p.slow = true }
