package dnp3

import (
	"encoding/binary"
	"errors"
	"fmt"
	"math"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// A qualifier says which points an object header is about: a range, or a count of points that each begin with their index.
const shortRange, longRange, shortList, longList = 0x00, 0x01, 0x17, 0x28

// A point's first byte is its flags.
const online, binaryState = 0x01, 0x80

// faults names the others, from the second bit on. The last two depend on the kind of point.
var faults = [...]string{
	"not yet updated since a restart", "out of touch with its device", "forced by another device", "forced",
	"over its range, chattering or rolled over", "unreliable or discontinuous",
}

var errMalformed = errors.New("its reply is malformed")

// place is a point, in one form.
type place struct {
	source.Form
	index uint16
}

// appendRanges adds a header for each run of points, which are in order. It reads across no gap, which an outstation may refuse.
func appendRanges(to []byte, points []source.Static) []byte {
	for first, i := 0, 0; i < len(points); i++ {
		if p := points[i]; i+1 == len(points) || !points[i+1].Adjoins(p) {
			to, first = appendRange(to, p.Form, points[first].Index, p.Index), i+1
		}
	}
	return to
}

func appendRange(to []byte, form source.Form, first, last uint16) []byte {
	if last <= math.MaxUint8 {
		return append(to, form.Group, form.Variation, shortRange, byte(first), byte(last))
	}
	return binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(append(to, form.Group, form.Variation, longRange), first), last)
}

// An outstation may leave out flags that say only that a point is online, and may give an integer in its own width.
var (
	packedBinary, counter16 = source.Form{Group: 1, Variation: 1}, source.Form{Group: 20, Variation: 2}
	// withFlags has the form that each one without them stands for.
	withFlags = map[source.Form]source.Form{
		packedBinary: source.Binary, {Group: 20, Variation: 5}: source.Counter, {Group: 20, Variation: 6}: counter16,
		{Group: 30, Variation: 3}: source.Int32, {Group: 30, Variation: 4}: source.Int16,
	}
	// otherWidth has none for a float, since an integer would drop its fraction.
	otherWidth = map[source.Form]source.Form{source.Counter: counter16, source.Int32: source.Int16, source.Int16: source.Int32}
	// sizes has the bytes of a point, with its flags.
	sizes = map[source.Form]int{source.Binary: 1, source.Counter: 5, counter16: 3, source.Int32: 5, source.Int16: 3, source.Float32: 5}
)

// found is the points of a reply, each with its flags.
type found map[place][]byte

// find returns no bytes if the reply lacks the point.
func (all found) find(p source.Static) (source.Form, []byte) {
	if raw := all[place{p.Form, p.Index}]; raw != nil {
		return p.Form, raw
	}
	return otherWidth[p.Form], all[place{otherWidth[p.Form], p.Index}]
}

// hasAnother reports whether the point came only as an integer, although a float was asked for.
func (all found) hasAnother(p source.Static) bool {
	return p.Form == source.Float32 && (all[place{source.Int32, p.Index}] != nil || all[place{source.Int16, p.Index}] != nil)
}

// cursor reads zeros once it has run short.
type cursor struct {
	rest  []byte
	short bool
}

func (c *cursor) take(n int) (taken []byte) {
	if c.short = c.short || n > len(c.rest); c.short {
		return make([]byte, n)
	}
	taken, c.rest = c.rest[:n], c.rest[n:]
	return taken
}

func (c *cursor) number(long bool) int {
	if long {
		return int(binary.LittleEndian.Uint16(c.take(2)))
	}
	return int(c.take(1)[0])
}

// parseObjects adds the points of a fragment to those found. It fails on any other object, such as an event.
func parseObjects(objects []byte, all found) error {
	for c := (cursor{rest: objects}); len(c.rest) > 0; {
		header := c.take(3)
		form, qualifier := source.Form{Group: header[0], Variation: header[1]}, header[2]
		long, listed := qualifier == longRange || qualifier == longList, qualifier == shortList || qualifier == longList
		flagged, bare := withFlags[form]
		if !bare {
			flagged = form
		}
		size, known := sizes[flagged]
		if !c.short && (!known || listed && form == packedBinary || !listed && qualifier > longRange) {
			return fmt.Errorf("it replied with group %d, variation %d and qualifier %#02x, which were not asked for", form.Group, form.Variation, qualifier)
		}
		first, end := 0, c.number(long)
		if !listed {
			first, end = end, c.number(long)+1
		}
		var bits byte
		for i := first; i < end && !c.short; i++ {
			index := i
			if listed {
				index = c.number(long)
			}
			switch at := (place{flagged, uint16(index)}); {
			case form == packedBinary:
				if bits >>= 1; (i-first)%8 == 0 {
					bits = c.take(1)[0]
				}
				all[at] = []byte{online | bits&1*binaryState}
			case bare:
				all[at] = append([]byte{online}, c.take(size-1)...)
			default:
				all[at] = c.take(size)
			}
		}
		if c.short || !listed && end <= first {
			return errMalformed
		}
	}
	return nil
}

func checkFlags(flags byte) error {
	for i, fault := range faults {
		if flags&(2<<i) != 0 {
			return fmt.Errorf("its flags say that it is %s", fault)
		}
	}
	if flags&online == 0 {
		return errors.New("its flags say that it is offline")
	}
	return nil
}

func readingOf(form source.Form, raw []byte, scaling source.Scaling) line.Reading {
	flags, value := raw[0], raw[1:]
	if err := checkFlags(flags); err != nil {
		return line.Unknown(err)
	}
	switch form {
	case source.Binary:
		return line.Scaled(flags&binaryState != 0, scaling)
	case source.Counter:
		return line.Scaled(binary.LittleEndian.Uint32(value), scaling)
	case counter16:
		return line.Scaled(binary.LittleEndian.Uint16(value), scaling)
	case source.Int16:
		return line.Scaled(int16(binary.LittleEndian.Uint16(value)), scaling)
	case source.Float32:
		return line.Scaled(math.Float32frombits(binary.LittleEndian.Uint32(value)), scaling)
	default:
		return line.Scaled(int32(binary.LittleEndian.Uint32(value)), scaling)
	}
}
