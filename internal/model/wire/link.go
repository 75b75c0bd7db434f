package wire

import (
	"encoding/binary"
	"math/bits"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Tick is the unit in which clocks' readings cross a link. They are rounded down.
const Tick = 100 * time.Microsecond

// AsSent is a clock's reading as the other end of a link gets it.
func AsSent(t clock.Time) clock.Time { return clock.Time(ticks(t)) * clock.Time(Tick) }

// maxNumbered bounds the stations that a link remembers. Any more are spelled out each time.
const maxNumbered = 1 << 16

// Codec is one direction of one connection, at either end. It sends only what has changed since the last message,
// so both ends must see the same messages in the same order. The zero Codec is that of a new connection.
type Codec struct {
	coder
	// site is also used for a partition that has yet to be named.
	site  partitionState
	named []partitionState
	// numbers repeats theirs, so that a search reads little memory.
	numbers []uint64
	// In ticks, clock is the server's clock in the last message, and ahead how far the process's was ahead of that.
	// skew is what its stations' clocks have gained on the process's together.
	clock, ahead, skew int64

	stations []*stationState
	byName   map[string]int
	// log is nil unless the codec is part of a Connection. answered is the frame there after the last that was acknowledged.
	log      *frameLog
	answered int64
	// knownMarks is in ascending order.
	knownMarks []knownMark
	// knownExtremes begins with the one that was last used.
	knownExtremes []Extreme
	// remembered counts the sensors whose last readings are kept.
	remembered int
	// contacted counts those whose last contacts are. unkept stands in for any other.
	contacted int
	unkept    sensorState
	// unnumbered, if set, is the state of whichever station was named last. None is numbered, since the codec is for one short message.
	unnumbered *stationState
}

// stationState is what has last been said of a station on this connection.
type stationState struct {
	name        string
	incarnation uint64
	// seq is the last frame, or the last that was acknowledged.
	seq uint64
	// ahead is how far its sampling clock was ahead of the process's and the skew, in ticks.
	ahead int64
	// grid divides every time that was vouched for.
	grid     uint64
	sample   int64
	lease    [3]time.Duration
	readings []readingState
	sensors  []sensorState
	// logged is shared with the other direction. It is nil until the log has had a frame of the station.
	logged *loggedStation
}

// AppendUp appends a message, after its length.
func (c *Codec) AppendUp(to []byte, up *Up) []byte {
	c.coder = coder{data: to}
	c.codeUp(*up)
	return c.finish(len(to))
}

// AppendDown appends a message, after its length.
func (c *Codec) AppendDown(to []byte, down *Down) []byte {
	c.coder = coder{data: to}
	c.codeDown(*down)
	return c.finish(len(to))
}

func (c *Codec) finish(start int) []byte {
	data := c.data
	c.data = nil
	var length [binary.MaxVarintLen64]byte
	return slices.Insert(data, start, binary.AppendUvarint(length[:0], uint64(len(data)-start))...)
}

// ReadUp takes a message without its length, and keeps no part of it. After an error the codec is of no use.
func (c *Codec) ReadUp(data []byte) (*Up, error) {
	c.coder = coder{reading: true, data: data}
	return outcome(c, c.codeUp(Up{}))
}

// ReadDown is like ReadUp.
func (c *Codec) ReadDown(data []byte) (*Down, error) {
	c.coder = coder{reading: true, data: data}
	return outcome(c, c.codeDown(Down{}))
}

func outcome[T any](c *Codec, message T) (*T, error) {
	defer func() { c.data = nil }()
	if !c.finished() {
		return nil, ErrMalformed
	}
	return &message, nil
}

func ticks[T ~int64](t T) int64 { return floorDiv(int64(t), int64(Tick)) }

// head begins a message with the server's clock, and says whether anything unusual follows.
func (c *Codec) head(at clock.Time, unusual bool) (clock.Time, bool) {
	head := zigzag(ticks(at)-c.clock) << 1
	if unusual {
		head |= 1
	}
	head = c.uint(head)
	c.clock += unzigzag(head >> 1)
	return clock.Time(c.clock) * clock.Time(Tick), head&1 == 1
}

func (c *Codec) codeUp(up Up) Up {
	partition := c.partition(&up.Partition)
	last := &partition.up
	changed := up.Generation != last.Generation || up.Process != last.Process || up.Move != last.Move || up.Machine != last.Machine
	devices, added := up.Devices != Traffic{}, upAdditions.anyIn(&c.coder, &up)
	var unusual bool
	if up.Echo, unusual = c.head(up.Echo, changed || up.Ping || devices || added); unusual {
		if c.flags(&up.Ping, &changed, &devices, &added); devices {
			up.Devices = Traffic{c.uint(up.Devices.Requests), c.uint(up.Devices.Bytes)}
		}
		if changed {
			last.Generation, last.Process, last.Move = c.uint(up.Generation), c.bits(up.Process, 64), c.uint(up.Move)
			last.Machine = c.uint(up.Machine)
		}
	}
	up.Generation, up.Process, up.Move, up.Machine = last.Generation, last.Process, last.Move, last.Machine
	held := int64(c.uint(uint64(ticks(up.Held))))
	up.Held = time.Duration(held) * Tick
	left := c.clock + held + c.delta(ticks(up.Clock)-c.clock-held, &c.ahead)
	up.Clock, up.Frames = clock.Time(left)*clock.Time(Tick), c.frames(up.Frames, left)
	upAdditions.code(&c.coder, unusual && added, &up)
	up.Partition = c.name(partition, up.Partition)
	return up
}

func (c *Codec) codeDown(down Down) Down {
	partition := c.partition(&down.Partition)
	last, added := &partition.down, downAdditions.anyIn(&c.coder, &down)
	unusual := added || down.Call || down.AskClock || down.Generation != last.Generation || down.Server != last.Server || down.Serving != last.Serving || down.Distant != last.Distant || down.Gap != last.Gap
	if down.Sent, unusual = c.head(down.Sent, unusual); unusual {
		c.flags(&down.Serving, &down.AskClock, &down.Call, &down.Distant, &added)
		last.Distant = down.Distant
		last.Generation, last.Server, last.Serving = c.uint(down.Generation), int(c.uint(uint64(down.Server))), down.Serving
		last.Gap = time.Duration(c.uint(uint64(ticks(down.Gap)))) * Tick
	}
	down.Generation, down.Server, down.Serving, down.Gap = last.Generation, last.Server, last.Serving, last.Gap
	down.Distant = last.Distant
	down.Stations = int(c.gamma(uint64(down.Stations)))
	down.Orders = list(&c.coder, true, down.Orders, c.order)
	downAdditions.code(&c.coder, unusual && added, &down)
	down.Partition = c.name(partition, down.Partition)
	return down
}

// station codes a name as its number on this connection, or as zero and the name itself the first time.
func (c *Codec) station(name *string) *stationState {
	if c.unnumbered != nil {
		if spelled := c.bytes([]byte(*name)); c.reading {
			*name = string(spelled)
		}
		*c.unnumbered = stationState{}
		return c.unnumbered
	}
	var number uint64
	if !c.reading {
		number = uint64(c.byName[*name])
	}
	if number = c.bits(number, bits.Len(uint(len(c.stations)))); number > uint64(len(c.stations)) {
		c.fail()
	} else if number > 0 {
		*name = c.stations[number-1].name
		return c.stations[number-1]
	}
	*name = string(c.bytes([]byte(*name)))
	s := &stationState{name: *name}
	if len(c.stations) < maxNumbered {
		if c.stations = append(c.stations, s); c.byName == nil {
			c.byName = map[string]int{}
		}
		c.byName[*name] = len(c.stations)
	}
	return s
}
