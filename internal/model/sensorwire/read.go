package sensorwire

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"halden.example/bracket/internal/model/wire"
)

var errMalformed = errors.New("a datagram is not of the sensor link's protocol; both ends must have credentials, or neither")

// maxCount is the most that a count holds, and maxUnits the most that a running total may reach.
const maxCount, maxUnits = 1<<54 - 1, 1 << 50

// reader gives zeros once it has failed.
type reader struct {
	rest   []byte
	failed bool
}

func (r *reader) require(ok bool) {
	if !ok {
		r.rest, r.failed = nil, true
	}
}

func (r *reader) take(n int) (taken []byte) {
	if r.require(n <= len(r.rest)); r.failed {
		return make([]byte, n)
	}
	taken, r.rest = r.rest[:n], r.rest[n:]
	return taken
}

func (r *reader) byte(most byte) byte {
	b := r.take(1)[0]
	r.require(b <= most)
	return min(b, most)
}

func (r *reader) word() uint32    { return binary.LittleEndian.Uint32(r.take(4)) }
func (r *reader) single() float32 { return math.Float32frombits(r.word()) }
func (r *reader) double() float64 { return math.Float64frombits(binary.LittleEndian.Uint64(r.take(8))) }

func (r *reader) name(most byte) string {
	name := string(r.take(int(r.byte(most))))
	r.require(name != "")
	return name
}

func (r *reader) count(most int64) int64 {
	n, size := binary.Uvarint(r.rest)
	if r.require(size > 0 && size <= 8 && n <= uint64(most)); r.failed {
		return 0
	}
	r.rest = r.rest[size:]
	return int64(n)
}

func (r *reader) integer(mostCount int64) int64 {
	n := r.count(mostCount)
	return n>>1 ^ -(n & 1)
}

func (r *reader) time() int64 { return r.integer(2 * MaxTime) }

func (r *reader) numbers(n byte) []float64 {
	values, places, total := make([]float64, n), r.byte(asDoubles), int64(0)
	r.require(places == asDoubles || places <= wire.MaxPlaces)
	for i := range values {
		if places == asDoubles {
			values[i] = r.double()
			continue
		}
		total += r.integer(maxCount)
		r.require(-maxUnits <= total && total <= maxUnits)
		values[i] = float64(total) / math.Pow10(int(places))
	}
	return values
}

// Parse reads a whole datagram, or none of it. The result shares no memory with it.
func Parse(datagram []byte) (*Message, error) {
	r := &reader{rest: datagram}
	r.require(len(datagram) <= MaxBytes)
	m := &Message{Kind: Kind(r.byte(byte(Orders)))}
	switch m.Kind {
	case Hello:
		if version := r.byte(math.MaxUint8); version != Version && !r.failed {
			return nil, fmt.Errorf("a device speaks version %d of the sensor link, and this station only version %d", version, Version)
		}
		m.Nonce, m.KeepAlive, m.Device = r.word(), r.count(math.MaxUint32), r.name(MaxDeviceBytes)
	case Reset:
		m.Session = r.word()
	case Setup:
		m.Session, m.Clock, m.Nonce, m.Free = r.word(), r.time(), r.word(), r.byte(1) == 1
		r.points(m)
	case News:
		m.Session, m.Clock, m.WantsAnswer = r.word(), r.time(), r.byte(1) == 1
		r.news(m)
	case Orders:
		m.Session, m.Clock = r.word(), r.time()
		r.orders(m)
	}
	if r.failed || len(r.rest) > 0 || m.Kind == 0 {
		return nil, errMalformed
	}
	return m, nil
}

func (r *reader) points(m *Message) {
	for len(r.rest) > 0 {
		p := Point{Name: r.name(MaxPointBytes), Period: r.count(MaxTime), Heartbeat: r.count(MaxTime), Skip: r.byte(1) == 1}
		numbers := r.numbers(3)
		p.Min, p.Max, p.Step, p.Deadband = numbers[0], numbers[1], numbers[2], r.single()
		r.require(p.Period > 0 && p.Step >= 0 && p.Deadband >= 0 && p.Deadband <= math.MaxFloat32 && len(m.Points) < MaxPoints)
		m.Points = append(m.Points, p)
	}
}

func (r *reader) item() (kind byte, point uint8) {
	b := r.byte(math.MaxUint8)
	return b &^ (MaxPoints - 1), b & (MaxPoints - 1)
}

func (r *reader) news(m *Message) {
	for len(r.rest) > 0 {
		kind, point := r.item()
		timing := Timing{r.count(MaxTime), r.count(MaxTime), r.count(MaxTime)}
		if kind == itemSignal {
			n := r.count(2*math.MaxUint32 + 1)
			m.Signals = append(m.Signals, Signal{point, timing, uint32(n >> 1), n&1 == 1})
			continue
		}
		report := Report{Point: point, Timing: timing, Number: uint32(r.count(math.MaxInt32))}
		flags := r.byte(flagReply | flagUrgent | flagJump)
		if report.Reply, report.Urgent = flags&flagReply != 0, flags&flagUrgent != 0; flags&flagJump != 0 {
			report.Jump, report.JumpLate = r.double(), r.count(MaxTime)
		}
		report.Values = r.numbers(r.byte(History))
		r.require(kind == itemReport && len(report.Values) > 0 && len(m.Reports) < MaxPoints)
		m.Reports = append(m.Reports, report)
	}
}

func (r *reader) orders(m *Message) {
	for len(r.rest) > 0 {
		switch kind, point := r.item(); kind {
		case itemProbe:
			m.Probes = append(m.Probes, Probe{Point: point, Through: r.time(), Back: r.byte(History - 1)})
		case itemBand:
			m.Bands = append(m.Bands, r.band(point))
		default:
			r.require(kind == itemAsk)
			m.Ask = &Ask{r.count(MaxTime), r.count(MaxTime)}
		}
	}
}

func (r *reader) band(point uint8) Band {
	b := Band{Point: point, Number: uint32(r.count(math.MaxUint32)), Promise: wire.Promise{Start: r.time()}}
	p, form := &b.Promise, r.byte(2*formPattern-1)
	if b.Empty = form == 0; b.Empty {
		return b
	}
	p.PushUntil = p.Start + r.count(MaxTime)
	ends := r.numbers(2)
	if p.Lo, p.Hi = ends[0], ends[1]; form&formSlope != 0 {
		p.Slope = r.single()
	}
	if form&formRamp != 0 {
		p.Ramp = r.byte(math.MaxUint8)
	}
	if form&formBeat != 0 {
		p.Beat.Every, p.Beat.At, p.Ease = r.byte(math.MaxUint8), r.byte(math.MaxUint8), r.single()
	}
	if form&formGrain != 0 {
		p.Grain.Units, p.Grain.Places = uint16(r.count(math.MaxUint16)), r.byte(wire.MaxPlaces)
		p.Fringe = [2]uint8(r.take(2))
	}
	if form&formPattern != 0 {
		p.Pattern = wire.Pattern(r.word())
	}
	r.require(form&formEnds != 0 && p.Sound())
	return b
}
