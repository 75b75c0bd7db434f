package inventory

import (
	"fmt"
	"sync"
	"sync/atomic"
)

// Inventory is an immutable, valid list of sensors. Everything else names a sensor by its index.
// They are sorted by station, then period, then kind, then quantity, then ID.
//
// Every server holds every sensor of its site. So they are kept by column, with no pointer for any one of them.
type Inventory struct {
	Stations []Station

	numbers []Numbers
	// A sensor's code in ids is its index, and that in stations is its station's.
	ids, stations, quantities *Column
	// units has one for each quantity, by its code.
	units                          []string
	sources, reads, assumed, marks texts
	// labels is sorted by name.
	labels []*Column
	// blank stands in for a label that only other slices of the site have.
	blank func() *Column

	unmarked     *summary
	forms        *forms
	exportedFrom Stamp
	rosters      Rosters
}

// forms is all of an inventory in other forms, each made when it is first needed.
type forms struct {
	listOnce sync.Once
	list     []Sensor
	binary   atomic.Pointer[[]byte]
}

// Find returns the index of the sensor with this ID.
func (v *Inventory) Find(id string) (int32, bool) { return v.ids.Lookup(id) }

// Sensor returns nil if none has this id.
func (v *Inventory) Sensor(id string) *Sensor {
	i, found := v.Find(id)
	if !found {
		return nil
	}
	return new(v.At(i))
}

// Station returns the index in Stations of the station with this name.
func (v *Inventory) Station(name string) (int32, bool) { return v.stations.Lookup(name) }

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
	switch plain := plainName(name); {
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
	return v.withMarks(map[int32]string{i: reason}), nil
}

// withMarks returns a copy that shares this one's columns, so none of those may be changed in place.
func (v *Inventory) withMarks(changed map[int32]string) *Inventory {
	next := *v
	if next.forms = new(forms); len(changed) > 0 {
		next.marks = textsOf(v.Len(), except(changed, v.marks.at))
	}
	return &next
}

// WithMarksOf carries old's out-of-service marks over to the sensors that have none.
// Otherwise applying an ordinary sensor list, or an older export, would put every broken sensor back in service.
func (v *Inventory) WithMarksOf(old *Site) *Inventory {
	carried := map[int32]string{}
	for id, reason := range old.OutOfService() {
		if i, ok := v.Find(id); ok && !v.IsOutOfService(i) {
			carried[i] = reason
		}
	}
	return v.withMarks(carried)
}

// MarkedFrom reports whether v was made from old, or both from a third, by changing nothing but labels and
// out-of-service marks. Each sensor then has the same index in both.
func (v *Inventory) MarkedFrom(old *Inventory) bool { return v.ids == old.ids }

// StreamBytes is what a plain stream of every sample, at 4 bytes each, carries in a second.
func (v *Inventory) StreamBytes() (perSecond float64) {
	for i := range v.numbers {
		perSecond += 4 / v.numbers[i].Period.Seconds()
	}
	return perSecond
}
