package mqtt

import (
	"errors"
	"math"
)

var errMayBeControls = errors.New("a value with no name or alias may be its own, or that of bdSeq or Node Control/Rebirth")

// claim is a metric's to the alias 0, if a control of its form may have that instead.
// Until it is won, the metric has a value only while that is the same whoever has the alias.
type claim struct {
	// Its value is sure if the control has the alias, and otherwise claimed. It is open while they differ.
	sure, claimed float64
	open          bool
	// moved says that the alias has had a value other than the control's.
	moved, won bool
}

// takeBirth settles it if the birth repeats a value that only the alias had given.
func (c *claim) takeBirth(is float64) {
	*c = claim{sure: is, won: c.won || c.open && c.claimed == is}
}

// takeNamed begins again, since a metric that goes by its name seems to have no alias.
func (c *claim) takeNamed(is float64) { *c = claim{sure: is} }

func (c *claim) takeNameless(is float64, rival *control) {
	c.moved = c.moved || !math.IsNaN(is) && is != rival.value
	c.won = c.won || c.moved && rival.constant
	c.claimed, c.open = is, !c.won && is != c.sure
}

// settleUnasked is for a node that gives no birth on request, so that its control has no cause to move.
func (c *claim) settleUnasked() {
	if c.moved {
		c.won, c.open = true, false
	}
}

func (c *claim) doubt() error {
	if c.open {
		return errMayBeControls
	}
	return nil
}
