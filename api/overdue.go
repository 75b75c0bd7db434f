package api

import "time"

// StandingGrace is how long a standing question's reply outlasts the time when the next was due. It covers a change of server.
const StandingGrace = 2 * time.Second

// OverdueAfter is how long after its asking a reply may be shown. It allows for the wait until the next round, and for that round itself.
func (s *Standing) OverdueAfter() time.Duration {
	return time.Duration(max(s.EveryMs, s.DeadlineMs)+s.DeadlineMs)*time.Millisecond + StandingGrace
}
