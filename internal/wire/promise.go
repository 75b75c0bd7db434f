package wire

import (
	"math"

	"halden.example/bracket/internal/interval"
)

//msgp:tuple Promise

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
}

// Forever is a PushUntil that never comes.
const Forever = 1 << 62

// Live reports whether p is a promise at all.
func (p *Promise) Live() bool { return p.Number != 0 }

// Sound reports whether At gives a finite band at every sample from Start on.
func (p *Promise) Sound() bool {
	const huge = math.MaxFloat32
	return -huge <= p.Lo && p.Lo <= p.Hi && p.Hi <= huge && math.Abs(p.Slope) <= huge &&
		0 <= p.Shrink && p.Shrink <= huge && 0 <= p.Ramp && p.Ramp <= huge && -Forever/2 < p.Start && p.Start < Forever/2
}

// At returns the band at sample k. Sensor and server must agree to the last bit,
// so each product is converted, which forbids fused multiply-add.
func (p *Promise) At(k int64) interval.Interval {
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
