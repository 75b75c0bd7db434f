package wire

import (
	"fmt"
	"math/bits"
	"sync/atomic"
)

//msgp:vartuple Levels
//msgp:ignore InForce

// Levels is a range of levels. A level stands for all that one end of a link may say and the other cannot skip.
// Fields and messages that can be skipped need none. The package comment has the rules.
type Levels struct{ Lowest, Highest uint32 }

// Each level turns on what a program of the level before can neither skip nor store. docs/upgrading.md lists that.
const (
	Level2 = 2
	Level3 = 3
)

// Supported is the levels at which this build can work. Each end of either link tells its own first.
func Supported() Levels { return Levels{Lowest: 1, Highest: Level3} }

// Overlaps reports whether two programs can work together.
func (l Levels) Overlaps(other Levels) bool {
	return max(l.Lowest, other.Lowest) <= min(l.Highest, other.Highest)
}

func (l Levels) String() string {
	if l.Lowest == l.Highest {
		return fmt.Sprintf("level %d", l.Lowest)
	}
	return fmt.Sprintf("levels %d to %d", l.Lowest, l.Highest)
}

// SitePartition is on every server, and holds every station until the site is split. Both links begin by naming it.
const SitePartition = 0

// InForce is a site's level, as one end of a link knows it. The zero value is the lowest that this build supports.
type InForce struct {
	atomic.Uint32
	// met has a bit for the highest level of each older program that has connected.
	met atomic.Uint32
}

// Meet notes the levels of a program that has connected.
func (f *InForce) Meet(theirs Levels) {
	if theirs.Highest < Supported().Highest {
		f.met.Or(1 << theirs.Highest)
	}
}

// HighestShared is the highest level that would shut out no such program.
func (f *InForce) HighestShared() uint32 {
	return min(Supported().Highest, uint32(bits.TrailingZeros32(f.met.Load())))
}

// Levels is those that this end may tell: it can no longer work below the one in force.
func (f *InForce) Levels() Levels { return Supported().From(f.Load()) }

// From leaves out the levels below one.
func (l Levels) From(level uint32) Levels {
	return Levels{Lowest: max(l.Lowest, level), Highest: l.Highest}
}
