package device

import (
	"time"

	"github.com/otfabric/go-iec104/asdu"
)

// restartsAfter is how often an RTU must end only one of two overlapping interrogations, since a gateway may just have lost one.
const restartsAfter = 2

// underway is what a subject's frames show of the requests, from any master, that its RTU has yet to finish.
//
// Some gateways queue interrogations, so that an earlier one's data follows the next one's confirmation.
// Other RTUs restart them, or confirm twice, and so end fewer than they confirm. Without numbers, only waiting tells these apart.
type underway struct {
	// open counts the interrogations that are confirmed and not ended.
	open int
	// opener is the originator address of the latest confirmation.
	opener uint8
	// ended says that a termination has come since the latest confirmation.
	ended bool
	// queuedAt is when a termination last followed another. unended counts the times that an open interrogation was waited for in vain.
	queuedAt time.Time
	unended  int
	// numbered says that the RTU gives our number back in its terminations.
	numbered bool
	// unanswered is our requests since the subject was last in no doubt, less the replies that have ended.
	unanswered int
	// settled says that nothing from before this connection can still come.
	settled bool
	// slowest is the longest that a reply has taken, or zero before the first.
	slowest time.Duration
}

// restarts reports whether a confirmation is taken to end every earlier interrogation.
func (u *underway) restarts() bool {
	return u.unended >= restartsAfter && u.queuedAt.IsZero() && !u.numbered
}

func (u *underway) see(a *asdu.ASDU) {
	switch {
	case a.Cause == asdu.CauseRequest && isData(a):
		u.unanswered--
	case a.Type != asdu.C_IC_NA_1, isRefusal(a):
	case a.Cause == asdu.CauseActivationCon:
		if u.restarts() {
			u.open = 0
		}
		u.open, u.opener, u.ended = u.open+1, a.Originator, false
	case a.Cause == asdu.CauseActivationTerm:
		if u.ended {
			u.queuedAt = time.Now()
		}
		u.open, u.ended, u.unanswered = max(0, u.open-1), true, u.unanswered-1
	}
}

// waitedInVain forgets the interrogations that the RTU has not ended, but for one that it has only just confirmed.
func (u *underway) waitedInVain() {
	if u.open == 0 || u.numbered {
		return
	}
	if u.unended, u.open = u.unended+1, 0; !u.ended {
		u.open = 1
	}
}

// lag is how long a reply may take, as far as the RTU has shown.
func (u *underway) lag(wait time.Duration) time.Duration {
	if u.slowest == 0 {
		return wait
	}
	return min(2*u.slowest, wait)
}
