package mqtt

import (
	"time"

	"halden.example/bracket/internal/clock"
)

// A broker that has lost a message may have lost others within lossSpell of it.
const lossSpell = 2 * time.Second

// recheck brings a node's audit forward if its broker lost messages just when the loss of a birth alone would have left no gap.
type recheck struct {
	// Its last birth came at from, and the data that first followed it at to. isOpen says that no gap has yet been near them.
	from, to clock.Time
	isOpen   bool
	// wait grows while its births keep meeting gaps, since births add to a broker's load, and the gaps may be a neighbour's own.
	wait   time.Duration
	lastAt clock.Time
}

// isNeeded is given the time of the last gap of any other node. It is true at most once for each birth.
func (c *recheck) isNeeded(now, gapAt clock.Time) bool {
	if !c.isOpen || gapAt < c.from.Add(-lossSpell) || gapAt > c.to.Add(lossSpell) {
		return false
	} else if now.Sub(c.lastAt) > 2*auditEvery {
		c.wait = 0
	}
	c.isOpen, c.lastAt, c.wait = false, now, min(max(2*lossSpell, 4*c.wait), auditEvery)
	return true
}

// gaps has the last two nodes of a broker whose numbers have had one, latest first.
type gaps [2]struct {
	of *node
	at clock.Time
}

func (g *gaps) note(of *node, now clock.Time) {
	if g[0].of != of {
		g[1] = g[0]
	}
	g[0].of, g[0].at = of, now
}

func (g *gaps) lastBeside(n *node) clock.Time {
	for _, gap := range g {
		if gap.of != nil && gap.of != n {
			return gap.at
		}
	}
	return -clock.Never
}
