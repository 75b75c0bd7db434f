package query

import (
	"math"
	"math/big"
)

// Every float here stands for its shortest decimal. A product or a quotient of those may be a number that no float stands for.

// shortDecimal is digits / scale, with at most 15 digits. No two of those share a float, so they need no big arithmetic.
type shortDecimal struct{ digits, scale float64 }

const mostDigits, mostScale = 1e15, 1e22

func shortOf(v float64) (d shortDecimal, ok bool) {
	for d.scale = 1; d.scale <= mostScale && math.Abs(v)*d.scale < mostDigits; d.scale *= 10 {
		if d.digits = math.RoundToEven(v * d.scale); d.digits/d.scale == v {
			return d, true
		}
	}
	return d, false
}

// shortProduct is the float that stands for x times y, if that is short.
func shortProduct(x, y float64) (product float64, ok bool) {
	a, aOK := shortOf(x)
	b, bOK := shortOf(y)
	digits, scale := a.digits*b.digits, a.scale*b.scale
	return digits/scale + 0, aOK && bOK && math.Abs(digits) < mostDigits && scale <= mostScale
}

// scalingError is more than the share by which a reading's product with a number, or its quotient, can differ from that of their decimals.
const scalingError = 0x1p-51

// A term under leastPrecise may have been scaled from a reading so small that its float has few digits. It errs as much as one of that size.
const leastPrecise = 1e-280

// Rounded returns the decimal of about a dozen digits that a product or a quotient most likely stands for, if it is that near to one.
func Rounded(v float64) (float64, bool) {
	_, exponent := math.Frexp(v)
	scale := math.Pow10(min(max(12-exponent*3/10, 0), 22))
	if near := math.RoundToEven(v*scale)/scale + 0; math.Abs(near-v) <= scalingError*math.Abs(v) {
		return near, true
	}
	return v, false
}

// exactLimit is a comparison as it was written, with a limit that no float stands for.
type exactLimit struct {
	operator Operator
	limit    *big.Rat
}

// comparedWith returns the comparison that gives every float the verdict that the exact limit gives its decimal.
func comparedWith(o Operator, limit *big.Rat) Comparison {
	c := Comparison{Operator: o}
	nearest, _ := limit.Float64()
	c.Limit = min(max(nearest, -math.MaxFloat64), math.MaxFloat64) // Scaling can take a limit past every float.
	if side := decimalOf(c.Limit).Cmp(limit); side != 0 {
		c.Operator, c.exact = o&^1, &exactLimit{o, limit}
		if (side > 0) == (o < Below) {
			c.Operator |= 1
		}
	}
	return c
}

// scaled multiplies the limit by two numbers and divides it by a third, exactly.
func (c Comparison) scaled(x, y, divisor float64) Comparison {
	part, first := shortProduct(c.Limit, x)
	if whole, second := shortProduct(part, y); first && second && divisor == 1 {
		return Comparison{Operator: c.Operator, Limit: whole}
	}
	limit := decimalOf(c.Limit)
	for _, factor := range [...]float64{x, y} {
		if factor != 1 {
			limit.Mul(limit, decimalOf(factor))
		}
	}
	if divisor != 1 {
		limit.Quo(limit, decimalOf(divisor))
	}
	return comparedWith(c.Operator, limit)
}

// beside moves v, which is within rounding of an exact value, to the side of the limit on which that lies.
func (c Comparison) beside(v float64, exact *big.Rat) float64 {
	written := c.exact
	if written == nil {
		written = &exactLimit{c.Operator, decimalOf(c.Limit)}
	}
	if passes := (Comparison{Operator: written.operator}).Holds(float64(exact.Cmp(written.limit))); passes == (c.Operator < Below) {
		return max(v, math.Nextafter(c.Cut(), math.Inf(1)))
	}
	return min(v, c.Cut())
}
