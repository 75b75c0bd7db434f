package node

import (
	"slices"
	"time"

	"halden.example/bracket/internal/clock"
)

// barrier is a request for confirmation. It serves every query that had arrived when it was made.
type barrier struct {
	token uint64
	made  clock.Time
	// claimed, unless zero, is an epoch that a field process had seen before the request, and that is not behind this one.
	claimed uint64
	// behindCalls says that it was sent just after some greetings or summonses, to time the queue that they make.
	behindCalls bool
}

// barriers is a leader's requests for confirmation.
type barriers struct {
	// open is in the order of its tokens.
	open []barrier
	// quickest is the least time that one has taken, or zero before the first.
	quickest time.Duration
}

// pass returns the barriers up to a token, which a quorum has just confirmed.
func (b *barriers) pass(now clock.Time, token uint64) (passed []barrier) {
	n := 0
	for ; n < len(b.open) && b.open[n].token <= token; n++ {
		if took := now.Sub(b.open[n].made); b.quickest == 0 || took < b.quickest {
			b.quickest = took
		}
	}
	passed, b.open = b.open[:n], b.open[n:]
	return passed
}

// callsQueued is how much longer than the quickest barrier the oldest one behind calls has waited.
// The others do not count, or on an uneven network a stream of queries would hold the calls up for ever.
func (b *barriers) callsQueued(now clock.Time) time.Duration {
	i := slices.IndexFunc(b.open, func(o barrier) bool { return o.behindCalls })
	if i < 0 {
		return 0
	}
	return now.Sub(b.open[i].made) - b.quickest
}

func (l *leadership) raise(b barrier) {
	l.tokens++
	b.token = l.tokens
	l.barriers.open = append(l.barriers.open, b)
	l.out.Confirm(b.token)
}

func (l *leadership) Confirm() { l.raise(barrier{made: l.now}) }

// doubtEpoch is for a session that this leader has not reached. Usually a newer leader gave it, and this one is never
// confirmed again. If it is, the session dates from before the servers lost their disks.
func (l *leadership) doubtEpoch(now clock.Time, claimed uint64) {
	if !slices.ContainsFunc(l.barriers.open, func(b barrier) bool { return b.claimed != 0 }) {
		l.raise(barrier{made: now, claimed: claimed})
	}
}

// Confirmed says that a quorum confirmed this leadership after the token was issued.
func (n *Node) Confirmed(now clock.Time, epoch, token uint64) {
	l := n.lead
	if l == nil || l.epoch != epoch {
		return
	}
	for _, b := range l.barriers.pass(now, token) {
		if l.engine != nil {
			l.engine.Confirmed(b.made)
		}
		if b.claimed != 0 {
			l.out.Surpass(b.claimed)
		}
		if l.provisional {
			l.provisional = false
			l.release()
		}
	}
}
