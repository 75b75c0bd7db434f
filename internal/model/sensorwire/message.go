// Package sensorwire is the datagrams between a device and its station. docs/sensor-protocol.md defines them,
// and firmware that cannot be changed depends on every byte. All times are in milliseconds.
package sensorwire

import "halden.example/bracket/internal/model/wire"

// The protocol's limits.
const (
	Version        = 1
	MaxBytes       = 1180
	MaxPoints      = 16
	MaxDeviceBytes = 64
	MaxPointBytes  = 32
	// History is how many samples of each point a device keeps.
	History = 64
	// MaxTime bounds clocks, spans and sample numbers, so that no arithmetic on them overflows. It is 34 years.
	MaxTime = 1 << 40
)

// Kind is a datagram's first byte.
type Kind uint8

// The kinds. A device sends Hello and News.
const (
	Hello Kind = iota + 1
	Setup
	Reset
	News
	Orders
)

// Goodbye is a reset of no session. As the last datagram of a connection, it says that the station is stopping in good order.
func Goodbye() []byte { return (&Message{Kind: Reset}).Append(nil) }

// Message is one datagram. The fields that its kind does not have are zero.
type Message struct {
	Kind           Kind
	Session, Nonce uint32
	// Clock is the station's, or in News a lower bound on it.
	Clock int64

	Device    string
	KeepAlive int64

	Free   bool
	Points []Point

	WantsAnswer bool
	Signals     []Signal
	Reports     []Report

	Probes []Probe
	Bands  []Band
	Ask    *Ask
}

// Point is what a device is told of one of its sensors.
type Point struct {
	Name              string
	Period, Heartbeat int64
	// Skip says that an earlier session has given the sample of the setup's period.
	Skip           bool
	Min, Max, Step float64
	// Deadband is rounded up.
	Deadband float32
}

// Timing says when a point's samples were taken, by the clock of its message.
type Timing struct {
	// Late is of the latest sample, and Earlier the most of the recent ones before it.
	Late, Earlier int64
	// Early is the most that a recent sample was measured before its period began.
	// In a report, more than the heartbeat says that the last values are outside the limits, but may not be the latest.
	Early int64
}

// Signal says whether a band has held through the latest sample.
type Signal struct {
	Point uint8
	Timing
	Band  uint32
	Holds bool
}

// Report has a point's latest samples.
type Report struct {
	Point uint8
	Timing
	Number uint32
	// A Reply answers a probe. An Urgent report is repeated until a band answers it.
	Reply, Urgent bool
	// Jump is the most that a sample since the last band lay beyond its reach, or zero. JumpLate is how late that was taken.
	Jump     float64
	JumpLate int64
	Values   []float64
}

// Probe asks for the samples from Through-Back on.
type Probe struct {
	Point, Back uint8
	Through     int64
}

// Band answers a report.
type Band struct {
	Point  uint8
	Number uint32
	// An Empty band has only a Start. The promise's own Number and Shrink are never sent.
	Empty   bool
	Promise wire.Promise
}

// Ask wants signals at once, and at each multiple of Every for a time.
type Ask struct{ Every, For int64 }

// SampleAt is the number of the period in which a time lies.
func SampleAt(clock, period int64) int64 {
	if clock < 0 {
		return (clock+1)/period - 1
	}
	return clock / period
}
