package mqtt

import (
	"errors"
	"math"
)

var errMayBeControls = errors.New("a value with no name or alias may be its own, or that of bdSeq or Node Control/Rebirth; begin its node's aliases at 1, or assume standard_controls")

// claim is a metric's to the alias 0, if a control of its form may have that instead.
// Until it is won, the metric has a value only while that is the same whoever has the alias. It lasts for one life, as aliases do.
type claim struct {
	// sure is its value if the control has the alias. The claim is open while the alias has another.
	sure      float64
	open, won bool
}

// takeSure is for a value from a birth, or one that came with the metric's name.
func (c *claim) takeSure(is float64) { *c = claim{sure: is} }

func (c *claim) takeNameless(is float64, rival *control) {
	c.won = c.won || rival.constant && !math.IsNaN(is) && is != rival.value
	c.open = !c.won && is != c.sure
}

func (c *claim) doubt() error {
	if c.open {
		return errMayBeControls
	}
	return nil
}
