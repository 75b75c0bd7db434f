package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"halden.example/bracket/internal/model/wire"
)

// New validates and sorts sensors. labels[name][i] belongs to sensors[i]; "" means that the sensor lacks the label.
func New(sensors []Sensor, labels map[string][]string) (*Inventory, error) {
	names := slices.Sorted(maps.Keys(labels))
	columns := make([]func(int32) string, len(names))
	for j, name := range names {
		cells := labels[name]
		if len(cells) != len(sensors) {
			return nil, fmt.Errorf("label %s has %d values for %d sensors", name, len(cells), len(sensors))
		}
		columns[j] = func(i int32) string { return cells[i] }
	}
	return build(len(sensors), func(i int32) Sensor { return sensors[i] }, names, columns)
}

// build is New for sensors that are not in a list.
func build(count int, sensor func(int32) Sensor, labelNames []string, labels []func(int32) string) (*Inventory, error) {
	b, err := NewBuilder(labelNames)
	if err != nil {
		return nil, err
	}
	b.Expect(count)
	row := make([]string, len(labels))
	for i := range int32(count) {
		for j, label := range labels {
			row[j] = label(i)
		}
		if err := b.Add(0, sensor(i), row); err != nil {
			return nil, fmt.Errorf("sensor %.200q: %w", sensor(i).ID, err)
		}
	}
	return b.Finish(Stamp{}), nil
}

// Builder takes sensors one at a time and enforces the rules that span several of them.
type Builder struct {
	// lines has the line of the file that each sensor came from, or 0.
	lines []int32

	// All of these are in the order given.
	numbers                        []Numbers
	sources, reads, assumed, marks texts
	units                          []string
	ids, stations, quantities      *Column
	labels                         []*Column
	stationSizes                   []int
	// firstOfQuantity maps a quantity, in lower case, to the first sensor that measures it.
	firstOfQuantity map[string]int32
}

// NewBuilder takes the labels in the order in which Add is given them.
func NewBuilder(labelNames []string) (*Builder, error) {
	b := &Builder{firstOfQuantity: map[string]int32{}, ids: newColumn(FieldID), stations: newColumn(FieldStation), quantities: newColumn(FieldQuantity)}
	names := make([]string, len(labelNames))
	for j, written := range labelNames {
		names[j] = plainName(written)
		b.labels = append(b.labels, newColumn(names[j]))
	}
	return b, CheckLabelNames(names)
}

// Expect makes room for so many sensors, before any is added. That saves copying them as they come.
func (b *Builder) Expect(sensors int) {
	b.lines, b.numbers, b.ids.values.ends = make([]int32, 0, sensors), make([]Numbers, 0, sensors), make([]uint32, 0, sensors)
	b.ids.codeOf.resize(sensors)
	for _, c := range append([]*Column{b.ids, b.stations, b.quantities}, b.labels...) {
		c.codes = make([]int32, 0, sensors)
	}
}

// Add takes one sensor. After an error the builder is of no further use.
func (b *Builder) Add(line int, s Sensor, labels []string) error {
	if err := s.check(); err != nil {
		return err
	}
	if other, first := b.ids.add(s.ID); !first {
		return fmt.Errorf("duplicate id %q: %s has it too", s.ID, b.Place(other))
	}
	if err := cmp.Or(b.joinStation(&s), b.joinQuantity(&s)); err != nil {
		return err
	}
	for j, c := range b.labels {
		if _, first := c.add(labels[j]); first {
			if err := checkNote(c.name, labels[j]); err != nil {
				return err
			}
		}
	}
	b.sources.add(s.Source)
	b.reads.add(s.Read)
	b.assumed.add(s.Assume)
	b.marks.add(s.OutOfService)
	b.numbers, b.lines = append(b.numbers, s.numbers()), append(b.lines, int32(line))
	return nil
}

// Place says where a sensor came from, for a message.
func (b *Builder) Place(sensor int32) string {
	if b.lines[sensor] == 0 {
		return fmt.Sprintf("sensor %q", b.ids.Of(sensor))
	}
	return fmt.Sprintf("line %d", b.lines[sensor])
}

func (b *Builder) joinStation(s *Sensor) error {
	code, first := b.stations.add(s.Station)
	if first {
		b.stationSizes = append(b.stationSizes, 0)
	}
	if b.stationSizes[code]++; b.stationSizes[code] > MaxStationSensors {
		return fmt.Errorf("station %q has more than %d sensors; use the station column to spread them over several",
			s.Station, MaxStationSensors)
	}
	return nil
}

func (b *Builder) joinQuantity(s *Sensor) error {
	code, first := b.quantities.add(s.Quantity)
	if first {
		b.units = append(b.units, strings.Clone(s.Unit)) // or it would keep its whole line of the file alive
	} else if s.Unit == b.units[code] {
		return nil
	}
	folded := strings.ToLower(b.quantities.Value(code))
	i, seen := b.firstOfQuantity[folded]
	if !seen {
		b.firstOfQuantity[folded] = int32(len(b.lines))
		return nil
	}
	return s.unlike(&Sensor{Quantity: b.quantities.Of(i), Unit: b.units[b.quantities.Code(i)]}, b.Place(i))
}

// unlike says how a sensor differs from an earlier one of its quantity, which is at place.
func (s *Sensor) unlike(model *Sensor, place string) error {
	if s.Quantity != model.Quantity {
		return fmt.Errorf("quantity %q differs only in letter case from %q (%s); spell them alike", s.Quantity, model.Quantity, place)
	}
	return fmt.Errorf("mixed units: %s is in %q here but in %q (%s); a quantity has one unit", s.Quantity, s.Unit, model.Unit, place)
}

// Finish takes the stamp of the file that the sensors came from, if it had one.
func (b *Builder) Finish(from Stamp) *Inventory {
	count := len(b.lines)
	v := &Inventory{
		ids: b.ids, stations: b.stations, quantities: b.quantities, labels: b.labels, blank: blankColumn(count),
		numbers: make([]Numbers, count), unmarked: new(summary), forms: new(forms), exportedFrom: from,
	}
	order, counting := b.order(), make([]int32, count+1)
	for i, from := range order {
		v.numbers[i], counting[i+1] = b.numbers[from], int32(i+1)
	}
	reordered := func(t *texts) texts { return textsOf(count, func(i int32) string { return t.at(order[i]) }) }
	v.sources, v.reads, v.assumed, v.marks = reordered(&b.sources), reordered(&b.reads), reordered(&b.assumed), reordered(&b.marks)
	for _, c := range append([]*Column{v.ids, v.stations}, v.labels...) {
		c.reorder(order, counting)
	}
	for _, old := range v.quantities.reorder(order, counting) {
		v.units = append(v.units, b.units[old])
	}
	for code, name := range v.stations.Values() {
		v.Stations = append(v.Stations, Station{Name: name, First: v.stations.starts[code], End: v.stations.starts[code+1]})
	}
	slices.SortFunc(v.labels, func(a, b *Column) int { return strings.Compare(a.name, b.name) })
	return v
}

// order lists the sensors as an inventory has them.
func (b *Builder) order() []int32 {
	b.stations.index(nil)
	var stations []int32
	for code := range b.stations.Values() {
		stations = append(stations, code)
	}
	slices.SortFunc(stations, func(x, y int32) int { return strings.Compare(b.stations.Value(x), b.stations.Value(y)) })
	order := make([]int32, 0, len(b.lines))
	for _, code := range stations {
		first := len(order)
		order = append(order, b.stations.Sensors(code)...)
		slices.SortFunc(order[first:], b.compareWithinStation)
	}
	return order
}

func (b *Builder) compareWithinStation(i, j int32) int {
	kind := func(i int32) wire.Kind { return kindOf(b.reads.at(i), b.sources.at(i)) }
	if order := cmp.Or(cmp.Compare(b.numbers[i].Period, b.numbers[j].Period), cmp.Compare(kind(i), kind(j))); order != 0 {
		return order
	}
	if b.quantities.Code(i) != b.quantities.Code(j) {
		return strings.Compare(b.quantities.Of(i), b.quantities.Of(j))
	}
	return strings.Compare(b.ids.Value(i), b.ids.Value(j))
}

// IDs holds the ids of the sensors added so far.
func (b *Builder) IDs() *Column { return b.ids }

// Stations holds their stations.
func (b *Builder) Stations() *Column { return b.stations }

// Quantities holds what they measure.
func (b *Builder) Quantities() *Column { return b.quantities }

// Labels holds their labels, in the order of the names given.
func (b *Builder) Labels() []*Column { return b.labels }
