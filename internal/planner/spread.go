package planner

import (
	"math"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/interval"
)

// A fault shows in each sensor only at its next sample, and so does its end. For that long the blockers pass through
// every width, and making up for nearly all of the accuracy takes a probe of nearly every sensor. No answer is owed
// then, since the sensors that have yet to show, or have only just returned, are not prompt.

// doubtOfCount is how many standard deviations are taken off a count of failures, since a wrong guess refuses needlessly.
const doubtOfCount = 2.5

// lostWidth is what a group's unreachable sensors took at an instant. They are not prompt until the given time.
type lostWidth struct {
	width float64
	until clock.Time
}

// latelyLost is the width of the sensors that were unreachable a moment ago, and are no longer.
func (l *lane) latelyLost(r *round, g *group) float64 {
	if l.lost == nil {
		l.lost = make([]lostWidth, len(l.question.Sets))
	}
	was := &l.lost[g.index]
	if g.total.lost >= was.width || r.instant.At >= was.until {
		*was = lostWidth{g.total.lost, r.instant.At.Add(recoveryTime - g.longestPeriod)}
	}
	return was.width - g.total.lost
}

// yetToFail is the width that will surely go silent too, if those that have yet to take a sample fail like those that have.
func (p *Planner) yetToFail(now clock.Time, r *round, g *group) float64 {
	began, width, stations, wholeStations := clock.Never, 0.0, map[int32]bool{}, false
	p.eachHeldUp(now, r, g, func(s *setting, sensor int32, term interval.Interval, o *status) bool {
		if o.why == api.WhySilent && o.silentSince >= s.view.Began.Add(-s.sampleGroup.Period/2) {
			began, stations[s.sampleGroup.Station] = min(began, o.silentSince), true
			width, wholeStations = width+s.atWorst(r.lane.arithmetic, sensor, term, o), wholeStations || now >= s.silentAt
		}
		return true
	})
	sure := 1 - doubtOfCount/math.Sqrt(float64(len(stations)))
	if sure <= 0 {
		return 0
	}
	tried := 0
	for _, part := range g.parts {
		// A station shows whether it is cut off as soon as it is asked for anything.
		silentAt, _ := p.store.SilentAt(part.station)
		if wholeStations && (now >= silentAt || p.store.Stations[part.station].SpokeAt >= began) ||
			p.store.View(part.sampleGroup, r.instant).Began.Add(p.store.SampleGroups[part.sampleGroup].SlowestLag) >= began {
			tried += int(part.end - part.first)
		}
	}
	return sure * width * float64(len(g.members)-tried) / float64(max(tried, len(stations)))
}
