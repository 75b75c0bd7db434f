package line

import "time"

const (
	LeastWait = time.Second
	// A failing part rests this many times as long as it held the line, so all of them together take a tenth of it.
	RestPerFailure = 9
	LongestRest    = time.Minute
)

// Parts decides how long each of the things that share a line may hold it, and how often a dead one is tried.
// They are the units or RTUs behind a gateway, the blocks of a unit, or the nodes of a server.
type Parts[K comparable] struct {
	ByID        map[K]*Part
	longestWait time.Duration
	// answeredAt and took are of the latest answer from any part.
	answeredAt time.Time
	took       time.Duration
	// sharedAt is when another process was last seen to have had the line.
	sharedAt time.Time
}

type Part struct {
	// Took is how long its latest answer took, or zero before the first.
	Took time.Duration
	// slow is set from a reply that came after its wait until the next answer.
	slow bool
	// Failure is nil while the part answers.
	Failure   error
	failedAt  time.Time
	RestUntil time.Time
}

func NewParts[K comparable](longestWait time.Duration) *Parts[K] {
	return &Parts[K]{ByID: map[K]*Part{}, longestWait: longestWait}
}

func (s *Parts[K]) Get(id K) *Part {
	if s.ByID[id] == nil {
		s.ByID[id] = &Part{}
	}
	return s.ByID[id]
}

// Shared notes another process's turn. Its parts cannot be seen, so they are taken to answer.
func (s *Parts[K]) Shared() { s.sharedAt = time.Now() }

func (s *Parts[K]) IsShared() bool { return time.Since(s.sharedAt) < LongestRest }

// WaitFor is short on a fast line, where waiting in full for a dead part would silence its neighbours.
func (s *Parts[K]) WaitFor(p *Part) time.Duration {
	if p.slow || (len(s.ByID) == 1 || s.answeredAt.IsZero()) && (!s.IsShared() || p.Failure == nil) {
		return s.longestWait
	}
	return s.ShortWaitFor(p)
}

// ShortWaitFor is enough for a part that answers as quickly as it, or its line, last did.
func (s *Parts[K]) ShortWaitFor(p *Part) time.Duration {
	return min(max(LeastWait, 4*max(p.Took, s.took)), s.longestWait)
}

func (s *Parts[K]) Answered(p *Part, began time.Time) {
	s.answeredAt, s.took = time.Now(), time.Since(began)
	*p = Part{Took: s.took}
}

// Failed rests a part only if others have answered since its last failure. So a passing fault,
// or an outage of the whole line, does not delay its return.
func (s *Parts[K]) Failed(p *Part, cause error, began time.Time) (rests bool) {
	now := time.Now()
	if rests = !p.failedAt.IsZero() && (s.answeredAt.After(p.failedAt) || s.sharedAt.After(p.failedAt)); rests {
		p.RestUntil = now.Add(min(s.forEachFailing(RestPerFailure*now.Sub(began)), LongestRest))
	}
	p.Failure, p.failedAt = cause, now
	return rests
}

func (s *Parts[K]) forEachFailing(each time.Duration) (total time.Duration) {
	for _, p := range s.ByID {
		if p.Failure != nil {
			total += each
		}
	}
	return total
}

// MayShareARest reports whether p can be left out for another part's failure. It cannot if it answers,
// or has waited for so long that every failing part could have had a turn.
func (s *Parts[K]) MayShareARest(p *Part) bool {
	return p.Failure != nil && time.Since(p.failedAt) < s.forEachFailing(LongestRest)
}

// Resting returns the cause of a rest that is not over.
func (p *Part) Resting() error {
	if time.Now().Before(p.RestUntil) {
		return p.Failure
	}
	return nil
}

func (p *Part) RepliedLate() { p.slow = true }
