package httpapi

import (
	"runtime"
	"time"

	"halden.example/bracket/internal/clock"
)

const (
	// A timer that fires lateTimer after its time shows that the cores are all busy. That is remembered for starvedFor.
	lateTimer, starvedFor = 5 * time.Millisecond, 100 * time.Millisecond
	lookEvery             = 10 * time.Millisecond
	// replySteps is how many times a reply may wait for a core on its way out.
	replySteps = 3
	// busyPerCore is as many queries in hand as a core can be trusted with.
	busyPerCore = 2048
)

// lag is the worst lateness of a timer in the last starvedFor.
type lag struct {
	worst time.Duration
	until clock.Time
}

// note returns the worst, or zero if no timer has been late.
func (l *lag) note(now clock.Time, late time.Duration) time.Duration {
	if now >= l.until {
		l.worst = 0
	}
	if late > max(lateTimer, l.worst) {
		l.worst, l.until = late, now.Add(starvedFor)
	}
	return l.worst
}

// lookIn sets q's timer. The caller holds the lock of unsettled.
func (h *Handler) lookIn(q *inquiry, wait time.Duration) {
	q.lookAt = clock.Now().Add(wait)
	q.giveUp = time.AfterFunc(wait, func() {
		if !h.lookAgain(q) {
			h.Settle(q.ticket, nil)
		}
	})
}

// lookAgain reports whether q can wait any longer for the engine. A server whose cores are all busy gives up sooner,
// because each step of its reply will wait for one.
func (h *Handler) lookAgain(q *inquiry) bool {
	h.unsettled.Lock()
	defer h.unsettled.Unlock()
	now, left := clock.Now(), q.times.GiveUp-time.Since(q.arrived)
	left -= replySteps * h.unsettled.lag.note(now, now.Sub(q.lookAt))
	if left <= 0 || h.unsettled.byTicket[q.ticket] == nil || h.expectsStall() {
		return false
	}
	h.lookIn(q, min(left, lookEvery))
	return true
}

// expectsStall reports whether replies may be held up before a late timer shows it. Around an election the winner gets
// every station's snapshot, and all servers refuse many queries together. The caller holds the lock of unsettled.
func (h *Handler) expectsStall() bool {
	return h.Engine.Leader() == 0 || h.Cluster.Status().Settling || len(h.unsettled.byTicket) > busyPerCore*runtime.GOMAXPROCS(0)
}
