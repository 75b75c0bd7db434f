package host

import (
	"sync"

	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/span"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/model/clock"
)

// frontStills is for a split site, where the front knows the habits. It goes by the site's clock, so that all partitions share each still.
type frontStills struct {
	mutex  sync.Mutex
	habits stills.Habits
}

// aged gives a client's query its first stage, and notes its habit.
func (f *Front) aged(now clock.Time, site *siteState, q *span.Query) {
	if q.Stage = stills.FirstStage(&q.Request, false); stills.Serve(&q.Request) && site.hasStills && site.InTouch {
		f.stills.mutex.Lock()
		defer f.stills.mutex.Unlock()
		q.Recurs = f.stills.habits.Note(now, func(clock.Time) *deal.Vantage { return site.Vantage }, &q.Request, q.Caller)
		q.Still, q.HasStill = f.stills.habits.Latest(), true
	}
}

// passStill has the recurring questions with an age gather their evidence.
func (f *Front) passStill(now clock.Time, site *siteState) {
	var due []stills.Gathering
	f.stills.mutex.Lock()
	if f.stills.habits.Due(now) {
		due = f.stills.habits.Take(now, site.Vantage)
	}
	still := f.stills.habits.Latest()
	f.stills.mutex.Unlock()
	for i := 0; i < len(due) && site.InTouch; i++ {
		q := newQuery(now, site, 0, node.Gathering(&due[i]))
		q.Aged = span.Aged{Stage: stills.AtStill, Still: still, HasStill: true, Gathers: true}
		if q.Question == nil || len(q.Question.Parts) > 1 {
			f.coordinate(q)
		} else {
			f.withRelay(func() { f.relay.Gather(now, q) })
		}
	}
}
