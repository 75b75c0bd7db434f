package mqtt

import (
	"errors"
	"fmt"
	"slices"

	"halden.example/bracket/internal/model/inventory/source"
)

var errUnprovenZero = errors.New("its quality has only ever been 0, which is bad in classic OPC; if 0 is good, add quality=FIELD&good=0")

// These are the ways in which a numeric quality says good. A 0 is bad in all the others, so it is proven only by a value that moves.
const (
	byClassicCode = "192"
	byOne         = "1"
	byPercentage  = "a percentage"
	byZero        = "0"
	byProvenZero  = "0, beside a value that moved"
)

const someGoodCode = "whether some mark has had a code for good"

// A code of classic OPC has two limit bits below its status, and a vendor's byte above.
const classicStatusBits = 0xfc

// IEC 104 says good by 0, and its flags leave these bits clear.
const spareFlagBits = 0x0e

var (
	classicGood      = []int{192, 196, 200, 204, 208, 212, 216}
	classicUncertain = []int{64, 68, 80, 84, 88}
	classicBad       = []int{4, 8, 12, 16, 20, 24, 28, 32}
)

// codes judges one numeric quality.
//
// The rule: a code means what this mark has shown for this source. Until it has shown that, the marks of that name in the broker's other topics decide.
type codes struct {
	marks
	name  string
	depth int
}

func (c codes) check(code float64) error {
	status, own := int(code)&classicStatusBits, c.recall(c.subject())
	if code != 0 {
		delete(c.besideZero, c.subject())
	}
	switch {
	case slices.Contains(classicGood, status):
		c.saysGood(byClassicCode)
		c.learn(someGoodCode, "yes")
	case own == byClassicCode, slices.Contains(classicBad, status):
		return errNotGood
	case code == 1:
		c.saysGood(byOne)
		c.learn(someGoodCode, "yes")
	case code == 0:
		return c.checkZero(own)
	case (code == 2 || code == 3) && (own != "" || c.brokerHas(byClassicCode)): // Classic OPC's 0, with limit bits.
		return errNotGood
	case slices.Contains(classicUncertain, status):
		if own != byPercentage && (own != "" || !c.brokerHas(byPercentage) || c.brokerHas(byClassicCode)) {
			return errNotGood
		}
	case (own == "" || own == byZero && int(code)&spareFlagBits != 0) && status > slices.Max(classicBad) && code > 0 && code <= 100:
		c.saysGood(byPercentage)
	}
	return nil
}

// checkZero allows for a gateway that gives a lost meter's last value, or 0.
func (c codes) checkZero(own string) error {
	switch {
	case own == byProvenZero:
		return nil
	case own == byOne, own == "" && c.hadGoodCode:
		return errNotGood
	case c.moves():
		c.saysGood(byProvenZero)
		return nil
	case own == byPercentage:
		return errNotGood
	case c.value != 0:
		c.saysGood(byZero)
	default:
		c.learn(c.subject(), byZero)
	}
	if !c.brokerHas(byZero, byProvenZero) || c.brokerHas(byClassicCode, byOne, byPercentage) {
		return errUnprovenZero
	}
	return nil
}

// moves leaves out a fall to 0, since a gateway may just have forgotten the value.
func (c codes) moves() bool {
	last, known := c.besideZero[c.subject()]
	if c.isNumber {
		c.besideZero[c.subject()] = c.value
	}
	return known && c.value != last && c.value != 0
}

func (c codes) subject() string { return fmt.Sprint("the code for good in ", c.name, " at ", c.depth) }

func (c codes) atBroker(way string) (place, subject string) {
	return source.PlainAddress(c.Broker.Address), "whether some " + c.name + " has said good by " + way
}

func (c codes) saysGood(way string) {
	place, subject := c.atBroker(way)
	c.config.Memory.Learn(place, subject, "yes")
	c.learn(c.subject(), way)
}

func (c codes) brokerHas(ways ...string) bool {
	return slices.ContainsFunc(ways, func(way string) bool { return c.config.Memory.Recall(c.atBroker(way)) != "" })
}
