package iec104

import (
	"cmp"
	"time"
)

// pauseGrowth is large, since each pause that proves too short leaves a debt.
const pauseGrowth = 3

// chanceAfter is how many answers must lie between two silences, for the second to be chance.
const chanceAfter = 32

// pace is for an RTU that silently drops an interrogation which comes too soon after the last. No reply is trusted because of it.
type pace struct {
	// Pause is the time that it is given, and Enough the least after which it has answered. Each is zero until it is known.
	Pause, Enough time.Duration
	// Watched counts down from chanceAfter.
	Watched int `json:",omitempty"`
}

func (p *pace) answeredAfter(idle time.Duration) {
	p.Enough = max(time.Millisecond, min(idle.Round(shortestPause), cmp.Or(p.Enough, time.Hour)))
	p.Watched = max(0, p.Watched-1)
}

// droppedAfter chooses a first pause that leaves room in the period for the second request which the debt now calls for.
func (p *pace) droppedAfter(idle, period, wait time.Duration) {
	switch first := min(cmp.Or(period, time.Second)/pauseGrowth, time.Second); {
	case idle+shortestPause < p.Enough:
		p.Pause = min(max(first, pauseGrowth*p.Pause), p.Enough, wait)
	case p.Watched > 0 && p.Pause < first/2: // It has answered as soon before, so little is missing.
		p.Pause += shortestPause / 2
	}
	p.Watched = chanceAfter
}

// readyAt is when the reading's next request may leave. An RTU that can show a request to be lost needs no pause.
func (r *rtu) readyAt() time.Time {
	if r.reading.state != open || r.reading.waiting || r.reading.byRead || r.Markers[groupMarker].Served || !r.mayHideAReply() {
		return time.Time{}
	}
	return r.terminatedAt.Add(r.pace.Pause)
}
