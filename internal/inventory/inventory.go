package inventory

import (
	"fmt"
	"slices"
	"strings"
	"sync"
)

// Inventory is an immutable, valid list of sensors. Everything else names a sensor by its index in Sensors.
type Inventory struct {
	// Sensors is sorted by station, then period, then kind, then quantity, then ID.
	Sensors  []Sensor
	Stations []Station

	ids, stations, quantities *Column
	// labels is sorted by name.
	labels []*Column
	// blank stands in for a label that only other slices of the site have.
	blank func() *Column

	// marked lists the sensors that are out of service. It looks for them when it is first called.
	marked       func() []int32
	unmarked     *summary
	exportedFrom Stamp
	rosters      Rosters
}

// Find returns the index of the sensor with this ID.
func (v *Inventory) Find(id string) (int32, bool) {
	code, ok := v.ids.Lookup(id)
	if !ok {
		return 0, false
	}
	return v.ids.Sensors(code)[0], true
}

// Sensor returns nil if none has this id. Callers must not change it.
func (v *Inventory) Sensor(id string) *Sensor {
	i, found := v.Find(id)
	if !found {
		return nil
	}
	return &v.Sensors[i]
}

// Station returns the index in Stations of the station with this name.
func (v *Inventory) Station(name string) (int32, bool) {
	i, ok := slices.BinarySearchFunc(v.Stations, name, func(s Station, name string) int {
		return strings.Compare(s.Name, name)
	})
	return int32(i), ok
}

// Quantities indexes the sensors by what they measure.
func (v *Inventory) Quantities() *Column { return v.quantities }

// Column returns a label's column, or that of id or station. It returns nil if there is none.
// The name may be spelled in any way that a header may.
func (v *Inventory) Column(name string) *Column {
	return columnNamed(name, v.ids, v.stations, v.labels)
}

func columnNamed[C interface{ Name() string }](name string, ids, stations C, labels []C) (none C) {
	for _, c := range labels {
		if c.Name() == name {
			return c
		}
	}
	switch plain := ColumnName(name); {
	case plain == FieldID:
		return ids
	case plain == FieldStation:
		return stations
	case plain != name:
		return columnNamed(plain, ids, stations, labels)
	}
	return none
}

// Label returns a sensor's value for a label, or "" if it lacks that label.
func (v *Inventory) Label(sensor int32, name string) string {
	c := v.Column(name)
	if c == nil {
		return ""
	}
	return c.Of(sensor)
}

// Labels is sorted by name. Callers must not change it.
func (v *Inventory) Labels() []*Column { return v.labels }

// LabelNames lists the labels in alphabetical order.
func (v *Inventory) LabelNames() []string {
	names := make([]string, len(v.labels))
	for i, c := range v.labels {
		names[i] = c.name
	}
	return names
}

// WithOutOfService returns a copy in which one sensor is out of service or, if reason is empty, back in service.
func (v *Inventory) WithOutOfService(id, reason string) (*Inventory, error) {
	i, ok := v.Find(id)
	if !ok {
		return nil, fmt.Errorf("the inventory has no sensor %.80q", id)
	}
	if err := checkNote("the reason", reason); err != nil {
		return nil, err
	}
	next := v.clone()
	next.Sensors[i].OutOfService = reason
	return next, nil
}

// WithMarksOf carries old's out-of-service marks over to the sensors that have none.
// Otherwise applying an ordinary sensor list, or an older export, would put every broken sensor back in service.
func (v *Inventory) WithMarksOf(old *Site) *Inventory {
	next := v
	for s := range old.OutOfService() {
		if i, ok := v.Find(s.ID); ok && v.Sensors[i].OutOfService == "" {
			if next == v {
				next = v.clone()
			}
			next.Sensors[i].OutOfService = s.OutOfService
		}
	}
	return next
}

// MarkedFrom reports whether v was made from old, or both from a third, by changing nothing but labels and
// out-of-service marks. Each sensor then has the same index in both.
func (v *Inventory) MarkedFrom(old *Inventory) bool { return v.ids == old.ids }

// clone returns an inventory that shares this one's columns, so none of those may be changed in place.
func (v *Inventory) clone() *Inventory {
	next := *v
	next.Sensors = copySensors(len(v.Sensors), func(i int) *Sensor { return &v.Sensors[i] })
	next.marked = findMarks(next.Sensors)
	return &next
}

func findMarks(sensors []Sensor) func() []int32 {
	return sync.OnceValue(func() (marked []int32) {
		for i := range sensors {
			if sensors[i].OutOfService != "" {
				marked = append(marked, int32(i))
			}
		}
		return marked
	})
}

// StreamBytes is what a plain stream of every sample, at 4 bytes each, carries in a second.
func (v *Inventory) StreamBytes() (perSecond float64) {
	for i := range v.Sensors {
		perSecond += 4 / v.Sensors[i].Period.Seconds()
	}
	return perSecond
}
