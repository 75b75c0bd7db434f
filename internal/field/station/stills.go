package station

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// waitsForStill reports whether a push should leave with the next still's vouch. Sooner, it would widen every reply about the last still.
// Any vouch takes it along, so no query waits for it. News of trouble, or of its end, is never kept back. It comes before m.report.
func (s *station) waitsForStill(m *member, r *wire.Report) bool {
	if !r.Pushed || s.phase == 0 || s.local || m.linked || s.nextBeat() == clock.Never {
		return false
	}
	news := m.bad || m.outOfRange != nil || r.RateBroken != m.rateBroken || slices.ContainsFunc(r.Values, func(v float64) bool { return !m.limits.Contains(v) })
	return !news && r.Sample > max(s.beat.Sample(m.period), m.probedThrough)
}

// releaseHeld has the held pushes leave at once.
func (s *station) releaseHeld(sampling clock.Time) {
	if len(s.held) > 0 {
		s.reports, s.reportBy = append(s.held, s.reports...), sampling
	}
	s.held, s.heldUntil = nil, clock.Never
}
