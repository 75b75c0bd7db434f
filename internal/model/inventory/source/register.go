package source

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/big"
	"net/url"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// Gateway is one Modbus address on the network: a device, or a gateway to several.
type Gateway struct {
	Address string
	// RTU says that it passes bytes to its serial line as they are, and so needs that line's frames.
	RTU bool
}

// Table is one of a Modbus unit's four tables. Its value is the function code that reads it.
type Table uint8

// The first two tables hold bits, and the others 16-bit registers.
const (
	Coils Table = iota + 1
	DiscreteInputs
	HoldingRegisters
	InputRegisters
)

var tables = map[string]Table{"coil": Coils, "discrete": DiscreteInputs, "holding": HoldingRegisters, "input": InputRegisters}

// HoldsBits reports whether each address is one bit.
func (t Table) HoldsBits() bool { return t <= DiscreteInputs }

// perRequest is the most addresses that Modbus lets one request read.
func (t Table) perRequest() int {
	if t.HoldsBits() {
		return 2000
	}
	return 125
}

// Span is the addresses from First up to but excluding End.
type Span struct{ First, End int }

// Join returns the shortest span that holds both.
func (s Span) Join(t Span) Span { return Span{min(s.First, t.First), max(s.End, t.End)} }

// Len returns the number of addresses.
func (s Span) Len() int { return s.End - s.First }

// Heartbeat is a register that keeps changing while the values behind a gateway are live. The zero value is none.
type Heartbeat struct {
	Table   Table
	Address int
	// Within is how long it may stand still.
	Within time.Duration
	// Toggles says that going back and forth between two values is a sign of life. Otherwise it must count.
	Toggles bool
}

// ShowsEveryStop reports whether a sensor is read often enough for that.
func (h Heartbeat) ShowsEveryStop(kind wire.Kind, period time.Duration) bool {
	return kind != wire.Live && period <= h.Within/2
}

// Path is what a site declares about the way to a unit, which no reply can show.
type Path struct {
	// Retries is how often a gateway may send a request again when the unit is slow.
	Retries int
	// OneMaster says that no other machine reads the unit, so a changed value need not be read twice.
	OneMaster bool
}

// usualRetries is what common gateways do as they are delivered.
const usualRetries = 3

// Register is a number held in one, two or four Modbus registers, or one bit.
type Register struct {
	Gateway Gateway
	Unit    uint8
	Table   Table
	// First is the address as sent on the wire, from 0.
	First int
	// Bit counts from the least significant. It is -1 if the whole number is meant.
	Bit       int
	Heartbeat Heartbeat
	Path      Path
	Facts     Facts
	// Poll is the longest gap between a gateway's polls of it. It is 0 if none is given, or if it is polled with each beat.
	Poll time.Duration
	// GivesPoll says that the source has that option, even as 0.
	GivesPoll bool

	scaling              Scaling
	kind                 numberType
	swapWords, swapBytes bool
	// noData are the bit patterns that stand for no value, after words and bytes are put in order.
	noData []uint64
	// scaleRegister is absent if not given.
	scaleRegister int
	// perRequest is the most addresses that the unit gives at once.
	perRequest int
}

const absent = -1

// ErrNoData is a device's way of saying that it has no value.
var ErrNoData = errors.New("the register holds its no-data value")

func (r Register) batch() batch {
	return batch{r.Gateway, unitTable{r.Unit, r.Table, r.Heartbeat, r.Path}}
}

type unitTable struct {
	unit      uint8
	table     Table
	heartbeat Heartbeat
	path      Path
}

// Own returns the addresses of the number itself.
func (r Register) Own() Span { return Span{r.First, r.First + r.kind.bits/16} }

// ScaleRegister returns the span of its power of ten, if it has one.
func (r Register) ScaleRegister() (Span, bool) {
	return Span{r.scaleRegister, r.scaleRegister + 1}, r.scaleRegister != absent
}

// Span returns what must come in one reply. Apart, the halves of a number, or a number and
// its scale factor, could be of different measurements.
func (r Register) Span() Span {
	span := r.Own()
	if scale, ok := r.ScaleRegister(); ok {
		span = span.Join(scale)
	}
	return span
}

// Decode returns the value in the inventory's unit. words holds each address from first on, and covers the Span.
func (r Register) Decode(first int, words []uint16) (float64, error) {
	bits := r.assemble(words[r.First-first:][:r.kind.bits/16])
	if slices.Contains(r.noData, bits) {
		return 0, ErrNoData
	}
	if r.Bit != absent {
		return r.scaling.Apply(big.NewRat(int64(bits>>r.Bit&1), 1))
	}
	number, err := r.kind.value(bits)
	if err != nil {
		return 0, err
	}
	if r.scaleRegister != absent {
		// SunSpec allows -10 to 10, and marks a missing factor with 0x8000.
		exponent := r.exponent(first, words)
		if exponent < -10 || exponent > 10 {
			return 0, fmt.Errorf("its scale register holds %d, which is not from -10 to 10", exponent)
		}
		factor, _ := Decimal(math.Pow10(exponent))
		number.Mul(number, factor)
	}
	return r.scaling.Apply(number)
}

// Step returns the least by which Decode's value can change, or 0 for a float.
func (r Register) Step(first int, words []uint16) float64 {
	if !r.kind.float && r.scaleRegister != absent {
		return r.scaling.Step() * math.Pow10(r.exponent(first, words))
	}
	return r.FixedStep()
}

// FixedStep is Step, or 0 if only a reply can tell that.
func (r Register) FixedStep() float64 {
	if r.kind.float || r.scaleRegister != absent {
		return 0
	}
	return r.scaling.Step()
}

func (r Register) exponent(first int, words []uint16) int {
	return int(int16(r.assemble(words[r.scaleRegister-first:][:1])))
}

func (r Register) assemble(words []uint16) (bits uint64) {
	for i, word := range words {
		if r.swapWords {
			word = words[len(words)-1-i]
		}
		if r.swapBytes {
			word = word<<8 | word>>8
		}
		bits = bits<<16 | uint64(word)
	}
	return bits
}

func parseRegister(u *url.URL, o options) (Source, error) {
	r := Register{Bit: absent, scaleRegister: absent, kind: numberTypes["uint16"]}
	table, address, _ := strings.Cut(strings.TrimPrefix(u.Path, "/"), "/")
	if r.Table = tables[table]; r.Table == 0 {
		return nil, fmt.Errorf("table %q is not one of holding, input, coil, discrete", table)
	}
	allowed := []string{"unit", "scale", "offset", "framing", "retries", "masters", "max_read", "heartbeat", "heartbeat_ms", "heartbeat_kind", "poll_ms"}
	if !r.Table.HoldsBits() {
		allowed = append(allowed, "type", "order", "nodata", "bit", "scale_register")
	}
	if err := o.allow(allowed...); err != nil {
		return nil, err
	}
	if !r.Table.HoldsBits() {
		if err := r.parseNumber(o); err != nil {
			return nil, err
		}
	}
	var errs [9]error
	var unit, framing, poll int
	r.First, errs[0] = parseWhole("address", address, 0, 1<<16-r.kind.bits/16)
	unit, errs[1] = o.whole("unit", 0, 255, 1)
	framing, errs[2] = o.choice("framing", "tcp", "rtu")
	r.perRequest, errs[3] = o.whole("max_read", 1, r.Table.perRequest(), r.Table.perRequest())
	r.Gateway.Address, errs[4] = hostPort(u, "502")
	r.scaling, errs[5] = o.scaling()
	r.Heartbeat, errs[6] = parseHeartbeat(o)
	r.Path, errs[7] = parsePath(o, framing == 1)
	poll, errs[8] = o.whole("poll_ms", 0, 3_600_000, 0)
	r.Poll, r.GivesPoll = time.Duration(poll)*time.Millisecond, o["poll_ms"] != ""
	r.Unit, r.Gateway = uint8(unit), Gateway{strings.ToLower(r.Gateway.Address), framing == 1}
	if err := cmp.Or(errs[:]...); err != nil {
		return nil, err
	}
	if span := r.Span(); span.Len() > r.perRequest {
		return nil, fmt.Errorf("registers %d to %d must be read together, but a request holds only %d", span.First, span.End-1, r.perRequest)
	}
	if own := r.Own(); own.First <= r.scaleRegister && r.scaleRegister < own.End {
		return nil, fmt.Errorf("scale_register %d is part of the number itself", r.scaleRegister)
	}
	return r, nil
}

func (r *Register) parseNumber(o options) error {
	if kind, known := numberTypes[o["type"]]; known {
		r.kind = kind
	} else if o["type"] != "" || o["bit"] == "" {
		return fmt.Errorf("type %q is not one of int16, uint16, int32, uint32, int64, uint64, float32, float64", o["type"])
	}
	order, err := o.choice("order", "abcd", "cdab", "badc", "dcba")
	if err != nil {
		return err
	}
	r.swapWords, r.swapBytes = order&1 != 0, order&2 != 0
	if r.noData, err = r.kind.parseNoData(o["nodata"], o["bit"] != ""); err != nil {
		return err
	}
	switch bit, scale := o["bit"], o["scale_register"]; {
	case bit != "" && (scale != "" || r.kind.float):
		err = errors.New("bit needs an integer type, and no scale_register")
	case bit != "":
		r.Bit, err = parseWhole("bit", bit, 0, r.kind.bits-1)
	case scale != "":
		r.scaleRegister, err = parseWhole("scale_register", scale, 0, math.MaxUint16)
	}
	return err
}

func parsePath(o options, rtu bool) (Path, error) {
	retries, err := o.whole("retries", 0, 10, usualRetries)
	if rtu {
		if retries = 0; o["retries"] != "" {
			err = errors.New("retries does not go with framing=rtu, since a serial server passes each request on once")
		}
	}
	masters, mastersErr := o.choice("masters", "any", "one")
	return Path{retries, masters == 1}, cmp.Or(err, mastersErr)
}

func parseHeartbeat(o options) (Heartbeat, error) {
	if o["heartbeat"] == "" && o["heartbeat_ms"] == "" && o["heartbeat_kind"] == "" {
		return Heartbeat{}, nil
	}
	table, text, _ := strings.Cut(o["heartbeat"], "/")
	address, err := parseWhole("heartbeat", text, 0, math.MaxUint16)
	if err != nil || tables[table] == 0 {
		return Heartbeat{}, fmt.Errorf("heartbeat %q is not a table and an address, such as holding/99", o["heartbeat"])
	}
	ms, err := o.whole("heartbeat_ms", 100, 3_600_000, 3000)
	kind, kindErr := o.choice("heartbeat_kind", "counter", "toggle")
	return Heartbeat{tables[table], address, time.Duration(ms) * time.Millisecond, kind == 1}, cmp.Or(err, kindErr)
}
