package estimate

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
)

// The headings are matched without their case, spaces and signs.
var (
	notLetters     = regexp.MustCompile(`\(.*\)|[^a-z]`)
	timeHeading    = regexp.MustCompile(`^((date|event|local|utc|sample)?time(stamp)?(utc|local|ms|s)?|date|ts|tstamp)$`)
	nameHeading    = regexp.MustCompile(`^((tag|sensor|point|item)(name|id|path)?|name|path)$`)
	qualityHeading = regexp.MustCompile(`^((tag|opc|opcua|data|value)?quality(code)?|statuscode)$`)
	flagHeading    = regexp.MustCompile(`^(is)?(good|valid)$`)
)

// layout is where a file keeps what. A wide one has a column for each sensor, and no names.
type layout struct {
	separator rune
	headings  []string
	times     []int
	// names is the columns that may hold the sensor's id, likeliest first, until chooseNames has picked one.
	names []int
	// values is one column or, in a wide file, one for each sensor.
	values    []int
	qualities []*quality
}

func (l *layout) rows(r io.Reader) *csv.Reader {
	rows := csv.NewReader(r)
	rows.Comma, rows.FieldsPerRecord, rows.ReuseRecord, rows.TrimLeadingSpace = l.separator, -1, true, l.separator != '\t'
	return rows
}

// layoutOf reports false unless the line is a header: a time, and either a name and a value, or some sensor's id.
func layoutOf(line string, separator rune, sensors sensorIndex) (layout, bool) {
	l := layout{separator: separator}
	l.headings, _ = l.rows(strings.NewReader(line)).Read() // A title need not be valid CSV.
	var ofSensors, ids, others []int
	var statuses []*quality
	indexed := false
	for i, heading := range l.headings {
		_, isSensor := sensors.find(sheet.Tidy(heading))
		switch plain := notLetters.ReplaceAllString(strings.ToLower(heading), ""); {
		case isSensor:
			ofSensors = append(ofSensors, i)
		case i == 0 && plain == "":
			indexed = true
		case timeHeading.MatchString(plain):
			l.times = append(l.times, i)
		case nameHeading.MatchString(plain):
			l.names = append(l.names, i)
		case plain == "id": // It may be the row's number.
			ids = append(ids, i)
		case plain == "value":
			l.values = []int{i}
		case qualityHeading.MatchString(plain), flagHeading.MatchString(plain):
			l.qualities = append(l.qualities, &quality{column: i, isFlag: flagHeading.MatchString(plain)})
		case plain == "status": // Beside a quality, it may be the state of an alarm.
			statuses = append(statuses, &quality{column: i})
		case !strings.HasSuffix(plain, "quality"):
			others = append(others, i)
		}
	}
	if indexed && l.times == nil { // A data frame's index has no heading, and is either the time or the row's number.
		l.times = []int{0}
	}
	if l.names = append(l.names, ids...); l.qualities == nil {
		l.qualities = statuses
	}
	if ofSensors != nil {
		l.names, l.values, l.qualities = nil, slices.Concat(ofSensors, others), nil
	}
	return l, l.times != nil && l.values != nil && (ofSensors != nil || l.names != nil)
}

// maxLookAhead is how much of a file is held in memory in order to choose its column of names.
const maxLookAhead = 256 << 20

// chooseNames keeps the column in which sensors' ids most often recur. A row's number can equal an id, but does so only once.
// It returns the rows, unread.
func (l *layout) chooseNames(body io.Reader, sensors sensorIndex) io.Reader {
	if len(l.names) < 2 {
		return body
	}
	var ahead bytes.Buffer
	seen, scores := map[[2]int]bool{}, make([]int, len(l.names))
	rows := l.rows(io.TeeReader(io.LimitReader(body, maxLookAhead), &ahead))
	for cells, err := rows.Read(); err == nil; cells, err = rows.Read() { // The second reading reports any mistake.
		for i, column := range l.names {
			if column >= len(cells) {
				continue
			}
			switch sensor, known := sensors.find(sheet.Tidy(cells[column])); {
			case !known:
			case seen[[2]int{i, sensor}]:
				scores[i]++
			default:
				seen[[2]int{i, sensor}], scores[i] = true, max(scores[i], 1)
			}
		}
	}
	l.names = []int{l.names[slices.Index(scores, slices.Max(scores))]}
	return io.MultiReader(&ahead, body)
}

// unread names every column that holds something, and has no part in the layout.
func (l *layout) unread(filled []bool) (headings []string) {
	read := make([]bool, len(l.headings))
	for _, column := range slices.Concat(l.times, l.names, l.values) {
		read[column] = true
	}
	for _, q := range l.qualities {
		read[q.column] = true
	}
	for i, heading := range l.headings {
		switch heading = sheet.Tidy(heading); {
		case read[i] || !filled[i]:
		case heading == "":
			headings = append(headings, fmt.Sprint("column ", i+1))
		default:
			headings = append(headings, fmt.Sprintf("%.40q", heading))
		}
	}
	return headings
}

// sensorIndex finds a sensor by its id in any letter case, since most historians ignore that. An exact id comes first.
type sensorIndex map[string]int

func indexOf(v *inventory.Inventory) sensorIndex {
	index := sensorIndex{}
	for i := range v.Len() {
		index[strings.ToLower(v.List()[i].ID)] = i
	}
	for i := range v.Len() {
		index[v.List()[i].ID] = i
	}
	return index
}

func (index sensorIndex) find(name string) (sensor int, known bool) {
	if sensor, known = index[name]; !known {
		sensor, known = index[strings.ToLower(name)]
	}
	return sensor, known
}
