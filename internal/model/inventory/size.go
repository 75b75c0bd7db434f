package inventory

import (
	"math"
	"slices"
	"strconv"
)

// Bulk is how much room sensors take when they are written out.
type Bulk struct {
	// Text is the size of all the cells that are not numbers, each with its separator and with no quotes.
	Text int
	// File is at least the size of their rows in an export, and in a backup.
	File int
}

// Bulk reads each slice only the first time.
func (s *Site) Bulk() Bulk {
	separators := len(s.labels) * s.Size()
	total := Bulk{separators, separators}
	all, _ := buildEach(len(s.slices), func(partition int) (Bulk, error) { return s.slices[partition].bulkWithoutMarks(), nil })
	for _, bulk := range all {
		total.add(bulk, 1)
	}
	for _, reason := range s.OutOfService() {
		total.add(bulkOf(reason), 1)
	}
	return total
}

func (b *Bulk) add(more Bulk, times int) {
	b.Text, b.File = b.Text+times*more.Text, b.File+times*more.File
}

// noteBytes is what an export adds to a row for each cell that must be read as it stands.
const noteBytes = len(" 0123abcd")

// bulkWithoutMarks also leaves out the labels' separators, since other slices may have more labels.
func (v *Inventory) bulkWithoutMarks() Bulk {
	v.unmarked.bulkOnce.Do(func() { v.unmarked.bulk = v.measure() })
	return v.unmarked.bulk
}

func (v *Inventory) measure() (b Bulk) {
	const rowEnd = len("as_is end\n") + 2*noteBytes // An id and a mark can need a note however plain they are.
	s := new(Sensor)
	for i := range int32(v.Len()) {
		*s = v.At(i)
		for _, f := range Fields {
			switch {
			case f.Text == nil:
				b.File += numberBytes(f.Value(s))
			case f.Name != FieldOutOfService:
				b.add(bulkOf(*f.Text(s)), 1)
				fallthrough
			default:
				b.Text++
			}
		}
		b.File += len(Fields) + rowEnd
	}
	for _, c := range v.labels {
		for code, value := range c.Values() {
			b.add(bulkOf(value), len(c.Sensors(code)))
		}
	}
	return b
}

// WrittenBytes is at least what some text takes in a file or a reply.
func WrittenBytes(text string) int { return bulkOf(text).File }

// MostBytes is what the longest cells of so many sensors take there. It reads the column only the first time.
func (c *SiteColumn) MostBytes(sensors int) (bytes int) {
	c.measured.Do(func() {
		for _, column := range c.columns {
			for code, value := range column.Values() {
				length := WrittenBytes(value)
				c.byLength = append(c.byLength, make([]int, max(0, length+1-len(c.byLength)))...)
				c.byLength[length] += len(column.Sensors(code))
			}
		}
	})
	for length, cells := range slices.Backward(c.byLength) {
		taken := min(cells, sensors)
		bytes, sensors = bytes+taken*length, sensors-taken
	}
	return bytes
}

// bulkOf allows for a guarding apostrophe, for quotes, and for the escapes of JSON.
func bulkOf(cell string) Bulk {
	const quotes, escape = len(`\"\"`), len(`\u0026`) - 1
	b, plain := Bulk{len(cell), len(cell) + min(len(cell), 1)}, true
	for _, c := range []byte(cell) {
		switch {
		case c < ' ' || c == '"' || c == '\\' || c == '<' || c == '>' || c == '&':
			b.File, plain = b.File+escape, false
		case c == ' ' || c == ',' || c > '~':
			b.File, plain = b.File+1, false
		}
	}
	if !plain {
		b.File += quotes + noteBytes
	}
	return b
}

func numberBytes(v float64) int {
	const longest = 42 // A file has smaller numbers with an exponent.
	var room [longest]byte
	if v == math.Trunc(v) && math.Abs(v) <= maxMagnitude {
		return len(strconv.AppendInt(room[:0], int64(v), 10)) + 1
	}
	return min(len(strconv.AppendFloat(room[:0], v, 'f', -1, 64))+1, longest)
}
