package prospect

import (
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

func TestLastCallIsMadeOnlyWhereItCanHelp(t *testing.T) {
	const ms = time.Millisecond
	for name, spoil := range map[string]func(*Setting){
		"":                      func(*Setting) {},
		"in one centre":         func(s *Setting) { s.Apart = false },
		"with time to spare":    func(s *Setting) { s.Overtime = 50 * ms },
		"in a hopeless round":   func(s *Setting) { s.Instant.At = clock.Time(30 * ms) },
		"before usual signals":  func(s *Setting) { s.View.Began = clock.Time(70 * ms) },
		"at a crowded gateway":  func(s *Setting) { s.Station.Process.Gap = 4 * ms },
		"after another round's": func(s *Setting) { s.Station.Patience = NoPatience },
	} {
		s := aboutToRunOut()
		if spoil(s); s.LastCallIsDue() != (name == "") {
			t.Errorf("%q: due is %v", name, s.LastCallIsDue())
		}
	}
}

func TestLastCallIsMadeBesideASensorThatNoVouchWouldWaitFor(t *testing.T) {
	s := aboutToRunOut()
	if s.SampleGroup.SlowestLag = s.Station.Patience + time.Millisecond; !s.LastCallIsDue() {
		t.Error("a slowed sensor holds up the vouch for its neighbours")
	}
}

// aboutToRunOut is a round among distant servers that has just time to ask for the vouch that it lacks.
func aboutToRunOut() *Setting {
	const ms = time.Millisecond
	s := &Setting{
		Round: Round{Apart: true, Slowest: 120 * ms, ReplyBy: clock.Time(120 * ms)}, Now: clock.Time(78 * ms), LinkTrip: 40 * ms,
		View: evidence.View{Known: true}, SampleGroup: new(evidence.SampleGroup),
		Station: &evidence.Station{Cursor: &evidence.Cursor{Synced: true}, Link: evidence.Link{Patience: 140 * ms}},
	}
	s.Station.Process, s.Station.Vouched, s.SampleGroup.SlowestLag = new(evidence.Process), -1, 60*ms
	return s
}
