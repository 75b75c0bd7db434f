package wire

import (
	"encoding/binary"
	"errors"
	"math"
	"time"
)

// maxEntries bounds the items in all the lists of one message, since a few bytes can stand for a large one.
const maxEntries = 1 << 19

// ErrMalformed marks the failures that are the other side's mistake, and not the network's.
var ErrMalformed = errors.New("malformed field message")

// coder writes or reads. Each layout is one function that does both, so the two ends cannot disagree:
// a method writes the value that it is given, or ignores that and reads one, and returns what the reader gets.
type coder struct {
	reading bool
	// data is what has been written, or what is left to read.
	data []byte
	// failed makes every later read give zero.
	failed  bool
	entries int
	// spare counts the unused bits of partial, which is the byte last read, or the last of data when writing.
	spare   int
	partial byte
}

func (c *coder) fail() { c.failed, c.data = true, nil }

func (c *coder) uint(v uint64) uint64 {
	if c.spare = 0; !c.reading {
		c.data = binary.AppendUvarint(c.data, v)
		return v
	}
	v, n := binary.Uvarint(c.data)
	if n <= 0 {
		c.fail()
		return 0
	}
	c.data = c.data[n:]
	return v
}

func zigzag(v int64) uint64   { return uint64(v<<1 ^ v>>63) }
func unzigzag(u uint64) int64 { return int64(u>>1) ^ -int64(u&1) }

func (c *coder) int(v int64) int64 { return unzigzag(c.uint(zigzag(v))) }

// delta codes v by its difference from last, which it then replaces.
func (c *coder) delta(v int64, last *int64) int64 {
	*last += c.int(v - *last)
	return *last
}

// after codes a sensor's index by how many it skips from next.
func (c *coder) after(sensor uint16, next *uint16) uint16 {
	sensor = *next + uint16(c.uint(uint64(sensor-*next)))
	*next = sensor + 1
	return sensor
}

// flags takes one byte if only the first seven are set.
func (c *coder) flags(flags ...*bool) {
	var set uint64
	for i, flag := range flags {
		if *flag {
			set |= 1 << i
		}
	}
	if set = c.uint(set); set>>len(flags) != 0 {
		c.fail()
	}
	for i, flag := range flags {
		*flag = set>>i&1 == 1
	}
}

// bits codes the low n bits of v, highest first. The next whole number begins a new byte.
func (c *coder) bits(v uint64, n int) (coded uint64) {
	for n > 0 && !c.failed {
		switch {
		case c.spare > 0:
		case !c.reading:
			c.data, c.spare = append(c.data, 0), 8
		case len(c.data) > 0:
			c.partial, c.data, c.spare = c.data[0], c.data[1:], 8
		default:
			c.fail()
			return 0
		}
		take := min(n, c.spare)
		n, c.spare = n-take, c.spare-take
		if !c.reading {
			c.data[len(c.data)-1] |= byte(v>>n) & (1<<take - 1) << c.spare
			c.partial = c.data[len(c.data)-1]
		}
		coded = coded<<take | uint64(c.partial>>c.spare&(1<<take-1))
	}
	return coded
}

func (c *coder) word(v uint64) uint64 {
	c.spare = 0
	return c.bits(v, 64)
}

func (c *coder) float(v float64) float64 { return math.Float64frombits(c.word(math.Float64bits(v))) }

// bytes returns part of the message when reading, so that must be copied to be kept.
func (c *coder) bytes(v []byte) []byte {
	switch n := c.uint(uint64(len(v))); {
	case !c.reading:
		c.data = append(c.data, v...)
	case n > uint64(len(c.data)):
		c.fail()
	default:
		v, c.data = c.data[:n], c.data[n:]
	}
	return v
}

// duration is exact, and short for whole milliseconds.
func (c *coder) duration(d time.Duration) time.Duration {
	return time.Duration(c.int(d.Milliseconds()))*time.Millisecond + time.Duration(c.int(int64(d%time.Millisecond)))
}

// milliseconds rounds up, so only zero stays zero.
func (c *coder) milliseconds(d time.Duration) time.Duration {
	return time.Duration(c.uint(uint64((d + time.Millisecond - 1).Milliseconds()))) * time.Millisecond
}

// list codes items unless it is known that there are none. When writing, each is handed a copy.
func list[T any](c *coder, some bool, items []T, each func(*T)) []T {
	if !some {
		return nil
	}
	left := c.uint(uint64(len(items)))
	return sequence(c, items, func() bool { left--; return left != math.MaxUint64 }, each)
}

// sequence is a list whose reader goes on while more says so.
func sequence[T any](c *coder, items []T, more func() bool, each func(*T)) []T {
	var item, blank T
	for i := 0; !c.reading && i < len(items); i++ {
		item = items[i]
		each(&item)
	}
	for c.reading && !c.failed && more() {
		if c.entries++; c.entries > maxEntries {
			c.fail()
		}
		item = blank
		each(&item)
		items = append(items, item)
	}
	return items
}

// rest codes the list that ends a message, and so needs no count.
func rest[T any](c *coder, items []T, each func(*T)) []T {
	return sequence(c, items, func() bool { return len(c.data) > 0 }, each)
}

func floorDiv(a, b int64) int64 {
	if a%b < 0 {
		return a/b - 1
	}
	return a / b
}

func magnitude(v int64) uint64 { return uint64(max(v, -v)) }

func gcd(a, b uint64) uint64 {
	for b != 0 {
		a, b = b, a%b
	}
	return a
}
