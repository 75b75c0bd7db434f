package evidence

import (
	"math"
	"math/bits"
)

// Key is an interval in one word, rounded outward. Each end has 31 bits that are in the order of its value, and a spare
// bit above them. One addition then compares both ends with a cut, by whether they carry into the spare bits.
type Key uint64

const keyEnd, carries = 1<<31 - 1, 1<<32 | 1

// ordered is in the order of the floats, and the same for both zeros.
func ordered(f float32) uint32 {
	bits := math.Float32bits(f)
	sign := uint32(int32(bits) >> 31)
	return (bits&keyEnd ^ sign) - sign + 1<<31
}

func keyOf(lo, hi float32) Key { return Key(ordered(lo)>>1)<<32 | Key((ordered(hi)+1)>>1) }

// Cut is a threshold as keys are compared with it.
type Cut uint64

// CutAt takes the highest value on the low side.
func CutAt(cut float64) Cut {
	carry := Cut(keyEnd - ordered(-above(-cut))>>1)
	return carry<<32 | carry
}

// Clear reports whether none of the keys may be on either side of the cut only for its rounding.
func (c Cut) Clear(keys []Key) bool {
	for _, k := range keys {
		if sum := Cut(k) + c; (sum>>63^sum>>31)&1 == 1 && (uint32(sum>>32) == keyEnd || uint32(sum) == keyEnd+1) {
			return false
		}
	}
	return true
}

// Cuts has one for each sensor, by a code that those with the same cut share. ByCode begins with the code First.
type Cuts struct {
	Codes  []int32
	First  int32
	ByCode []Cut
}

// add gives keys that stand to a cut of zero as these do to their own. The keys are those of the first sensors.
func (c *Cuts) add(sums []Key, sensors []int32, keys []Key) []Key {
	codes, first, byCode := c.Codes, c.First, c.ByCode
	sums = sums[:len(keys)]
	for i, sensor := range sensors[:len(keys)] {
		sums[i] = keys[i] + Key(byCode[codes[sensor]-first])
	}
	return sums
}

// Clear is as for one cut, for up to 32 keys.
func (c *Cuts) Clear(sensors []int32, keys []Key) bool {
	var sums [32]Key
	return Cut(0).Clear(c.add(sums[:], sensors, keys))
}

// Keyed is what goes with the keys of up to 32 sensors.
type Keyed struct {
	// Oldest is the oldest sample behind them, or NoSample.
	Oldest int64
	// Rough has those that the sketches cannot give exactly. Unplaced has the ones among them whose keys say nothing yet.
	Rough, Unplaced uint32
	// Vouched says that Sides would give a margin.
	Vouched bool
}

// Keys draws those of some sensors from their sketches. For a cut that no key straddles, Sides gives a Margin of over so many steps.
func (s *Store) Keys(keys []Key, at Samples, sensors []int32, steps float64) Keyed {
	clearance, keyed := 0.0, Keyed{Oldest: NoSample}
	for i := 0; i < len(sensors) && steps > 0; i++ {
		clearance = max(clearance, steps*float64(s.sketches[sensors[i]].step))
	}
	for i, sensor := range sensors {
		k := &s.sketches[sensor]
		reach, needsVouch := 0.0, !k.read
		if k.sample < at.last {
			reach, needsVouch = float64(k.step)*float64(at.last-k.sample), k.promised
		}
		if k.sample > at.first || k.sample < at.last-at.trusted {
			reach, keyed.Unplaced = 0, keyed.Unplaced|1<<(i&31)
		} else if !math.IsInf(reach, 1) {
			keyed.Oldest = min(keyed.Oldest, k.sample)
		}
		if keyed.Vouched = keyed.Vouched || needsVouch; clearance > reach && needsVouch {
			reach = clearance
		}
		lo, hi := k.lo, k.hi
		if reach > 0 {
			lo, hi = -above(reach-float64(lo)), above(float64(hi)+reach)
		}
		keys[i], keyed.Rough = keyOf(lo, hi), keyed.Rough|bit(k.sample != at.last)<<(i&31)
	}
	keyed.Rough |= keyed.Unplaced
	return keyed
}

// Refine makes some keys exact but for their rounding, or else widens them to hold those. It reports false if that would hold only for this instant.
func (v *View) Refine(keys []Key, sensors []int32, which uint32, widen bool, keyed *Keyed) bool {
	for ; which != 0; which &= which - 1 {
		i := bits.TrailingZeros32(which)
		have, _, held := v.Held(sensors[i])
		sample := v.Last
		if !held {
			if have, _, sample = v.Dated(sensors[i]); v.store.sensors[sensors[i]].narrowed {
				return false
			}
		}
		key := keyOf(-above(-have.Lo), above(have.Hi))
		if widen {
			key = min(key>>32, keys[i]>>32)<<32 | max(key&keyEnd, keys[i]&keyEnd)
		}
		keys[i], keyed.Oldest = key, min(keyed.Oldest, sample)
	}
	return true
}
