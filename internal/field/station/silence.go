package station

import (
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// tellSilenceAfter leaves time for the news to arrive by when a sensor is unreachable, at 5 s.
const tellSilenceAfter = 4500 * time.Millisecond

// Unanswered says that a periodic device gave no reply to the read of a sample. Its Reading, of NaN, must follow.
// The station still gives a signal for it, but that is no sign of the device.
func (h *Host) Unanswered(now clock.Time, station int, sensor uint16, sample int64) {
	if _, m, _ := h.member(now, station, sensor); m != nil {
		m.unansweredSince, m.unansweredThrough = min(m.unansweredSince, clock.StartOf(min(m.heard+1, sample), m.period)), sample
	}
}

// watchSilence has the station speak of sensors that are about to be unreachable, although no question may need them.
// One with on-demand sensors speaks often enough anyway.
func (s *station) watchSilence(sampling clock.Time) {
	if sampling < s.watchAt {
		return
	}
	if s.acked != s.sent {
		s.watchAt = sampling.Add(wire.NoticeDelay) // It adds nothing to a link that has not answered.
		return
	}
	// A sensor that recovers meanwhile cannot be overdue by then.
	s.watchAt = sampling.Add(tellSilenceAfter / 2)
	for i := range s.members {
		m := &s.members[i]
		if m.kind != wire.Periodic || m.toldSilent {
			continue
		}
		if overdue := m.overdue(sampling); overdue >= tellSilenceAfter && m.silentFor(sampling) > 0 {
			s.speakBy = min(s.speakBy, sampling)
		} else {
			s.watchAt = min(s.watchAt, sampling.Add(max(tellSilenceAfter-overdue, wire.NoticeDelay)))
		}
	}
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
