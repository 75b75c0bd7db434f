package wire

import "time"

// On a link of a few stations, a message holds about 6 bytes of news and 22 of TLS. So a server with many links makes them
// terse, which halves their messages: a push waits for its station's vouch, and a routine frame is acknowledged only
// with the link's next message. The process learns from TCP instead that its link still works.

// LongestAckDelay is how long a terse link may leave a routine frame unacknowledged.
const LongestAckDelay = 1500 * time.Millisecond

// Routine reports whether a frame has only a vouch or replies to probes. No sensor waits for the acknowledgement of those.
func (f *Frame) Routine() bool {
	for i := range f.Reports {
		if f.Reports[i].Pushed {
			return false
		}
	}
	return (f.Vouch != nil || len(f.Reports) > 0) && !f.Snapshot && len(f.Rows) == 0
}

// Routine reports whether a message has frames, and only routine ones.
func (up *Up) Routine() bool {
	for i := range up.Frames {
		if !up.Frames[i].Routine() {
			return false
		}
	}
	return len(up.Frames) > 0
}

var terseness = addition[Down]{
	isIn: func(d Down) bool { return d.Terse },
	code: func(_ *coder, d Down) Down {
		d.Terse = true
		return d
	},
}
