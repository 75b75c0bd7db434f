package planner

import (
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// A fault shows in each sensor only with its next sample. So for one period, the sensors whose vouches are still awaited
// may go missing like those before them. Room that is bought before that is known mostly ends in a refusal.

// misses is a group's sensors that have just missed a signal, and were quick until then.
type misses struct {
	sensors int
	// since is when the first of those samples began.
	since clock.Time
}

func (m *misses) note(began clock.Time) {
	if m.sensors++; m.sensors == 1 || began < m.since {
		m.since = began
	}
}

// doubtAwaited adds the sensors that await a vouch to the late blockers. Each is as likely to be missing as those that have been
// vouched for since the first miss. One miss is no sign of more.
func (m *makeUp) doubtAwaited() {
	r, g := m.r, m.g
	if m.missed.sensors < 2 {
		return
	}
	var s prospect.Setting
	tried, stride := 0, 1+len(g.parts)/manyParts // It is only a guess, so some parts stand for all.
	for i := 0; i < len(g.parts); i += stride {
		m.spend(1)
		if s.Set(m.store, m.now, r.outlook(), g.parts[i].sampleGroup); s.HasVouched() && s.View.Began >= m.missed.since {
			tried += stride * int(g.parts[i].end-g.parts[i].first)
		}
	}
	chance := 1 - float64(m.missed.sensors-1)/float64(max(tried, m.missed.sensors)+1)
	m.reader.eachHeldUp(m.now, r, g, func(s *prospect.Setting, sensor int32, term interval.Interval, o *prospect.Status) bool {
		if width := term.Width() - r.lane.Term(sensor, o.Expect).Width(); o.Prospect == prospect.Vouching && !s.HasVouched() && width > 0 {
			m.late, m.spreading = append(m.late, lateBlocker{width: width, chance: chance}), true
		}
		return true
	})
}
