// Package wire is the messages between sensors, stations and servers, and their encoding.
package wire

import (
	"time"

	"halden.example/bracket/internal/clock"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:vartuple Up Health
//msgp:tuple Down DownV2 Frame Order Vouch Behind Standing Roster Spec
//msgp:replace clock.Time with:int64
//msgp:limit arrays:65536 maps:16

// Up is one message from a field process to a server.
type Up struct {
	// Session is the last that the process was greeted with. Frames of any other session are ignored.
	Session uint64
	// Key came with that greeting.
	Key uint64
	// Seek asks for a reply through this server, because acknowledgements have stopped.
	// The reply is a new greeting if the leader did not issue Session.
	Seek   bool
	Frames []Frame
	// Way rises each time that the process moves to another link, and orders follow the highest.
	// It is zero on a seek that only tries a link. Before version 3 a message ends without it.
	Way uint32
	// Heard is the highest Down.Number that the process has taken. After a move, later orders are sent again.
	Heard uint64
}

// ResendFor is how long each side keeps what it has sent, in case the process moves to another link.
const ResendFor = time.Second

// Summons, as a Down's Session, asks a process to bring the session that it has to this link, with a seek.
const Summons = 0

// Down is one message from the leading server to a field process.
type Down struct {
	// Session rises with every greeting, across all leaders. A process that sees a higher one
	// moves to the link that brought it, and each of its stations sends a snapshot.
	Session uint64
	// Key is set in a greeting. It keeps other processes, which can guess the session, from drawing its orders away.
	Key uint64
	// Sent is the leader's clock, to be echoed.
	Sent   clock.Time
	Orders []Order
	// Number rises with each message of orders, also across a handover.
	Number uint64
	// Keep is set in a greeting of a new link. A process may decline it, and bring any session from Keep on to that link.
	Keep uint64
}

// DownV2 is a Down as versions 1 and 2 of the link have it.
type DownV2 struct {
	Session, Key uint64
	Sent         clock.Time
	Orders       []Order
}

// Frame is what one station sends. A server applies a station's frames only in order, starting from a snapshot.
type Frame struct {
	Station string
	Seq     uint64

	// Snapshot replaces all that the server knows of the station's promises and health.
	// It carries no readings. Digest, Incarnation and VouchEvery are set only with it.
	Snapshot bool
	Digest   uint64
	// Incarnation is the first session that this start of the station took part in.
	Incarnation uint64
	// VouchEvery is the standing order that the station holds, so that a new leader can keep it up.
	VouchEvery time.Duration

	// Echo is the last Down.Sent heard, Held how long ago that was, and Sampling the sampling clock now.
	Echo     clock.Time
	Held     time.Duration
	Sampling clock.Time

	Reports  []Report
	Promises []Standing
	Health   []Health
	Vouch    *Vouch
	// Resent names the sensors in Promises whose reports were sent before and never acknowledged. Each is a retry.
	Resent []uint16
}

// Vouch extends the promise of every sensor that has one through the sample that was current at Through
// on the sampling clock, except for the sensors in Behind.
type Vouch struct {
	Through clock.Time
	Behind  []Behind
}

// Behind is a sensor that has been heard only through an earlier sample.
type Behind struct {
	Sensor  uint16
	Through int64
}

// Standing tells the server of a sensor's promise when no report does: after an offer was taken,
// after a lapse (the zero Promise), and in a snapshot. Only a vouch makes it evidence.
type Standing struct {
	Sensor  uint16
	Seq     uint32
	Promise Promise
}

// Health is what a station has learned of a sensor from its signals.
type Health struct {
	Sensor uint16
	// Lag is the typical time from taking a sample to hearing of it.
	Lag time.Duration
	// SilentFor is zero unless the sensor has stopped signalling.
	SilentFor  time.Duration
	Bad        bool
	RateBroken bool
	// OutOfRange is the last reading that was reported, if that is outside the limits.
	OutOfRange *float64
}

// Order is what the leader sends to one station.
type Order struct {
	Station string
	// Ack acknowledges every frame up to this one. It is zero in an order that answers no frame.
	Ack uint64
	// Resync asks for a snapshot, unless one has been sent since frame Rejected.
	Resync   bool
	Rejected uint64
	// Roster replaces the station's sensors.
	Roster *Roster
	// VouchNow asks for one vouch for the current sample. The station replies even if it has nothing to vouch for.
	VouchNow bool
	// The station vouches unasked once in VouchEvery, for the next VouchFor.
	VouchEvery, VouchFor time.Duration
	// Patience is how long after a sample a vouch may wait for missing signals.
	Patience time.Duration
	Commands []Command
}

// Roster is a station's sensors, in the order that frames number them.
type Roster struct {
	Digest  uint64
	Sensors []Spec
}

// Spec is what the field needs to know of one sensor. Its evidence survives only while its Spec is unchanged.
type Spec struct {
	ID       string
	Unit     string
	Min, Max float64
	Period   time.Duration
	// MaxRate is +Inf if none is declared.
	MaxRate float64
	Source  string
}

// SampleGap is the most time between the measurements of two samples in a row. A real device measures at some time
// between a request and its reply, which may be early in one period and late in the next.
func (s Spec) SampleGap() time.Duration {
	if s.Source != "" {
		return 2 * s.Period
	}
	return s.Period
}

// MaxStep is the most that a value can move between two samples. It leans high by a little more than
// rounding can account for, so that a signal moving at exactly its declared rate keeps within it.
func (s Spec) MaxStep() float64 {
	return s.MaxRate*s.SampleGap().Seconds()*(1+1e-12) + 1e-15*max(s.Max, -s.Min)
}
