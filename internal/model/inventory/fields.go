package inventory

import (
	"math"
	"strings"
	"time"
	"unicode"
)

// These name the columns that are not labels.
const (
	FieldID           = "id"
	FieldStation      = "station"
	FieldQuantity     = "quantity"
	FieldUnit         = "unit"
	FieldMin          = "min"
	FieldMax          = "max"
	FieldPeriod       = "period_ms"
	FieldMaxRate      = "max_rate"
	FieldCost         = "cost"
	FieldLatency      = "latency_ms"
	FieldSource       = "source"
	FieldRead         = "read"
	FieldAssume       = "assume"
	FieldOutOfService = "out_of_service"
)

// Defaults fills the cells that a file leaves empty.
var Defaults = Sensor{Station: "default", Period: time.Second, MaxRate: math.Inf(1), Cost: 1, Latency: 50 * time.Millisecond}

// Field is a column of the file that is not a label. Exactly one of its three accessors is set.
type Field struct {
	Name     string
	Required bool
	Text     func(*Sensor) *string
	number   func(*Sensor) *float64
	duration func(*Sensor) *time.Duration
}

// Fields drives reading, writing and comparing. A new one goes before out_of_service, since whatever follows that
// in a backup is a label, and must leave the digest as it is while it has its default.
var Fields = []*Field{
	{Name: FieldID, Required: true, Text: func(s *Sensor) *string { return &s.ID }},
	{Name: FieldStation, Text: func(s *Sensor) *string { return &s.Station }},
	{Name: FieldQuantity, Required: true, Text: func(s *Sensor) *string { return &s.Quantity }},
	{Name: FieldUnit, Text: func(s *Sensor) *string { return &s.Unit }},
	{Name: FieldMin, Required: true, number: func(s *Sensor) *float64 { return &s.Limits.Lo }},
	{Name: FieldMax, Required: true, number: func(s *Sensor) *float64 { return &s.Limits.Hi }},
	{Name: FieldPeriod, duration: func(s *Sensor) *time.Duration { return &s.Period }},
	{Name: FieldMaxRate, number: func(s *Sensor) *float64 { return &s.MaxRate }},
	{Name: FieldCost, number: func(s *Sensor) *float64 { return &s.Cost }},
	{Name: FieldLatency, duration: func(s *Sensor) *time.Duration { return &s.Latency }},
	{Name: FieldSource, Text: func(s *Sensor) *string { return &s.Source }},
	{Name: FieldRead, Text: func(s *Sensor) *string { return &s.Read }},
	{Name: FieldAssume, Text: func(s *Sensor) *string { return &s.Assume }},
	{Name: FieldOutOfService, Text: func(s *Sensor) *string { return &s.OutOfService }},
}

// FieldNamed returns nil for any other name.
func FieldNamed(name string) *Field {
	for _, f := range Fields {
		if f.Name == name {
			return f
		}
	}
	return nil
}

// ColumnName is the plain spelling of a heading: "Period (ms)" becomes period_ms.
func ColumnName(heading string) string {
	return strings.Join(strings.FieldsFunc(strings.ToLower(heading), func(r rune) bool {
		return !unicode.In(r, unicode.Letter, unicode.Digit, unicode.Mark)
	}), "_")
}

func (f *Field) copy(to, from *Sensor) {
	switch {
	case f.Text != nil:
		*f.Text(to) = *f.Text(from)
	case f.number != nil:
		*f.number(to) = *f.number(from)
	default:
		*f.duration(to) = *f.duration(from)
	}
}

// Value is the number in the cell of a field that is not text.
func (f *Field) Value(s *Sensor) float64 {
	if f.duration != nil {
		return milliseconds(*f.duration(s))
	}
	return *f.number(s)
}

// Set gives a field that is not text the number in its cell.
func (f *Field) Set(s *Sensor, v float64) error {
	if f.number != nil {
		*f.number(s) = v
		return nil
	}
	if math.Abs(v) > milliseconds(maxDuration) { // the conversion below could overflow
		var least time.Duration
		if f.Name == FieldPeriod {
			least = minPeriod
		}
		return checkRange(f.Name, v, milliseconds(least), milliseconds(maxDuration))
	}
	*f.duration(s) = time.Duration(math.Round(v * float64(time.Millisecond)))
	return nil
}

// differs tells 0 from -0, as a digest does.
func (f *Field) differs(a, b *Sensor) bool {
	if f.Text != nil {
		return *f.Text(a) != *f.Text(b)
	}
	return math.Float64bits(f.Value(a)) != math.Float64bits(f.Value(b))
}
