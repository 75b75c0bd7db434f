package httpapi

import (
	"math"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// stamps are when a timed query passed the desk.
type stamps struct {
	began, settled clock.Time
	divided        bool
}

// time must come before the desk begins on the query.
func (qs *Queries) time(q *activeQuery) {
	settled := q.Settled
	q.stamps = &stamps{began: clock.Now(), divided: qs.Engine.Status().Catalog.Site().IsSplit()}
	q.Settled = func() {
		q.stamps.settled = clock.Now()
		settled()
	}
}

// waits adds the server's own to the engine's, which are nil if no one planner made the reply.
func (q *activeQuery) waits(now clock.Time, engines *api.Waits) *api.Waits {
	ms := func(d time.Duration) float64 { return d.Seconds() * 1000 }
	var w api.Waits
	if engines != nil {
		w = *engines
	}
	switch rest := max(0, ms(q.stamps.settled.Sub(q.stamps.began))-w.Total()); {
	case q.stamps.divided:
		w.Partitions = rest
	case engines == nil:
		w.Unfinished = rest
	default:
		w.Admission = rest
	}
	w.Admission += ms(q.stamps.began.Sub(q.Received))
	w.Retry, w.Writing = float64(q.Request.SpentMs), max(0, ms(now.Sub(q.stamps.settled)))
	for _, wait := range []*float64{&w.Admission, &w.Barrier, &w.Turn, &w.Computing, &w.Vouches, &w.Probes, &w.Partitions, &w.Unfinished, &w.Writing} {
		*wait = math.Round(*wait*1000) / 1000
	}
	return &w
}
