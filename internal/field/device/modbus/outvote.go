package modbus

import (
	"cmp"
	"context"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/inventory/source"
)

// A gateway may pass on one unit's late reply under another's number. No marker of that other unit can end the debt,
// and a moving value cannot be confirmed. But of three replies, the middle value lies between two that are the unit's own.

// readToOutvote returns one reply, or three while a changed one may be another unit's.
func (m *modbus) readToOutvote(ctx context.Context, id uint8, want block, path source.Path) (replies [][]uint16, err error) {
	var last []uint16
	if u := m.units[id]; u != nil {
		last = u.blocks[want].words
	}
	doubted := m.anotherOwes(id, want)
	for heldUp := time.Duration(0); len(replies) < 3; {
		words, err := m.read(ctx, id, want, path)
		if err != nil || !doubted || slices.Equal(words, last) {
			return [][]uint16{words}, err
		}
		if replies == nil {
			heldUp = m.heldUp
		}
		replies, last, m.heldUp = append(replies, words), words, heldUp
	}
	return replies, nil
}

// anotherOwes leaves out units that have long been dead, which would slow their line for good.
func (m *modbus) anotherOwes(id uint8, want block) bool {
	for _, u := range m.units {
		if !u.rtu && u.id != id && time.Since(u.missedAt) < 2*m.network.Options.Wait && u.Owed.Count(u.shapeOf(want).isLike) > 0 {
			return true
		}
	}
	return false
}

// middleOf returns a register's middle reading, and the reply that it is from.
func middleOf(r source.Register, span source.Span, replies [][]uint16) (line.Reading, []uint16) {
	decode := func(words []uint16) line.Reading { return line.ReadingOf(r.Decode(span.First, words)) }
	slices.SortFunc(replies, func(a, b []uint16) int { return cmp.Compare(decode(a).Value, decode(b).Value) })
	words := replies[len(replies)/2]
	if len(replies) > 1 && decode(replies[0]).Err != nil { // It sorts first, and the middle one may then be the stranger.
		words = replies[0]
	}
	reading := decode(words)
	reading.Step = r.Step(span.First, words)
	return reading, words
}
