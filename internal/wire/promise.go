package wire

import (
	"math"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/interval"
)

//msgp:vartuple Promise
//msgp:marshal ignore Promise

// Promise is a sensor's word that its samples stay inside a band, from sample Start until the first that does not.
// It is a schedule, fixed in one contact. The zero Promise is no promise.
type Promise struct {
	// Number is twice the Seq of the report that made it, plus one if a server offered it in the acknowledgement.
	Number uint32
	Start  int64
	// Lo and Hi are the band at Start. Both move by Slope with each sample.
	Lo, Hi float64
	Slope  float64
	// Shrink divides the band's width by 1 + Shrink*age.
	Shrink float64
	// Ramp is the age by which a band that starts at a fifth of its width has grown halfway to it.
	Ramp float64
	// PushUntil is the last sample at which leaving the band causes a push. Later, the promise just lapses.
	PushUntil int64
	// Pattern narrows a band that does not move, so a server that does not know of it still holds a true promise.
	Pattern Pattern
}

// Pattern, unless it is zero, says at which end of a band each sample is: bit i is set if it is the upper one
// at age i. The last bit holds for all later ages.
type Pattern uint32

// PatternBits is how many samples a Pattern tells apart.
const PatternBits = 32

// Forever is a PushUntil that never comes.
const Forever = 1 << 62

// Live reports whether p is a promise at all.
func (p *Promise) Live() bool { return p.Number != 0 }

// Sound reports whether At gives a finite band at every sample from Start on.
func (p *Promise) Sound() bool {
	const huge = math.MaxFloat32
	return -huge <= p.Lo && p.Lo <= p.Hi && p.Hi <= huge && math.Abs(p.Slope) <= huge &&
		0 <= p.Shrink && p.Shrink <= huge && 0 <= p.Ramp && p.Ramp <= huge && -Forever/2 < p.Start && p.Start < Forever/2 &&
		(p.Pattern == 0 || p.Slope == 0 && p.Shrink == 0 && p.Ramp == 0)
}

// At returns the band at sample k. Sensor and server must agree to the last bit,
// so each product is converted, which forbids fused multiply-add.
func (p *Promise) At(k int64) interval.Interval {
	if p.Pattern != 0 {
		if p.Pattern>>min(uint64(k-p.Start), PatternBits-1)&1 == 1 {
			return interval.Point(p.Hi)
		}
		return interval.Point(p.Lo)
	}
	age := float64(k - p.Start)
	shift := float64(p.Slope * age)
	band := interval.Interval{Lo: p.Lo + shift, Hi: p.Hi + shift}
	missing := 0.0
	if p.Shrink != 0 {
		lost := float64(p.Shrink * age)
		missing = lost / (1 + lost)
	} else if p.Ramp != 0 {
		missing = 0.8 * p.Ramp / (age + p.Ramp)
	}
	if missing != 0 {
		inset := float64((p.Hi - p.Lo) / 2 * missing)
		band.Lo, band.Hi = band.Lo+inset, band.Hi-inset
	}
	return band
}

// MarshalMsg leaves out an empty Pattern, since version 1 of the field link has no place for one.
// Only a sensor that has reported a pattern is ever offered one.
func (p *Promise) MarshalMsg(out []byte) ([]byte, error) {
	fields := uint32(8)
	if p.Pattern != 0 {
		fields++
	}
	out = msgp.AppendInt64(msgp.AppendUint32(msgp.AppendArrayHeader(out, fields), p.Number), p.Start)
	for _, v := range [...]float64{p.Lo, p.Hi, p.Slope, p.Shrink, p.Ramp} {
		out = msgp.AppendFloat64(out, v)
	}
	out = msgp.AppendInt64(out, p.PushUntil)
	if p.Pattern != 0 {
		out = msgp.AppendUint32(out, uint32(p.Pattern))
	}
	return out, nil
}
