package source

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"net/url"
	"slices"
	"strconv"
	"strings"
)

// Unit is one Modbus device. Several may share the address of a gateway.
type Unit struct {
	Address string
	ID      uint8
}

// Register is a number held in one, two or four Modbus registers.
type Register struct {
	Unit Unit
	// Input selects the input registers instead of the holding registers.
	Input bool
	// First is the address as sent on the wire, from 0.
	First uint16
	Scaling

	kind                 numberType
	swapWords, swapBytes bool
	// noData are the bit patterns that stand for no value, after words and bytes are put in order.
	noData []uint64
}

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

// ErrNoData is a device's way of saying that it has no value.
var ErrNoData = errors.New("the register holds its no-data value")

// Words returns how many registers hold the number.
func (r Register) Words() int { return r.kind.bits / 16 }

// Decode returns the value in the inventory's unit. raw is the registers' bytes as they came off the wire.
func (r Register) Decode(raw []byte) (float64, error) {
	var bits uint64
	for i := range r.Words() {
		word := i
		if r.swapWords {
			word = r.Words() - 1 - i
		}
		high, low := raw[2*word], raw[2*word+1]
		if r.swapBytes {
			high, low = low, high
		}
		bits = bits<<16 | uint64(high)<<8 | uint64(low)
	}
	if slices.Contains(r.noData, bits) {
		return math.NaN(), ErrNoData
	}
	return r.Apply(r.kind.value(bits)), nil
}

func (t numberType) value(bits uint64) float64 {
	switch {
	case t.float && t.bits == 32:
		return float64(math.Float32frombits(uint32(bits)))
	case t.float:
		return math.Float64frombits(bits)
	case t.signed:
		return float64(int64(bits<<(64-t.bits)) >> (64 - t.bits))
	}
	return float64(bits)
}

func parseRegister(u *url.URL, o options) (Source, error) {
	if err := o.allow("unit", "type", "order", "scale", "offset", "nodata"); err != nil {
		return nil, err
	}
	var r Register
	var known bool
	if r.kind, known = numberTypes[o["type"]]; !known {
		return nil, fmt.Errorf("type %q is not one of int16, uint16, int32, uint32, int64, uint64, float32, float64", o["type"])
	}
	table, address, _ := strings.Cut(strings.TrimPrefix(u.Path, "/"), "/")
	if r.Input = table == "input"; !r.Input && table != "holding" {
		return nil, fmt.Errorf("table %q is neither holding nor input", table)
	}
	first, err := parseUnsigned(address, 16)
	if last := math.MaxUint16 + 1 - r.Words(); err != nil || int(first) > last {
		return nil, fmt.Errorf("address %q is not from 0 to %d", address, last)
	}
	unit, err := parseUnsigned(cmp.Or(o["unit"], "1"), 8)
	if err != nil {
		return nil, fmt.Errorf("unit %q is not from 0 to 255", o["unit"])
	}
	r.First, r.Unit.ID = uint16(first), uint8(unit)
	order := strings.ToLower(cmp.Or(o["order"], "abcd"))
	r.swapWords, r.swapBytes = order == "cdab" || order == "dcba", order == "badc" || order == "dcba"
	if !r.swapWords && !r.swapBytes && order != "abcd" {
		return nil, fmt.Errorf("order %q is not one of abcd, cdab, badc, dcba", o["order"])
	}
	if r.Unit.Address, err = hostPort(u, "502"); err != nil {
		return nil, err
	}
	if r.Scaling, err = o.scaling(); err != nil {
		return nil, err
	}
	r.noData, err = r.kind.parseNoData(o["nodata"])
	return r, err
}

// parseUnsigned reads decimal or 0x hexadecimal. Manuals pad addresses with zeros, so those do not mean octal.
func parseUnsigned(text string, bits int) (uint64, error) {
	if digits, hexadecimal := strings.CutPrefix(strings.ToLower(text), "0x"); hexadecimal {
		return strconv.ParseUint(digits, 16, bits)
	}
	return strconv.ParseUint(text, 10, bits)
}

func (t numberType) parseNoData(text string) ([]uint64, error) {
	switch {
	case text == "none":
		return nil, nil
	case text == "" && t.signed:
		// Makers use either. Taking a true -1 for unknown only widens an answer, and the reverse would falsify one.
		return []uint64{t.allOnes(), 1 << (t.bits - 1)}, nil
	case text == "":
		return []uint64{t.allOnes()}, nil
	}
	pattern, err := t.parsePattern(text)
	if err != nil {
		return nil, fmt.Errorf("nodata %q is not none, a value of this type, or its bits as in 0x8000", text)
	}
	return []uint64{pattern}, nil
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
