package mqtt

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// A broker that has lost a message may have lost others within lossSpell of it.
	lossSpell = 2 * time.Second
	// After so many gaps in a row, the first data after a birth is doubted, for up to mostDoubts births.
	persistentGaps, mostDoubts = 3, 3
)

// recheck brings a node's audit forward if its broker lost messages just when the loss of a birth alone would have left no gap.
type recheck struct {
	// Its last birth came at from, and the data that first followed it at to. isOpen says that no gap has yet been near them.
	from, to clock.Time
	isOpen   bool
	// wait grows while its births keep meeting gaps, since births add to a broker's load, and the gaps may be a neighbour's own.
	wait   time.Duration
	lastAt clock.Time
	// doubts counts those since the wait began to grow.
	doubts int
}

// isNeeded is given the time of the last gap of any other node. It is true at most once for each birth.
func (c *recheck) isNeeded(now, gapAt clock.Time) bool {
	if !c.isOpen || gapAt < c.from.Add(-lossSpell) || gapAt > c.to.Add(lossSpell) {
		return false
	}
	c.note(now)
	c.isOpen, c.wait = false, min(max(2*lossSpell, 4*c.wait), auditEvery)
	return true
}

// mayDoubt is false once it has done so a few times in a row.
func (c *recheck) mayDoubt(now clock.Time) bool {
	c.note(now)
	c.doubts++
	return c.doubts <= mostDoubts
}

func (c *recheck) note(now clock.Time) {
	if now.Sub(c.lastAt) > 2*auditEvery {
		c.wait, c.doubts = 0, 0
	}
	c.lastAt = now
}

// gaps is those in the numbers of a broker's nodes.
type gaps struct {
	// nodes has the last two that have had one, latest first.
	nodes [2]struct {
		of *node
		at clock.Time
	}
	// inARow counts those that have each come within lossSpell of the last.
	inARow int
}

func (g *gaps) keepComing(now clock.Time) bool {
	return g.inARow >= persistentGaps && now.Sub(g.nodes[0].at) < lossSpell
}

func (g *gaps) note(of *node, now clock.Time) {
	if g.inARow++; now.Sub(g.nodes[0].at) >= lossSpell {
		g.inARow = 1
	}
	if g.nodes[0].of != of {
		g.nodes[1] = g.nodes[0]
	}
	g.nodes[0].of, g.nodes[0].at = of, now
}

func (g *gaps) lastBeside(n *node) clock.Time {
	for _, gap := range g.nodes {
		if gap.of != nil && gap.of != n {
			return gap.at
		}
	}
	return -clock.Never
}
