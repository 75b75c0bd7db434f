package feed

import "halden.example/bracket/internal/model/clock"

// A value that was dropped for its date may be the newest after all, if the clock has stood still and nothing has proven that yet.
// So the turns that would have had to show it wait until a server has bounded the stop. Those that came later leave a turn alone,
// or a program that keeps sending late copies would never be sampled.

// sampleContested is for a value that was not in doubt at its turn, but has had another dropped.
func (s *Sampler) sampleContested(now clock.Time, c *channel) {
	v := &c.point.newest
	to := min(v.lastDrop, c.turn.Add(-Prompt))
	switch ran, asked := s.Host.CheckClock(now, c.station, v.earliest, to, c.turn, v.lead()); {
	case ran:
		if to == v.lastDrop {
			v.forgetDropped()
		}
		s.takeSample(now, c, v)
	case asked:
		if c.awaitsCheck = true; !c.inChecking {
			c.inChecking, s.checking = true, append(s.checking, c)
		}
	default:
		s.askToEndDoubt(c, causeDropped)
		s.passOver(now, c, v.rivals.and(v.dropped))
	}
}

// resumeChecked tries the waiting turns again once a server has spoken.
func (s *Sampler) resumeChecked(now clock.Time) {
	comparisons, all := s.Host.Comparisons(), s.checking
	if comparisons == s.comparisons {
		return
	}
	s.comparisons, s.checking = comparisons, nil
	for _, c := range all {
		awaited := c.awaitsCheck
		if c.awaitsCheck, c.inChecking = false, false; awaited && !c.resting {
			s.sample(now, c)
		}
	}
}

// missTurn gives up a turn whose check has not come within its period.
func (s *Sampler) missTurn(now clock.Time, c *channel) {
	if c.awaitsCheck {
		s.note(c, causeDropped)
		s.passOver(now, c, c.point.rivals)
	}
}
