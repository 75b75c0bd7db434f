package wire

import "halden.example/bracket/internal/interval"

//msgp:tuple Promise Profile Terms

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
	// PushUntil is the last sample at which leaving the band causes a push. Later, the promise just lapses.
	PushUntil int64
}

// Forever is a PushUntil that never comes.
const Forever = 1 << 62

// Live reports whether p is a promise at all.
func (p *Promise) Live() bool { return p.Number != 0 }

// At returns the band at sample k. Sensor and server must agree to the last bit,
// so each product is converted, which forbids fused multiply-add.
func (p *Promise) At(k int64) interval.Interval {
	age := float64(k - p.Start)
	shift := float64(p.Slope * age)
	band := interval.Interval{Lo: p.Lo + shift, Hi: p.Hi + shift}
	if p.Shrink != 0 {
		lost := float64(p.Shrink * age)
		inset := float64((p.Hi - p.Lo) / 2 * (lost / (1 + lost)))
		band.Lo, band.Hi = band.Lo+inset, band.Hi-inset
	}
	return band
}

// Profile is what a sensor has learned about its own signal.
type Profile struct {
	Samples uint16
}

// Rule is the way in which a sensor chooses its next promise.
type Rule uint8

// The rules.
const (
	// NoPromise leaves the sensor at its physical limits.
	NoPromise Rule = iota
	// Stream pushes every sample.
	Stream
	// Centred promises Terms.Width around the value, and always pushes on leaving it.
	Centred
)

// Terms tell a sensor how to choose its next promise.
type Terms struct {
	Rule          Rule
	Width, Shrink float64
}
