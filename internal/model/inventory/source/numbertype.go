package source

import (
	"fmt"
	"math"
	"math/big"
	"strconv"
	"strings"
)

type numberType struct {
	bits          int
	signed, float bool
}

var numberTypes = map[string]numberType{
	"uint16": {bits: 16}, "int16": {bits: 16, signed: true},
	"uint32": {bits: 32}, "int32": {bits: 32, signed: true},
	"uint64": {bits: 64}, "int64": {bits: 64, signed: true},
	"float32": {bits: 32, float: true}, "float64": {bits: 64, float: true},
}

func (t numberType) allOnes() uint64 { return math.MaxUint64 >> (64 - t.bits) }

func (t numberType) value(bits uint64) (*big.Rat, error) {
	switch {
	case t.float && t.bits == 32:
		return Decimal(math.Float32frombits(uint32(bits)))
	case t.float:
		return Decimal(math.Float64frombits(bits))
	case t.signed:
		return Decimal(int64(bits<<(64-t.bits)) >> (64 - t.bits))
	}
	return Decimal(bits)
}

// usualNoData are the patterns with which makers mark a missing value. The first is all ones.
// Taking a true number for one of them only widens an answer, and the reverse would falsify one.
func (t numberType) usualNoData() []uint64 {
	sign := uint64(1) << (t.bits - 1)
	switch {
	case t.signed:
		return []uint64{t.allOnes(), sign, sign - 1}
	case t.float && t.bits == 32:
		highest := uint64(math.Float32bits(math.MaxFloat32))
		return []uint64{t.allOnes(), highest, sign | highest}
	case t.float:
		highest := math.Float64bits(math.MaxFloat64)
		return []uint64{t.allOnes(), highest, sign | highest}
	}
	return []uint64{t.allOnes()}
}

func (t numberType) parseNoData(text string, hasFlags bool) ([]uint64, error) {
	switch text {
	case "none":
		return nil, nil
	case "":
		return t.usualNoData(), nil
	}
	pattern, err := t.parsePattern(text)
	if err != nil {
		return nil, fmt.Errorf("nodata %q is not none, a value of this type, or its bits as in 0x8000", text)
	}
	// The extremes still count, since a gateway may have its own pattern beside its meter's. All ones is none of them if it is -1, or flags.
	usual := t.usualNoData()
	if t.signed || hasFlags {
		usual = usual[1:]
	}
	return append(usual, pattern), nil
}

func (t numberType) parsePattern(text string) (uint64, error) {
	switch {
	case strings.HasPrefix(strings.ToLower(text), "0x"), !t.signed && !t.float:
		return parseUnsigned(text, t.bits)
	case t.signed:
		v, err := strconv.ParseInt(text, 10, t.bits)
		return uint64(v) & t.allOnes(), err
	}
	v, err := strconv.ParseFloat(text, t.bits)
	if t.bits == 32 {
		return uint64(math.Float32bits(float32(v))), err
	}
	return math.Float64bits(v), err
}
