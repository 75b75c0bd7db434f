package modbus

import (
	"errors"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
)

var (
	errBlank       = errors.New("its heartbeat and its values are all zeros or all ones, as a gateway gives for a dead device")
	errTurnedBlank = errors.New("it has turned to all zeros or all ones, as a gateway gives for a dead device, and its heartbeat has yet to change twice")
)

func isBlank(table source.Table, words ...uint16) bool {
	return slices.Max(words) == 0 || slices.Min(words) == math.MaxUint16 || table.HoldsBits() && slices.Min(words) == 1
}

// cached is what a gateway last served for one sensor. It may clear a value and its scale register at different times.
type cached struct {
	value, scale entry
	// poll is the longest gap between the gateway's polls of it, or 0.
	poll time.Duration
}

// entry is what a gateway last served for one number.
type entry struct {
	words []uint16
	blank bool
	// since is when these words were first read. They took the place of another true value after polledAfter.
	since, polledAfter clock.Time
	askedAt            clock.Time
}

// see takes the words of a span that holds the sensor, from a turn that began at asked. It reports whether they have turned blank.
func (c *cached) see(r source.Register, span source.Span, words []uint16, asked clock.Time) bool {
	turned := c.value.see(r, r.Own(), span, words, asked)
	if scale, ok := r.ScaleRegister(); ok {
		turned = c.scale.see(r, scale, span, words, asked) || turned
	}
	return turned
}

// stoodAt is for words that were read with no beat since that time.
func (c *cached) stoodAt(at clock.Time) {
	c.value.since, c.scale.since = min(c.value.since, at), min(c.scale.since, at)
}

func (c *entry) see(r source.Register, of, span source.Span, words []uint16, asked clock.Time) bool {
	own := words[of.First-span.First : of.End-span.First]
	if !r.Table.HoldsBits() { // One bit is always blank, so it goes by its neighbours.
		words = own
	}
	blank, recent := isBlank(r.Table, words...), c.words != nil && asked.Sub(c.askedAt) <= line.BeatsNeeded*r.Heartbeat.Within
	if recent && slices.Equal(own, c.words) {
		c.blank, c.askedAt = blank, asked
		return false
	}
	next := entry{words: own, blank: blank, since: clock.Now(), polledAfter: -clock.Never, askedAt: asked}
	if recent && !blank && !c.blank {
		next.polledAfter = c.askedAt
	}
	*c = next
	return blank
}

// doubts reports whether a value or its scale is blank, and has yet to stand through a whole scan of the gateway's.
func (h *heartbeat) doubts(c cached) bool {
	doubts := func(e entry) bool { return e.blank && (h.beats < line.BeatsNeeded || e.since > h.polledAfter(c.poll)) }
	return doubts(c.value) || doubts(c.scale)
}
