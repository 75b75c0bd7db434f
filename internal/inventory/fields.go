package inventory

import (
	"math"
	"strings"
	"time"
	"unicode"
)

const (
	fieldID           = "id"
	fieldStation      = "station"
	fieldQuantity     = "quantity"
	fieldUnit         = "unit"
	fieldMin          = "min"
	fieldMax          = "max"
	fieldPeriod       = "period_ms"
	fieldMaxRate      = "max_rate"
	fieldCost         = "cost"
	fieldLatency      = "latency_ms"
	fieldSource       = "source"
	fieldRead         = "read"
	fieldOutOfService = "out_of_service"
)

// defaults fills the cells that a file leaves empty.
var defaults = Sensor{Station: "default", Period: time.Second, MaxRate: math.Inf(1), Cost: 1, Latency: 50 * time.Millisecond}

// field is a column of the file that is not a label. Exactly one of its three accessors is set.
type field struct {
	name     string
	required bool
	text     func(*Sensor) *string
	number   func(*Sensor) *float64
	duration func(*Sensor) *time.Duration
}

// fields drives reading, writing and comparing. A new one goes before out_of_service, since whatever follows that
// in a backup is a label, and must leave the digest as it is while it has its default.
var fields = []*field{
	{name: fieldID, required: true, text: func(s *Sensor) *string { return &s.ID }},
	{name: fieldStation, text: func(s *Sensor) *string { return &s.Station }},
	{name: fieldQuantity, required: true, text: func(s *Sensor) *string { return &s.Quantity }},
	{name: fieldUnit, text: func(s *Sensor) *string { return &s.Unit }},
	{name: fieldMin, required: true, number: func(s *Sensor) *float64 { return &s.Limits.Lo }},
	{name: fieldMax, required: true, number: func(s *Sensor) *float64 { return &s.Limits.Hi }},
	{name: fieldPeriod, duration: func(s *Sensor) *time.Duration { return &s.Period }},
	{name: fieldMaxRate, number: func(s *Sensor) *float64 { return &s.MaxRate }},
	{name: fieldCost, number: func(s *Sensor) *float64 { return &s.Cost }},
	{name: fieldLatency, duration: func(s *Sensor) *time.Duration { return &s.Latency }},
	{name: fieldSource, text: func(s *Sensor) *string { return &s.Source }},
	{name: fieldRead, text: func(s *Sensor) *string { return &s.Read }},
	{name: fieldOutOfService, text: func(s *Sensor) *string { return &s.OutOfService }},
}

func fieldNamed(name string) *field {
	for _, f := range fields {
		if f.name == name {
			return f
		}
	}
	return nil
}

// columnName is the plain spelling of a heading: "Period (ms)" becomes period_ms.
func columnName(heading string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool {
		return !unicode.In(r, unicode.Letter, unicode.Digit, unicode.Mark)
	}), "_")
}

// parse sets the field of s from a cell that is not empty.
func (f *field) parse(s *Sensor, cell string, numbers *numberReader) error {
	if f.name == fieldRead {
		return s.parseRead(cell)
	}
	if f.text != nil {
		*f.text(s) = unguard(cell)
		return nil
	}
	v, err := numbers.read(f.name, cell)
	if err != nil {
		return err
	}
	if f.number != nil {
		*f.number(s) = v
		return nil
	}
	if math.Abs(v) > milliseconds(maxDuration) { // the conversion below could overflow
		var least time.Duration
		if f.name == fieldPeriod {
			least = minPeriod
		}
		return checkRange(f.name, v, milliseconds(least), milliseconds(maxDuration))
	}
	*f.duration(s) = time.Duration(math.Round(v * float64(time.Millisecond)))
	return nil
}

func (f *field) copy(to, from *Sensor) {
	switch {
	case f.text != nil:
		*f.text(to) = *f.text(from)
	case f.number != nil:
		*f.number(to) = *f.number(from)
	default:
		*f.duration(to) = *f.duration(from)
	}
}

// format is the cell that parse reads back.
func (f *field) format(s *Sensor) string {
	switch {
	case f.text != nil:
		return guard(*f.text(s))
	case math.IsInf(f.value(s), 1):
		return ""
	}
	return formatNumber(f.value(s))
}

// value is the number in the cell of a field that is not text.
func (f *field) value(s *Sensor) float64 {
	if f.duration != nil {
		return milliseconds(*f.duration(s))
	}
	return *f.number(s)
}
