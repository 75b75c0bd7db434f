package wire

import (
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Beat is the samples whose numbers leave the remainder At when divided by Every. The zero Beat is all samples.
//
// Stills are seldom a whole number of samples apart. So a beat of stills has several samples in each Every, evenly spread from At.
// Their number is how many times Every has been added to At. That needs level 2, and no device on the sensor link knows it.
type Beat struct{ Every, At uint8 }

// StillBeat is the samples that are current at a station's stills. It is zero if that would be most of them, or if no Beat can say it.
func StillBeat(period, every, phase time.Duration) Beat {
	unit := period
	for rest := every; rest != 0; {
		unit, rest = rest, unit%rest
	}
	samples, stills := int64(every/unit), int64(period/unit)
	if 2*stills > samples || samples*(stills+1) > math.MaxUint8+1 {
		return Beat{}
	}
	// At is the sample that begins with a still, to within a unit.
	still := int64(phase / unit)
	for still%stills != 0 {
		still += samples
	}
	return Beat{Every: uint8(samples), At: uint8(still/stills%samples + samples*stills)}
}

// OfStills reports whether it came from StillBeat.
func (b Beat) OfStills() bool { return b.Every > 1 && b.At >= b.Every }

// Has reports whether sample k is on the beat.
func (b Beat) Has(k int64) bool {
	every := int64(b.Every)
	if !b.OfStills() {
		return every <= 1 || (k-int64(b.At))%every == 0
	}
	stills := int64(b.At / b.Every)
	return ((int64(b.At)-k)%every+every)*stills%every < stills
}

// Stride is how many samples there are to each one on the beat.
func (b Beat) Stride() float64 {
	if b.OfStills() {
		return max(1, float64(b.Every)/float64(b.At/b.Every))
	}
	return max(1, float64(b.Every))
}

// NextBeat is the first time after t at which a standing order has its station vouch.
func NextBeat(t clock.Time, every, phase time.Duration) clock.Time {
	return clock.StartOf(t.Add(-phase).Sample(every)+1, every).Add(phase)
}
