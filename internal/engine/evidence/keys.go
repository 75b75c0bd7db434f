package evidence

import "math"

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

// Above counts the keys that are surely above the cut, and those that may be.
func (c Cut) Above(keys []Key) (surely, maybe int) {
	var counts uint64
	for ; len(keys) >= 4; keys = keys[4:] {
		counts += uint64((Cut(keys[0])+c)>>31&carries + (Cut(keys[1])+c)>>31&carries + (Cut(keys[2])+c)>>31&carries + (Cut(keys[3])+c)>>31&carries)
	}
	for _, k := range keys {
		counts += uint64((Cut(k) + c) >> 31 & carries)
	}
	return int(counts >> 32), int(uint32(counts))
}

// Straddled has a bit for each of up to 32 keys that may be on either side. It reports false if one may be only for its rounding.
func (c Cut) Straddled(keys []Key) (straddling uint32, truly bool) {
	truly = true
	for i, k := range keys {
		if sum := Cut(k) + c; (sum>>63^sum>>31)&1 == 1 {
			straddling, truly = straddling|1<<(i&31), truly && uint32(sum>>32) != keyEnd && uint32(sum) != keyEnd+1
		}
	}
	return straddling, truly
}

// Cuts has one for each sensor, by a code that those with the same cut share. ByCode begins with the code First.
type Cuts struct {
	Codes  []int32
	First  int32
	ByCode []Cut
}

// Above is as for one cut. The keys are those of the first sensors.
func (c *Cuts) Above(sensors []int32, keys []Key) (surely, maybe int) {
	var counts uint64
	codes, first, byCode := c.Codes, c.First, c.ByCode
	for i, sensor := range sensors[:len(keys)] {
		counts += uint64((Cut(keys[i]) + byCode[codes[sensor]-first]) >> 31 & carries)
	}
	return int(counts >> 32), int(uint32(counts))
}

// Straddled is as for one cut.
func (c *Cuts) Straddled(sensors []int32, keys []Key) (straddling uint32, truly bool) {
	var sums [32]Key
	for i, k := range keys {
		sums[i] = k + Key(c.ByCode[c.Codes[sensors[i]]-c.First])
	}
	return Cut(0).Straddled(sums[:len(keys)])
}

// Keys draws those of some sensors for a row's sample. For a cut that no key straddles, Sides gives a Margin of over so many steps.
// vouched says that it would give any. oldest is the oldest sample behind the keys, or NoSample if some sensor has no key.
func (s *Store) Keys(keys []Key, row Row, sensors []int32, steps float64) (oldest int64, vouched bool) {
	clearance := 0.0
	for i := 0; i < len(sensors) && steps > 0; i++ {
		clearance = max(clearance, steps*float64(s.sketches[sensors[i]].step))
	}
	oldest = row.Sample
	for i, sensor := range sensors {
		k := &s.sketches[sensor]
		reach, needsVouch := 0.0, !k.read
		if k.sample < row.Sample {
			reach, needsVouch = float64(k.step)*float64(row.Sample-k.sample), k.promised
		}
		if oldest, vouched = min(oldest, k.sample), vouched || needsVouch; clearance > reach && needsVouch {
			reach = clearance
		}
		lo, hi := k.lo, k.hi
		if reach > 0 {
			lo, hi = -above(reach-float64(lo)), above(float64(hi)+reach)
		}
		switch c := &s.cells[row.offset+sensor]; {
		case k.sample < row.Sample-int64(row.trusted), k.sample > row.Sample && !c.holds(row.Sample):
			return NoSample, false
		case k.sample <= row.Sample:
		// A planner that is behind speaks of instants that later samples have overtaken.
		case reach > 0:
			lo, hi = min(lo, -above(-c.Lo)), max(hi, above(c.Hi))
		default:
			lo, hi = -above(-c.Lo), above(c.Hi)
		}
		keys[i] = keyOf(lo, hi)
	}
	return oldest, vouched
}
