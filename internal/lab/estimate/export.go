package estimate

import (
	"bufio"
	"cmp"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"math"
	"regexp"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/inventory"
)

const (
	maxTitleLines = 50
	maxReadings   = 20_000_000
)

// Export is a historian's readings of an inventory's sensors.
type Export struct {
	// readings has each sensor's, in the order of their times, which count from the first in the file.
	readings [][]reading
	Length   time.Duration
	// Readings counts them all, and Bad those that are not a good number.
	Readings, Bad int
	// FirstBad says where an early one of those is, and what it holds.
	FirstBad string
	// Overlaid counts the readings that another of the same sensor and time, with another value, replaces.
	Overlaid int
	// Silence is the longest time with no row, if it is an hour or more and far longer than usual.
	Silence time.Duration
	// Strangers is the file's names that the inventory lacks.
	Strangers []string
}

type reading struct {
	// at is an index of exportReader.times until the file has been read.
	at    time.Duration
	value float64
}

// The headings are matched without their case, spaces and signs.
var (
	notLetters  = regexp.MustCompile(`\(.*\)|[^a-z]`)
	timeHeading = regexp.MustCompile(`^((date|event|local|utc|sample)?time(stamp)?(utc|local|ms|s)?|date|ts)$`)
	nameHeading = regexp.MustCompile(`^((tag|sensor|point|item)(name|id|path)?|id|name)$`)
	// goodQuality has OPC Classic's 192 and OPC UA's 0, which in OPC Classic is bad.
	goodQuality = regexp.MustCompile(`(?i)^(good.*|ok|valid|192|0)$`)
	switches    = map[string]float64{"true": 1, "on": 1, "false": 0, "off": 0}
)

// layout is where a file keeps what. A wide one has a column for each sensor, and then name is -1.
type layout struct {
	separator            rune
	headings             []string
	times                []int
	name, value, quality int
}

func (l *layout) rows(r io.Reader) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord, rows.TrimLeadingSpace = l.separator, -1, true, l.separator != '\t'
	return rows
}

// layoutOf reports false unless the line is a header: a time, and either a name and a value, or some sensor's id.
func layoutOf(line string, separator rune, sensors sensorIndex) (layout, bool) {
	l, wide := layout{separator: separator, name: -1, value: -1, quality: -1}, false
	l.headings, _ = l.rows(strings.NewReader(line)).Read() // A title need not be valid CSV.
	for i, heading := range l.headings {
		_, isSensor := sensors.find(inventory.Tidy(heading))
		switch plain := notLetters.ReplaceAllString(strings.ToLower(heading), ""); {
		case isSensor:
			wide = true
		case timeHeading.MatchString(plain) || i == 0 && plain == "":
			l.times = append(l.times, i)
		case nameHeading.MatchString(plain) && l.name < 0:
			l.name = i
		case plain == "value":
			l.value = i
		case plain == "quality" || plain == "status":
			l.quality = i
		}
	}
	if wide {
		l.name = -1
	}
	return l, len(l.times) > 0 && (wide || l.name >= 0 && l.value >= 0)
}

// sensorIndex finds a sensor by its id in any letter case, since most historians ignore that. An exact id comes first.
type sensorIndex map[string]int

func indexOf(v *inventory.Inventory) sensorIndex {
	index := sensorIndex{}
	for i := range v.Sensors {
		index[strings.ToLower(v.Sensors[i].ID)] = i
	}
	for i := range v.Sensors {
		index[v.Sensors[i].ID] = i
	}
	return index
}

func (index sensorIndex) find(name string) (sensor int, known bool) {
	if sensor, known = index[name]; !known {
		sensor, known = index[strings.ToLower(name)]
	}
	return sensor, known
}

type exportReader struct {
	Export
	layout
	sensors   sensorIndex
	strangers map[string]bool
	numbers   *inventory.Numbers
	times     times
	// classic says that some quality is 192. Those of quality 0 are then bad, which is known only at the end.
	classic   bool
	zeros     []place
	firstZero string
}

// place is that of a reading in Export.readings.
type place struct{ sensor, index int32 }

// ReadExport reads CSV that is long, with a row for each reading, or wide, with a column for each sensor.
func ReadExport(file io.Reader, v *inventory.Inventory) (*Export, error) {
	r := &exportReader{sensors: indexOf(v), strangers: map[string]bool{}}
	r.readings = make([][]reading, len(v.Sensors))
	in := inventory.Text(file)
	skipped, err := r.findHeader(in)
	if err != nil {
		return nil, err
	}
	r.numbers = inventory.NewNumbers(r.separator)
	for rows := r.rows(in); ; {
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
				r.layout = l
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
		return inventory.Tidy(cells[column])
	}
	var when string
	for _, column := range r.layout.times {
		when = strings.TrimSpace(when + " " + cell(column)) // A date and a time may each have a column.
	}
	switch {
	case strings.TrimSpace(strings.Join(cells, "")) == "":
		return nil
	case when == "" && len(r.times.texts) == 0:
		return nil // Units or descriptions, under the header.
	case len(cells) > len(r.headings) && cell(len(r.headings)) != "":
		return fmt.Errorf("the header has %d columns but this row has %d; quote a number that has a comma", len(r.headings), len(cells))
	case r.Readings > maxReadings:
		return fmt.Errorf("the file has more than %d readings; export a shorter time", maxReadings)
	}
	at := r.times.add(line, when)
	if r.name >= 0 {
		r.take(line, at, cell(r.name), cell(r.value), cell(r.quality))
		return nil
	}
	for column, heading := range r.headings {
		// An empty cell is a time at which only other sensors were read.
		if value := cell(column); value != "" && !slices.Contains(r.layout.times, column) {
			r.take(line, at, inventory.Tidy(heading), value, "")
		}
	}
	return nil
}

func (r *exportReader) take(line, at int, name, cell, quality string) {
	r.classic = r.classic || quality == "192"
	sensor, known := r.sensors.find(name)
	if !known {
		if !r.strangers[name] {
			name = strings.Clone(name)
			r.strangers[name], r.Strangers = true, append(r.Strangers, name)
		}
		return
	}
	good := quality == "" || goodQuality.MatchString(quality)
	value, err := r.numbers.Read(line, name, cell)
	if err != nil {
		var isSwitch bool
		value, isSwitch = switches[strings.ToLower(cell)]
		good = good && isSwitch
	}
	if r.Readings++; !good {
		if r.Bad, value = r.Bad+1, math.NaN(); r.Bad == 1 {
			r.FirstBad = describe(line, cell, quality)
		}
	} else if quality == "0" {
		if r.zeros = append(r.zeros, place{int32(sensor), int32(len(r.readings[sensor]))}); len(r.zeros) == 1 {
			r.firstZero = describe(line, cell, quality)
		}
	}
	r.readings[sensor] = append(r.readings[sensor], reading{time.Duration(at), value})
}

func describe(line int, cell, quality string) string {
	return fmt.Sprintf("%.40q on line %d", strings.TrimSpace(cell+" "+quality), line)
}

func (r *exportReader) finish() error {
	if r.classic {
		for _, zero := range r.zeros {
			r.readings[zero.sensor][zero.index].value = math.NaN()
		}
		r.Bad, r.FirstBad = r.Bad+len(r.zeros), cmp.Or(r.FirstBad, r.firstZero)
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
	r.Length, r.Silence = slices.Max(offsets), silence(offsets)
	for _, readings := range r.readings {
		for i := range readings {
			readings[i].at = offsets[readings[i].at]
		}
		slices.SortStableFunc(readings, func(a, b reading) int { return cmp.Compare(a.at, b.at) })
		for i := 1; i < len(readings); i++ {
			if readings[i].at == readings[i-1].at && cmp.Compare(readings[i].value, readings[i-1].value) != 0 {
				r.Overlaid++
			}
		}
	}
	return nil
}

// silence finds the hour that times with no zone skip when summer time begins.
func silence(offsets []time.Duration) time.Duration {
	sorted, gaps := slices.Compact(slices.Sorted(slices.Values(offsets))), []time.Duration{0}
	for i := 1; i < len(sorted); i++ {
		gaps = append(gaps, sorted[i]-sorted[i-1])
	}
	if longest := slices.Max(gaps); longest >= time.Hour && longest > 10*median(gaps) {
		return longest
	}
	return 0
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
