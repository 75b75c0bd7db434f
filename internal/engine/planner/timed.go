package planner

import (
	"math/bits"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// timesheet divides the time of a query that is timed. No other query has one, or reads the stopwatch for it.
type timesheet struct {
	api.Waits
	// current is the one of Waits that has been growing since then.
	current *float64
	since   clock.Time
}

// wait picks one of a query's waits.
type wait func(*api.Waits) *float64

func forBarrier(w *api.Waits) *float64   { return &w.Barrier }
func forTurn(w *api.Waits) *float64      { return &w.Turn }
func forComputing(w *api.Waits) *float64 { return &w.Computing }
func forVouches(w *api.Waits) *float64   { return &w.Vouches }
func forProbes(w *api.Waits) *float64    { return &w.Probes }

// beginWait ends a query's last wait.
func (p *Planner) beginWait(w *waiter, next wait) {
	t := w.timesheet
	if t == nil {
		return
	}
	now := p.Stopwatch()
	if t.current != nil {
		*t.current += now.Sub(t.since).Seconds() * 1000
	}
	t.current, t.since = next(&t.Waits), now
}

// waits is nil unless the query is timed.
func (p *Planner) waits(w *waiter) *api.Waits {
	if w.timesheet == nil {
		return nil
	}
	p.beginWait(w, forTurn)
	return new(w.timesheet.Waits)
}

func (p *Planner) beginComputing(r *round) {
	for i := 0; r.timed && i < len(r.waiters); i++ {
		p.beginWait(r.waiters[i], forComputing)
	}
}

func (p *Planner) endComputing(r *round) {
	if !r.timed {
		return
	}
	next := r.awaited()
	for _, w := range r.waiters {
		p.beginWait(w, next)
	}
}

// awaited is what stands between a round and its replies, once the planner has left it.
func (r *round) awaited() wait {
	switch {
	case r.step != nil || r.moving():
		return forTurn
	case r.unchecked:
		return forBarrier
	}
	// Among many sensors some probe is nearly always under way. So probes are blamed only for what they add to the vouches.
	awaited := forVouches
	for i := range r.groups {
		g := &r.groups[i]
		for k := range g.open {
			if t := &g.open[k]; int(t.Coming) > bits.OnesCount32(t.probing) && !g.onDemand {
				return forVouches
			} else if t.Coming > 0 {
				awaited = forProbes
			}
		}
	}
	return awaited
}
