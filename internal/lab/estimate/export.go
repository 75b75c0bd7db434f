package estimate

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
)

const (
	maxTitleLines = 50
	maxReadings   = 20_000_000
)

// Export is a historian's readings of an inventory's sensors.
type Export struct {
	// readings has each sensor's, in the order of their times, which count from the first in the file.
	readings [][]reading
	// Lead is the time in which there are only old, first values. Length follows it.
	Lead, Length time.Duration
	// Readings counts them all, and Bad those that are not a good number.
	Readings, Bad int
	// FirstBad says where an early one of those is, and what it holds.
	FirstBad string
	// Overlaid counts the readings that another of the same sensor and time, with another value, replaces.
	Overlaid int
	// Repeating counts the sensors whose times step back by about an hour, as when summer time ends.
	Repeating int
	// Silence is the longest time with no row, if that is far longer than usual, and an hour or a tenth of the export.
	Silence time.Duration
	// Strangers is the file's names that the inventory lacks.
	Strangers []string
	// Unread names the other columns that hold something, and were not used.
	Unread []string
}

type reading struct {
	// at is an index of exportReader.times until the file has been read.
	at    time.Duration
	value float64
}

var switches = map[string]float64{"true": 1, "on": 1, "false": 0, "off": 0}

type exportReader struct {
	Export
	layout
	sensors   sensorIndex
	strangers map[string]bool
	numbers   *sheet.Numbers
	times     times
	// filled says which columns hold anything.
	filled []bool
}

// ReadExport reads CSV that is long, with a row for each reading, or wide, with a column for each sensor.
func ReadExport(file io.Reader, v *inventory.Inventory) (*Export, error) {
	r := &exportReader{sensors: indexOf(v), strangers: map[string]bool{}}
	r.readings = make([][]reading, v.Len())
	in := sheet.Text(file)
	skipped, err := r.findHeader(in)
	if err != nil {
		return nil, err
	}
	r.numbers = new(sheet.Numbers)
	for rows := r.rows(r.chooseNames(in, r.sensors)); ; {
		cells, err := rows.Read()
		if errors.Is(err, io.EOF) {
			return &r.Export, r.finish()
		} else if bad, ok := errors.AsType[*csv.ParseError](err); ok {
			return nil, fmt.Errorf("line %d: %w", skipped+bad.StartLine, bad.Err)
		} else if err != nil {
			return nil, err
		}
		line, _ := rows.FieldPos(0)
		if err := r.takeRow(skipped+line, cells); err != nil {
			return nil, fmt.Errorf("line %d: %w", skipped+line, err)
		}
	}
}

func (r *exportReader) findHeader(in *bufio.Reader) (lines int, _ error) {
	for lines = 1; lines <= maxTitleLines; lines++ {
		line, _ := in.ReadString('\n')
		for _, separator := range ",;\t" {
			if l, ok := layoutOf(line, separator, r.sensors); ok {
				r.layout, r.filled = l, make([]bool, len(l.headings))
				return lines, nil
			}
		}
	}
	return 0, errors.New("no header row: the file must be CSV with a column named time, and either columns named tag and value, or one named for each sensor's id")
}

func (r *exportReader) takeRow(line int, cells []string) error {
	cell := func(column int) string {
		if column < 0 || column >= len(cells) {
			return ""
		}
		return sheet.Tidy(cells[column])
	}
	if len(r.times.texts) == 0 {
		if err := r.chooseTimes(cell); err != nil {
			return err
		}
	}
	when := joined(r.layout.times, cell)
	switch {
	case strings.TrimSpace(strings.Join(cells, "")) == "":
		return nil
	case when == "" && len(r.times.texts) == 0:
		return nil // Units or descriptions, under the header.
	case len(cells) > len(r.headings) && sheet.Tidy(strings.Join(cells[len(r.headings):], "")) != "":
		return fmt.Errorf("the header has %d columns but this row has %d; quote a number that has a comma", len(r.headings), len(cells))
	case r.Readings > maxReadings:
		return fmt.Errorf("the file has more than %d readings; export a shorter time", maxReadings)
	}
	at := r.times.add(line, when)
	for column := range r.filled {
		r.filled[column] = r.filled[column] || cell(column) != ""
	}
	for _, q := range r.qualities {
		q.take(cell(q.column))
	}
	for _, column := range r.values {
		if r.names != nil {
			r.take(line, at, cell(r.names[0]), cell(column))
		} else if value := cell(column); value != "" { // An empty cell is a time at which only other sensors were read.
			r.take(line, at, sheet.Tidy(r.headings[column]), value)
		}
	}
	return nil
}

func (r *exportReader) take(line, at int, name, cell string) {
	sensor, known := r.sensors.find(name)
	if !known {
		if !r.strangers[name] {
			name = strings.Clone(name)
			r.strangers[name], r.Strangers = true, append(r.Strangers, name)
		}
		return
	}
	good := !slices.ContainsFunc(r.qualities, func(q *quality) bool { return !q.isGood() })
	value, err := r.numbers.Read(line, name, cell)
	if err != nil {
		var isSwitch bool
		value, isSwitch = switches[strings.ToLower(cell)]
		good = good && isSwitch
	}
	if r.Readings++; !good {
		if r.Bad, value = r.Bad+1, math.NaN(); r.Bad == 1 {
			r.FirstBad = r.describe(line, cell)
		}
	}
	for _, q := range r.qualities {
		if good && q.cell == "0" {
			if q.zeros = append(q.zeros, place{int32(sensor), int32(len(r.readings[sensor]))}); len(q.zeros) == 1 {
				q.firstZero = r.describe(line, cell)
			}
		}
	}
	r.readings[sensor] = append(r.readings[sensor], reading{time.Duration(at), value})
}

func (r *exportReader) describe(line int, cell string) string {
	for _, q := range r.qualities {
		cell = strings.TrimSpace(cell + " " + q.cell)
	}
	return fmt.Sprintf("%.40q on line %d", cell, line)
}

func (r *exportReader) spoilZeros(q *quality) {
	for _, zero := range q.zeros {
		if value := &r.readings[zero.sensor][zero.index].value; !math.IsNaN(*value) {
			*value, r.Bad, r.FirstBad = math.NaN(), r.Bad+1, cmp.Or(r.FirstBad, q.firstZero)
		}
	}
}

func (r *exportReader) finish() error {
	for _, q := range r.qualities {
		if q.classic {
			r.spoilZeros(q)
		}
	}
	switch {
	case r.Readings == 0 && len(r.Strangers) == 0:
		return errors.New("the file has a header and no readings")
	case r.Readings == 0:
		return fmt.Errorf("no reading is of a sensor in the inventory; the file's first names are %.40q", r.Strangers[:min(3, len(r.Strangers))])
	case r.Bad == r.Readings:
		return fmt.Errorf("no reading is a number of quality Good, OK, 192 or 0; the first is %s", r.FirstBad)
	}
	offsets, err := r.times.offsets()
	if err := cmp.Or(err, r.numbers.Settle()); err != nil {
		return err
	}
	for _, readings := range r.readings {
		for i := range readings {
			readings[i].at = offsets[readings[i].at]
		}
		if repeatsAnHour(readings) {
			r.Repeating++
		}
		slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.at, b.at) })
		for i := 1; i < len(readings); i++ {
			if readings[i].at == readings[i-1].at && cmp.Compare(readings[i].value, readings[i-1].value) != 0 {
				r.Overlaid++
			}
		}
	}
	r.findSpan(offsets)
	r.Unread = r.unread(r.filled)
	return nil
}

// repeatsAnHour takes one sensor's readings in the file's order, which may be from the newest.
func repeatsAnHour(readings []reading) bool {
	var forward, back []time.Duration
	for i := 1; i < len(readings); i++ {
		if step := readings[i].at - readings[i-1].at; step > 0 {
			forward = append(forward, step)
		} else if step < 0 {
			back = append(back, -step)
		}
	}
	if len(back) > len(forward) {
		forward, back = back, forward
	}
	// The step is an hour less the time between two readings. A file that is in no order steps back all the time.
	return 4*len(back) <= len(forward) && slices.ContainsFunc(back, func(step time.Duration) bool { return 20*time.Minute <= step && step <= time.Hour })
}

// findSpan begins the export where its readings do. A historian adds each sensor's last value from before the time that was
// asked for, however old. So a long gap is left out if no sensor has two readings before it.
func (r *exportReader) findSpan(offsets []time.Duration) {
	sorted, gaps := slices.Compact(slices.Sorted(slices.Values(offsets))), []time.Duration{}
	for i := 1; i < len(sorted); i++ {
		gaps = append(gaps, sorted[i]-sorted[i-1])
	}
	if len(gaps) == 0 {
		return
	}
	end := sorted[len(gaps)]
	secondReading, quickest := end, end
	for _, readings := range r.readings {
		if i := slices.IndexFunc(readings, func(x reading) bool { return x.at > readings[0].at }); i > 0 {
			secondReading, quickest = min(secondReading, readings[i].at), min(quickest, usualGap(readings, end))
		}
	}
	long := 10 * max(median(slices.Clone(gaps)), quickest) // The rows of one scan can be far closer together than the scans are.
	for i, gap := range gaps {
		switch {
		case gap <= long:
		case sorted[i+1] <= secondReading:
			r.Lead = sorted[i+1]
		case gap >= min(time.Hour, (end-r.Lead)/10): // Times with no zone skip an hour when summer time begins.
			r.Silence = max(r.Silence, gap)
		}
	}
	r.Length = end - r.Lead
}

// samples holds each reading until the next, as a historian that keeps only changes means it.
func samples(readings []reading, from, length, period time.Duration) []float64 {
	values := make([]float64, length/period+1)
	for k := range values {
		for len(readings) > 1 && readings[1].at <= from+time.Duration(k)*period {
			readings = readings[1:]
		}
		values[k] = readings[0].value
	}
	return values
}
