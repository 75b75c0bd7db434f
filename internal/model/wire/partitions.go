package wire

import (
	"math/bits"
	"slices"
	"time"
)

// All partitions share a process's link to a server. The first message of each spells it out, in an addition.
// From then on every message begins with a few bits that choose among those named. A site that is not split pays nothing.

// maxNamed bounds the partitions that a link remembers. Any more are spelled out each time.
const maxNamed = 255

// partitionState is the fields that seldom change of one partition's last message.
type partitionState struct {
	number uint64
	up     struct{ Generation, Process, Machine, Move uint64 }
	down   struct {
		Generation       uint64
		Server           int
		Gap              time.Duration
		Serving, Distant bool
	}
}

// partition leaves the number zero, unless it must be spelled out.
func (c *Codec) partition(number *uint64) *partitionState {
	var place uint64
	if !c.reading {
		place = uint64(1 + slices.Index(c.numbers, *number))
	}
	if place = c.bits(place, bits.Len(uint(len(c.named)))); place > uint64(len(c.named)) {
		c.fail()
	} else if place > 0 {
		*number = 0
		return &c.named[place-1]
	}
	return &c.site
}

// name ends a message, and returns its partition.
func (c *Codec) name(chosen *partitionState, spelled uint64) uint64 {
	if spelled == 0 {
		return chosen.number
	}
	if len(c.named) < maxNamed {
		c.named, c.numbers = append(c.named, partitionState{number: spelled}), append(c.numbers, spelled)
	}
	return spelled
}

var upPartition = addition[Up]{
	isIn: func(up Up) bool { return up.Partition != 0 },
	code: func(c *coder, up Up) Up {
		up.Partition = c.uint(up.Partition)
		return up
	},
}

var downPartition = addition[Down]{
	isIn: func(down Down) bool { return down.Partition != 0 || down.Absent != 0 },
	code: func(c *coder, down Down) Down {
		down.Partition, down.Absent = c.uint(down.Partition), Absence(c.gamma(uint64(down.Absent)))
		return down
	},
}

var redirection = addition[Order]{
	isIn: func(o Order) bool { return o.Redirected || o.Home != 0 },
	code: func(c *coder, o Order) Order {
		o.Redirected, o.Home = c.bit(o.Redirected), c.uint(o.Home)
		return o
	},
}
