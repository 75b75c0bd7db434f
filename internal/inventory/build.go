package inventory

import (
	"cmp"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
)

// New validates and sorts sensors. labels[name][i] belongs to sensors[i]; "" means that the sensor lacks the label.
func New(sensors []Sensor, labels map[string][]string) (*Inventory, error) {
	names := slices.Sorted(maps.Keys(labels))
	b, err := NewBuilder(names)
	if err != nil {
		return nil, err
	}
	columns := make([][]string, len(names))
	for j, name := range names {
		if columns[j] = labels[name]; len(columns[j]) != len(sensors) {
			return nil, fmt.Errorf("label %s has %d values for %d sensors", name, len(columns[j]), len(sensors))
		}
	}
	row := make([]string, len(names))
	for i := range sensors {
		for j := range row {
			row[j] = columns[j][i]
		}
		if err := b.Add(0, sensors[i], row); err != nil {
			return nil, fmt.Errorf("sensor %.200q: %w", sensors[i].ID, err)
		}
	}
	return b.Finish(Stamp{}), nil
}

const blockSize = 256

// Builder takes sensors one at a time and enforces the rules that span several of them.
type Builder struct {
	// lines has the line of the file that each sensor came from, or 0.
	lines []int32

	// blocks holds the sensors in the order given. One growing slice would spend longer on copying than on parsing.
	blocks                    []*[blockSize]Sensor
	ids, stations, quantities *Column
	labels                    []*Column
	stationSizes              []int
	// firstOfQuantity maps a quantity, in lower case, to the first sensor that measures it.
	firstOfQuantity map[string]int32
}

// NewBuilder takes the labels in the order in which Add is given them.
func NewBuilder(labelNames []string) (*Builder, error) {
	b := &Builder{firstOfQuantity: map[string]int32{}, ids: newColumn(FieldID), stations: newColumn(FieldStation), quantities: newColumn(FieldQuantity)}
	names := make([]string, len(labelNames))
	for j, written := range labelNames {
		names[j] = ColumnName(written)
		b.labels = append(b.labels, newColumn(names[j]))
	}
	return b, CheckLabelNames(names)
}

// Add takes one sensor. After an error the builder is of no further use.
func (b *Builder) Add(line int, s Sensor, labels []string) error {
	if err := s.check(); err != nil {
		return err
	}
	id, first := b.ids.add(s.ID)
	if !first {
		return fmt.Errorf("duplicate id %q: %s has it too", s.ID, b.Place(id))
	}
	s.ID, s.Source, s.OutOfService = b.ids.values[id], strings.Clone(s.Source), strings.Clone(s.OutOfService)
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
	if id%blockSize == 0 {
		b.blocks = append(b.blocks, new([blockSize]Sensor))
	}
	*b.sensor(id) = s
	b.lines = append(b.lines, int32(line))
	return nil
}

func (b *Builder) sensor(i int32) *Sensor { return &b.blocks[i/blockSize][i%blockSize] }

// Place says where a sensor came from, for a message.
func (b *Builder) Place(sensor int32) string {
	if b.lines[sensor] == 0 {
		return fmt.Sprintf("sensor %q", b.sensor(sensor).ID)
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
	s.Station = b.stations.values[code]
	return nil
}

func (b *Builder) joinQuantity(s *Sensor) error {
	code, _ := b.quantities.add(s.Quantity)
	s.Quantity = b.quantities.values[code]
	folded := strings.ToLower(s.Quantity)
	i, seen := b.firstOfQuantity[folded]
	if !seen {
		b.firstOfQuantity[folded] = int32(len(b.lines))
		return nil
	}
	model := b.sensor(i)
	if !s.measuresLike(model) {
		return s.unlike(model, b.Place(i))
	}
	s.Unit = model.Unit
	return nil
}

func (s *Sensor) measuresLike(model *Sensor) bool {
	return s.Quantity == model.Quantity && s.Unit == model.Unit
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
	v := &Inventory{ids: b.ids, stations: b.stations, quantities: b.quantities, labels: b.labels, unmarked: new(summary), exportedFrom: from}
	v.blank = blankColumn(len(b.lines))
	b.stations.index()
	order := make([]int32, 0, len(b.lines))
	for _, name := range slices.Sorted(slices.Values(b.stations.values)) {
		first := len(order)
		order = append(order, b.stations.Sensors(b.stations.codeOf[name])...)
		slices.SortFunc(order[first:], b.compareWithinStation)
		v.Stations = append(v.Stations, Station{Name: name, First: int32(first), End: int32(len(order))})
	}
	v.Sensors = copySensors(len(order), func(i int) *Sensor { return b.sensor(order[i]) })
	v.marked = findMarks(v.Sensors)
	for _, c := range append([]*Column{v.ids, v.stations, v.quantities}, v.labels...) {
		c.reorder(order)
	}
	slices.SortFunc(v.labels, func(a, b *Column) int { return strings.Compare(a.name, b.name) })
	return v
}

// copySensors pauses now and then. The runtime cannot interrupt a copy, so a garbage collection
// would stall a server, heartbeats included, until the end of a long one.
func copySensors(count int, from func(i int) *Sensor) []Sensor {
	sensors := make([]Sensor, count)
	for i := range sensors {
		sensors[i] = *from(i)
		if i%blockSize == 0 {
			runtime.Gosched()
		}
	}
	return sensors
}

func (b *Builder) compareWithinStation(i, j int32) int {
	x, y := b.sensor(i), b.sensor(j)
	return cmp.Or(cmp.Compare(x.Period, y.Period), cmp.Compare(x.Kind(), y.Kind()), strings.Compare(x.Quantity, y.Quantity), strings.Compare(x.ID, y.ID))
}

// IDs holds the ids of the sensors added so far.
func (b *Builder) IDs() *Column { return b.ids }

// Stations holds their stations.
func (b *Builder) Stations() *Column { return b.stations }

// Quantities holds what they measure.
func (b *Builder) Quantities() *Column { return b.quantities }

// Labels holds their labels, in the order of the names given.
func (b *Builder) Labels() []*Column { return b.labels }
