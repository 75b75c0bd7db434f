package station

import (
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// longestWatch is the most between two looks for silent sensors.
const longestWatch = 2 * time.Second

// Unanswered says that a periodic device gave no reply to the read of a sample. Its Reading, of NaN, must follow.
// The station still gives a signal for it, but that is no sign of the device.
func (h *Host) Unanswered(now clock.Time, station int, sensor uint16, sample int64) {
	if _, m, _ := h.member(now, station, sensor); m != nil {
		m.unansweredSince, m.unansweredThrough = min(m.unansweredSince, clock.StartOf(min(m.heard+1, sample), m.period)), sample
	}
}

// watchSilence has the station speak of a sensor that has fallen silent, although no question may be waiting for it.
// A query with an age asks nothing, and would go on being answered from before the silence.
func (s *station) watchSilence(sampling clock.Time) {
	if sampling < s.watchAt {
		return
	}
	if s.acked != s.sent {
		s.watchAt = sampling.Add(wire.NoticeDelay) // It adds nothing to a link that has not answered.
		return
	}
	wait := longestWatch
	for i := range s.members {
		switch m := &s.members[i]; {
		case m.kind != wire.Periodic:
		case m.toldSilent:
			wait = min(wait, minSilence) // It may be back meanwhile, and fall silent again.
		case m.silentFor(sampling) > 0:
			s.speakBy, wait = min(s.speakBy, sampling), min(wait, minSilence)
		default:
			wait = min(wait, m.silentAfter()-m.overdue(sampling))
		}
	}
	s.watchAt = sampling.Add(max(wait, wire.NoticeDelay))
}

// noteSilences comes before the members are dropped. Beginning them anew brings back no device.
func (s *station) noteSilences(sampling clock.Time) {
	for i, spec := range s.sensorList {
		m := &s.members[i]
		since := m.unansweredSince
		// One that has missed a period behind a read that hangs has had no reply either. Only a read would end that.
		if (m.reads > 0 || spec.Source != "") && !s.idle && m.kind == wire.Periodic && !m.awaitsRead(sampling) && m.silentFor(sampling) > 0 {
			since = sampling.Add(-m.silentFor(sampling))
		}
		if since == clock.Never {
			continue
		}
		if s.silences == nil {
			s.silences = map[breach.Key]clock.Time{}
		}
		s.silences[pointOf(spec)] = since
	}
}

// recallSilences gives the new members what noteSilences kept.
func (s *station) recallSilences() {
	for i, spec := range s.sensorList {
		if since, silent := s.silences[pointOf(spec)]; silent && spec.Kind == wire.Periodic {
			s.members[i].unansweredSince = since
		}
	}
	s.silences = nil
}
