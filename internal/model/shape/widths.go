package shape

import (
	"math"

	"halden.example/bracket/internal/model/wire"
)

// A table has so many prices, each half of the last, from topPrice over the signal's volatility.
const prices, topPrice = 16, 8

// Widths is a table of what one sensor would do at each price on width, from which prices can be solved quickly.
type Widths struct {
	top    float32
	widths [prices]float32
	exits  [prices]uint8
}

// Tabulate returns the table for a known profile, looked at once in stride samples. No band takes more than most from a sum.
func Tabulate(p *wire.Profile, most, stride float64) Widths {
	var c curve
	c.draw(p, stride)
	price := topPrice / Volatility(p)
	t := Widths{top: float32(log2(price))}
	for i := range prices {
		o := c.cheapest(price)
		t.widths[i], t.exits[i] = float32(min(o.width, most)*(1-o.exits)), uint8(o.exits*math.MaxUint8+0.5)
		price /= 2
	}
	return t
}

// Suits reports whether a profile's volatility is within about a fifth of the one that the table was drawn for.
func (t *Widths) Suits(p *wire.Profile) bool {
	return math.Abs(float64(t.top)-log2(topPrice/Volatility(p))) < 0.25
}

// At returns the mean width that the sensor would show at a price, counting as none the samples that end its band,
// and the share of samples that do.
func (t *Widths) At(price float64) (width, exits float64) {
	x := float64(t.top) - log2(price)
	switch {
	case x >= prices-1:
		return float64(t.widths[prices-1]), float64(t.exits[prices-1]) / math.MaxUint8
	case x > 0:
		i := int(x)
		return float64(t.widths[i]) + float64(t.widths[i+1]-t.widths[i])*(x-float64(i)), float64(t.exits[int(x+0.5)]) / math.MaxUint8
	default:
		return float64(t.widths[0]) / (1 - x), float64(t.exits[0]) / math.MaxUint8
	}
}

// PriceFor is the table's highest price at which the sensor would end its band in no more than that share of its samples, or else its lowest.
func (t *Widths) PriceFor(exits float64) float64 {
	i := 0
	for i < prices-1 && float64(t.exits[i]) > exits*math.MaxUint8 {
		i++
	}
	return math.Exp2(float64(t.top) - float64(i))
}

// WorthNarrowing reports whether a contact would pay for itself within the horizon, and before the band that is held ends.
func WorthNarrowing(p *wire.Profile, stride, price, held, horizon float64) bool {
	var c curve
	c.draw(p, stride)
	best := c.cheapest(price)
	old := option{width: held, exits: min(best.exits, c.exitsAt((held+c.grain)/2))}
	return old.cost(price*stride)-best.cost(price*stride) > max(old.exits, 1/horizon)
}
