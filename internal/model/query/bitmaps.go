package query

import (
	"math/bits"
	"slices"
	"sync"

	"halden.example/bracket/internal/model/inventory"
)

// A value is common if one sensor in wordBits has it. Its bitmap is then quicker to read than its list of sensors.
const wordBits = 64

// bitmap has a bit for each sensor of the inventory.
type bitmap []uint64

// bitmaps holds those of the common values that selectors have named, which is at most 8 bytes a sensor for each label.
type bitmaps struct{ byValue sync.Map }

type labelValue struct {
	column *inventory.Column
	code   int32
}

func wordsFor(column *inventory.Column) int { return len(column.Codes())/wordBits + 1 }

func (v labelValue) isCommon() bool { return len(v.column.Sensors(v.code)) >= wordsFor(v.column) }

// of returns a bitmap that must not be changed.
func (b *bitmaps) of(v labelValue) bitmap {
	if known, ok := b.byValue.Load(v); ok {
		return known.(bitmap)
	}
	made := make(bitmap, wordsFor(v.column))
	for _, sensor := range v.column.Sensors(v.code) {
		made[sensor/wordBits] |= 1 << (sensor % wordBits)
	}
	b.byValue.Store(v, made)
	return made
}

// holdingAll lists, ascending, the sensors that have every one of some common values.
func (b *bitmaps) holdingAll(values []labelValue) []int32 {
	all := slices.Clone(b.of(values[0]))
	for _, v := range values[1:] {
		for i, word := range b.of(v) {
			all[i] &= word
		}
	}
	count := 0
	for _, word := range all {
		count += bits.OnesCount64(word)
	}
	sensors := make([]int32, 0, count)
	for i, word := range all {
		for ; word != 0; word &= word - 1 {
			sensors = append(sensors, int32(i*wordBits+bits.TrailingZeros64(word)))
		}
	}
	return sensors
}
