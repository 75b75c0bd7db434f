package sensorwire

import (
	"encoding/binary"
	"math"
	"slices"

	"halden.example/bracket/internal/model/wire"
)

// The kinds of item, in the high half of its first byte.
const (
	itemSignal = (iota + 1) << 4
	itemReport
	itemProbe
	itemBand
	itemAsk
)

// The flags of a report.
const (
	flagReply = 1 << iota
	flagUrgent
	flagJump
)

// The bits of a band's form.
const (
	formEnds = 1 << iota
	formSlope
	formRamp
	formBeat
	formGrain
	formPattern
)

const (
	// asDoubles stands in place of the decimal places of numbers that have too many.
	asDoubles = 255
	quietNaN  = 0x7ff8 << 48
)

type writer []byte

func (w *writer) bytes(b ...byte)  { *w = append(*w, b...) }
func (w *writer) word(n uint32)    { *w = binary.LittleEndian.AppendUint32(*w, n) }
func (w *writer) count(n int64)    { *w = binary.AppendUvarint(*w, uint64(min(max(n, 0), MaxTime))) }
func (w *writer) integer(n int64)  { *w = binary.AppendVarint(*w, n) }
func (w *writer) single(v float32) { w.word(math.Float32bits(v)) }
func (w *writer) name(s string)    { *w = append(append(*w, byte(len(s))), s...) }

func (w *writer) double(v float64) {
	bits := math.Float64bits(v)
	if math.IsNaN(v) {
		bits = quietNaN
	}
	*w = binary.LittleEndian.AppendUint64(*w, bits)
}

func flag(set bool, bit byte) byte {
	if set {
		return bit
	}
	return 0
}

func (w *writer) numbers(values ...float64) {
	for places := range uint8(wire.MaxPlaces + 1) {
		if slices.ContainsFunc(values, func(v float64) bool { _, exact := wire.Scaled(v, places); return !exact }) {
			continue
		}
		w.bytes(places)
		last := int64(0)
		for _, v := range values {
			units, _ := wire.Scaled(v, places)
			w.integer(units - last)
			last = units
		}
		return
	}
	w.bytes(asDoubles)
	for _, v := range values {
		w.double(v)
	}
}

// Append adds the message's bytes. The caller must keep them within MaxBytes.
func (m *Message) Append(to []byte) []byte {
	w := writer(append(to, byte(m.Kind)))
	if m.Kind == Hello {
		w.bytes(Version)
		w.word(m.Nonce)
		w.count(m.KeepAlive)
		w.name(m.Device)
		return w
	}
	if w.word(m.Session); m.Kind == Reset {
		return w
	}
	switch w.integer(m.Clock); m.Kind {
	case Setup:
		w.setup(m)
	case News:
		w.news(m)
	default:
		w.orders(m)
	}
	return w
}

func (w *writer) setup(m *Message) {
	w.word(m.Nonce)
	w.bytes(flag(m.Free, 1))
	for _, p := range m.Points {
		w.name(p.Name)
		w.count(p.Period)
		w.count(p.Heartbeat)
		w.bytes(flag(p.Skip, 1))
		w.numbers(p.Min, p.Max, p.Step)
		w.single(p.Deadband)
	}
}

func (w *writer) timing(item byte, t Timing) {
	w.bytes(item)
	w.count(t.Late)
	w.count(t.Earlier)
	w.count(t.Early)
}

func (w *writer) news(m *Message) {
	w.bytes(flag(m.WantsAnswer, 1))
	for _, s := range m.Signals {
		w.timing(itemSignal|s.Point, s.Timing)
		w.count(2*int64(s.Band) + int64(flag(s.Holds, 1)))
	}
	for _, r := range m.Reports {
		w.timing(itemReport|r.Point, r.Timing)
		w.count(int64(r.Number))
		if w.bytes(flag(r.Reply, flagReply) | flag(r.Urgent, flagUrgent) | flag(r.Jump != 0, flagJump)); r.Jump != 0 {
			w.double(r.Jump)
			w.count(r.JumpLate)
		}
		w.bytes(byte(len(r.Values)))
		w.numbers(r.Values...)
	}
}

func (w *writer) orders(m *Message) {
	for i := range m.Bands {
		w.band(&m.Bands[i])
	}
	for _, p := range m.Probes {
		w.bytes(itemProbe | p.Point)
		w.integer(p.Through)
		w.bytes(p.Back)
	}
	if m.Ask != nil {
		w.bytes(itemAsk)
		w.count(m.Ask.Every)
		w.count(m.Ask.For)
	}
}

func (w *writer) band(b *Band) {
	p := &b.Promise
	w.bytes(itemBand | b.Point)
	w.count(int64(b.Number))
	if w.integer(p.Start); b.Empty {
		w.bytes(0)
		return
	}
	form := formEnds | flag(p.Slope != 0, formSlope) | flag(p.Ramp != 0, formRamp) | flag(p.Ease != 0, formBeat) | flag(p.Pattern != 0, formPattern)
	form |= flag(p.Grain.Units != 0 && form&(formSlope|formRamp|formBeat) != 0, formGrain)
	w.bytes(form)
	w.count(p.PushUntil - p.Start)
	w.numbers(p.Lo, p.Hi)
	if form&formSlope != 0 {
		w.single(p.Slope)
	}
	if form&formRamp != 0 {
		w.bytes(p.Ramp)
	}
	if form&formBeat != 0 {
		w.bytes(p.Beat.Every, p.Beat.At)
		w.single(p.Ease)
	}
	if form&formGrain != 0 {
		w.count(int64(p.Grain.Units))
		w.bytes(p.Grain.Places, p.Fringe[0], p.Fringe[1])
	}
	if form&formPattern != 0 {
		w.word(uint32(p.Pattern))
	}
}
