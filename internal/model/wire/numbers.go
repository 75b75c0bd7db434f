package wire

import (
	"math"
	"math/bits"
)

// The bits of its mantissa that an estimate keeps.
const coarseBits, fineBits, allBits = 3, 6, 23

// Coarse rounds an estimate to within 6%, which makes it short on the link.
func Coarse(v float64) float32 { return shortened(v, coarseBits) }

// Fine rounds an estimate to within 1%.
func Fine(v float64) float32 { return shortened(v, fineBits) }

func shortened(v float64, kept int) float32 {
	dropped, raw := allBits-kept, math.Float32bits(float32(min(max(v, -math.MaxFloat32/2), math.MaxFloat32/2)))
	return math.Float32frombits((raw + 1<<(dropped-1)) >> dropped << dropped)
}

func (c *coder) bit(set bool) bool {
	var v byte
	if set {
		v = 1
	}
	if c.spare == 0 {
		return c.bits(uint64(v), 1) == 1
	}
	if c.spare--; c.reading {
		return c.data[c.open]>>(c.spare&7)&1 == 1
	}
	c.data[c.open] |= v << (c.spare & 7)
	return set
}

// sized codes a number in a few bits more than its length.
func (c *coder) sized(v uint64) uint64 {
	length := bits.Len64(v)
	length = c.unary(length/4, 16)*4 + int(c.bits(uint64(length), 2))
	if length > 64 {
		c.fail()
	}
	if length == 0 || c.failed {
		return 0
	}
	return 1<<(length-1) | c.bits(v, length-1)
}

func (c *coder) signed(v int64) int64 { return unzigzag(c.gamma(zigzag(v))) }

// estimate codes v exactly. It is short if it is Coarse or Fine, and its exponent is near the last, which it replaces.
func (c *coder) estimate(v float32, exponent *int64) float32 {
	raw := uint64(math.Float32bits(v))
	if !c.bit(raw != 0) {
		return 0
	}
	// Nearly all are Coarse, and fit one word with all their parts.
	const dropped = allBits - coarseBits
	if c.canPeek() {
		word := c.peek()
		if high, took := gammaIn(word << 2); word>>63 == 0 && took < 32 {
			c.skip(2 + took + 2 + coarseBits)
			rest := word << (2 + took) >> (62 - coarseBits)
			*exponent += unzigzag(high<<2 | rest>>coarseBits)
			return math.Float32frombits(uint32(word>>62<<31 | uint64(*exponent+127)&0xff<<allBits | rest&(1<<coarseBits-1)<<dropped))
		}
	} else if own := int64(raw>>allBits&0xff) - 127; !c.reading && raw&(1<<dropped-1) == 0 && magnitude(own-*exponent) < 1<<10 {
		change := zigzag(own - *exponent)
		high, took := gammaOf(change >> 2)
		c.writeBits(((raw>>31<<took|high)<<2|change&3)<<coarseBits|raw>>dropped&(1<<coarseBits-1), 2+took+2+coarseBits)
		*exponent = own
		return v
	}
	lengths, kind := [...]int{coarseBits, fineBits, allBits}, 0
	for raw&(1<<(allBits-lengths[kind])-1) != 0 {
		kind++
	}
	length := lengths[c.unary(kind, len(lengths)-1)]
	sign := c.bits(raw>>31, 1)
	// The low bits of the change go apart, since exponents are more often a few off than the same.
	change := zigzag(int64(raw>>allBits&0xff) - 127 - *exponent)
	*exponent += unzigzag(c.split(change, 2))
	return math.Float32frombits(uint32(sign<<31 | uint64(*exponent+127)&0xff<<allBits | c.bits(raw>>(allBits-length), length)<<(allBits-length)))
}

// decimals is the last decimal of a series, in units of its last place.
type decimals struct {
	places uint8
	units  int64
}

func (d decimals) in(places uint8) decimals {
	for ; d.places < places; d.places++ {
		d.units *= 10
	}
	for ; d.places > places; d.places-- {
		d.units /= 10
	}
	return d
}

// decimal codes v exactly. It is short if it has few decimal places, and is near the last of its series.
func (c *coder) decimal(v float64, last *decimals) float64 {
	const samePlaces, otherPlaces, raw = 0, 1, 2
	kind, places := samePlaces, last.places
	if _, exact := Scaled(v, places); !exact && !c.reading {
		var found bool
		if places, found = Places(v, 0); found {
			kind = otherPlaces
		} else {
			kind = raw
		}
	}
	switch c.unary(kind, raw) {
	case raw:
		return c.float(v)
	case otherPlaces:
		places = uint8(c.bits(uint64(places), 4))
		*last = last.in(places)
	}
	units, _ := Scaled(v, places)
	last.units += unzigzag(c.sized(zigzag(units - last.units)))
	return float64(last.units) / tens[places]
}
