package wire

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

//msgp:vartuple Lateness
//msgp:ignore Timing Unread Measured
//msgp:replace clock.Time with:int64

// A real device is read some way into each period, and until then its latest sample is the one before.
// All times here are on the sampling clock, in whole milliseconds.

// Lateness bounds how old a sensor's latest sample can be: at time t, it is no older than the period that t-Late lies in.
// That holds among the samples that the station has spoken of, in this frame or before.
type Lateness struct {
	// Late holds from Since on. Before, which is no less, holds from From until then. Nothing is known of earlier times.
	Late, Before time.Duration
	From, Since  clock.Time
	// Early is the most that a recent sample was measured before its period began, as one from a server's cache may be.
	Early time.Duration
}

// Oldest is a time in the period of the oldest sample that may be the latest at t or afterwards. It reports false if nothing says.
func (l *Lateness) Oldest(t clock.Time) (clock.Time, bool) {
	if l.Before == 0 || t >= l.Since {
		return t.Add(-l.Late), true
	}
	return t.Add(-l.Before), t >= l.From
}

// Settles is when the sample of a period that starts at the given time has surely replaced the ones before.
func (l *Lateness) Settles(start clock.Time) clock.Time {
	if l.Before == 0 {
		return start
	}
	return max(start.Add(l.Late), l.From, min(l.Since, start.Add(l.Before)))
}

// Timing replaces a sensor's Lateness, which is zero at first.
type Timing struct {
	Sensor uint16
	Lateness
}

// Unread says that before Until, a sensor had not been asked for the sample of the period that Until lies in.
type Unread struct {
	Sensor uint16
	Until  clock.Time
}

// Measured says that a fed sensor's samples from Sample on were measured no earlier than At. It holds until the next snapshot.
// Values that come seldom have ages from none to Lateness.Early, so that alone would make a new one seem old.
// For a Live sensor it says instead that the read whose report has this Sample was asked for at At.
type Measured struct {
	Sensor uint16
	Sample int64
	At     clock.Time
}

var measuredTimes = addition[Frame]{
	isIn: func(f Frame) bool { return len(f.Measured) > 0 },
	code: func(c *coder, f Frame) Frame {
		next, sample, at := uint16(0), int64(0), clock.Time(0)
		f.Measured = list(c, true, f.Measured, func(m *Measured) {
			m.Sensor, m.Sample, m.At = c.after(m.Sensor, &next), sample+c.int(m.Sample-sample), c.moment(m.At, at)
			sample, at = m.Sample, m.At
		})
		return f
	},
}

// timings takes a bit for each sensor that shares the last one's, as those of one request do.
func (c *Codec) timings(some bool, f *Frame) []Timing {
	next, last := uint16(0), Lateness{}
	return list(&c.coder, some, f.Timings, func(t *Timing) {
		if t.Sensor = c.after(t.Sensor, &next); !c.bit(t.Lateness == last) {
			last = Lateness{c.milliseconds(t.Late), c.milliseconds(t.Before), c.moment(t.From, f.Sampling), c.moment(t.Since, f.Sampling), c.milliseconds(t.Early)}
		}
		t.Lateness = last
	})
}

func (c *Codec) unread(some bool, f *Frame) []Unread {
	next, last := uint16(0), WholeMillisecond(f.Sampling)
	return list(&c.coder, some, f.Unread, func(u *Unread) {
		if u.Sensor = c.after(u.Sensor, &next); !c.bit(u.Until == last) {
			last = c.moment(u.Until, f.Sampling)
		}
		u.Until = last
	})
}

// moment codes a whole millisecond by its distance from a time that both ends know.
func (c *coder) moment(t, near clock.Time) clock.Time {
	from := near.Sample(time.Millisecond)
	return clock.StartOf(from+c.int(t.Sample(time.Millisecond)-from), time.Millisecond)
}

// WholeMillisecond rounds down.
func WholeMillisecond(t clock.Time) clock.Time {
	return clock.StartOf(t.Sample(time.Millisecond), time.Millisecond)
}
