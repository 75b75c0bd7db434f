package wire

import "slices"

// Nothing can be put among the bits of a layout without leading an older reader astray. So what a later release adds
// goes at the end of its message, frame or order, with a number and a length. It takes no bits while it is absent.
//
// An addition's number is its place in one of these lists, so they only ever grow at the end. A new field of something
// smaller, such as a Report, is an addition to the frame or order that holds it.
var (
	upAdditions    = additions[Up]{upPartition, rationing}
	downAdditions  = additions[Down]{downPartition, terseness, sharedClock, localServer, linkQueue}
	frameAdditions = additions[Frame]{excusedJumps, measuredTimes, readMargins}
	orderAdditions = additions[Order]{redirection, firstSpeaker, pastProbes, vouchPhase, statedFacts, sparedSensors}
)

var sharedClock = addition[Down]{
	isIn: func(d Down) bool { return d.SharesClock || d.Lost != 0 },
	code: func(c *coder, d Down) Down {
		d.SharesClock, d.Lost = c.bit(d.SharesClock), c.duration(d.Lost)
		return d
	},
}

var localServer = addition[Down]{
	isIn: func(d Down) bool { return d.Local },
	code: func(c *coder, d Down) Down {
		d.Local = c.bit(d.Local)
		return d
	},
}

var rationing = addition[Up]{
	isIn: func(up Up) bool { return up.Rationed },
	code: func(_ *coder, up Up) Up {
		up.Rationed = true
		return up
	},
}

var linkQueue = addition[Down]{
	isIn: func(d Down) bool { return d.Queue != 0 || d.Full },
	code: func(c *coder, d Down) Down {
		d.Queue, d.Full = c.milliseconds(d.Queue), c.bit(d.Full)
		return d
	},
}

var statedFacts = addition[Order]{
	isIn: func(o Order) bool { return o.Stated != nil },
	code: func(c *coder, o Order) Order {
		o.Stated = c.sensorList(o.Stated)
		return o
	},
}

var sparedSensors = addition[Order]{
	isIn: func(o Order) bool { return len(o.Spared) > 0 },
	code: func(c *coder, o Order) Order {
		var next uint16
		o.Spared = list(c, true, o.Spared, func(sensor *uint16) { *sensor = c.after(*sensor, &next) })
		return o
	},
}

var firstSpeaker = addition[Order]{
	isIn: func(o Order) bool { return o.First },
	code: func(c *coder, o Order) Order {
		o.First = c.bit(o.First)
		return o
	},
}

var pastProbes = addition[Order]{
	isIn: func(o Order) bool { return slices.ContainsFunc(o.Commands, func(c Command) bool { return c.Past }) },
	code: func(c *coder, o Order) Order {
		for i := range o.Commands {
			if past := c.bit(o.Commands[i].Past); c.reading {
				o.Commands[i].Past = past
			}
		}
		return o
	},
}

var vouchPhase = addition[Order]{
	isIn: func(o Order) bool { return o.VouchPhase != 0 },
	code: func(c *coder, o Order) Order {
		o.VouchPhase = c.milliseconds(o.VouchPhase)
		return o
	},
}

var excusedJumps = addition[Frame]{
	isIn: func(f Frame) bool { return slices.ContainsFunc(f.Health, func(h Health) bool { return h.JumpExcused }) },
	code: func(c *coder, f Frame) Frame {
		for i := range f.Health {
			f.Health[i].JumpExcused = c.bit(f.Health[i].JumpExcused)
		}
		return f
	},
}

var readMargins = addition[Frame]{
	isIn: func(f Frame) bool {
		return slices.ContainsFunc(f.Reports, func(r Report) bool { return r.Margin != 0 })
	},
	code: func(c *coder, f Frame) Frame {
		for i := range f.Reports {
			if margin := c.gamma(f.Reports[i].Margin); c.reading {
				f.Reports[i].Margin = margin
			}
		}
		return f
	},
}

// addition takes values, since pointers would move every message to the heap.
type addition[T any] struct {
	isIn func(T) bool
	// code is given no Codec, since a reader that skips it must remember the same of the connection as its writer.
	code func(*coder, T) T
}

type additions[T any] []addition[T]

// anyIn is false for a reader, which learns that from a flag.
func (known additions[T]) anyIn(c *coder, v *T) bool {
	for i := 0; i < len(known) && !c.reading; i++ {
		if known[i].isIn(*v) {
			return true
		}
	}
	return false
}

// code comes after the rest of v, and does nothing if it is known that there are none.
func (known additions[T]) code(c *coder, some bool, v *T) {
	if some && c.reading {
		known.read(c, v)
	} else if some {
		known.write(c, v)
	}
}

func (known additions[T]) write(c *coder, v *T) {
	for i, a := range known {
		if a.isIn(*v) {
			var part coder
			a.code(&part, *v)
			c.gamma(uint64(i + 1))
			c.bytes(part.data)
		}
	}
	c.gamma(0)
}

func (known additions[T]) read(c *coder, v *T) {
	for number := c.gamma(0); number != 0 && !c.failed; number = c.gamma(0) {
		data := c.bytes(nil)
		if number > uint64(len(known)) {
			continue
		}
		part := coder{reading: true, data: data, entries: c.entries}
		*v = known[number-1].code(&part, *v)
		if c.entries = part.entries; !part.finished() {
			c.fail()
		}
	}
}
