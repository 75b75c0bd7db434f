package inventory

import (
	"cmp"
	"iter"
	"slices"
	"strings"
	"sync/atomic"
)

// Site is all of a cluster's sensors, as one inventory for each partition: its slice. No station or id is in two slices.
// It is immutable, and an edit gives a site that shares every slice which the edit did not touch.
//
// A site begins as partition 0 alone. Its first split empties that.
type Site struct {
	slices  []*Inventory
	rosters Rosters
	groups  Groups

	ids, stations, quantities *SiteColumn
	// labels is sorted by name.
	labels []*SiteColumn
	// lastFound is the partition in which Find looks first, since a file mostly lists neighbours together.
	lastFound atomic.Uint64
}

// SiteOf returns the site whose only partition holds v.
func SiteOf(v *Inventory) *Site { return newSite([]*Inventory{v}, v.rosters) }

func newSite(all []*Inventory, rosters Rosters) *Site {
	s := &Site{slices: all, rosters: rosters}
	s.ids = s.newColumn(FieldID, func(v *Inventory) *Column { return v.ids })
	s.stations = s.newColumn(FieldStation, func(v *Inventory) *Column { return v.stations })
	s.quantities = s.newColumn(FieldQuantity, (*Inventory).Quantities)
	for _, name := range labelNamesOf(all) {
		s.labels = append(s.labels, s.newColumn(name, func(v *Inventory) *Column { return v.labelOrBlank(name) }))
	}
	return s
}

func labelNamesOf(all []*Inventory) (names []string) {
	for _, v := range all {
		names = append(names, v.LabelNames()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// Slices has one inventory for each partition. Any may be empty. Callers must not change the list.
func (s *Site) Slices() []*Inventory { return s.slices }

// IsSplit reports whether there is any partition but 0.
func (s *Site) IsSplit() bool { return len(s.slices) > 1 }

// Size counts the sensors.
func (s *Site) Size() (sensors int) {
	for _, v := range s.slices {
		sensors += v.Len()
	}
	return sensors
}

// Rosters covers every station that the site has or had. Each slice's own are right for its stations.
func (s *Site) Rosters() Rosters { return s.rosters }

// PartitionOf finds a station.
func (s *Site) PartitionOf(station string) (uint64, bool) {
	partition := slices.IndexFunc(s.slices, func(v *Inventory) bool {
		_, found := v.stations.Lookup(station)
		return found
	})
	return uint64(max(0, partition)), partition >= 0
}

// Find returns a sensor's partition, and its index in that slice.
func (s *Site) Find(id string) (partition uint64, sensor int32, found bool) {
	first := s.lastFound.Load()
	for tried := range uint64(len(s.slices)) {
		partition = (first + tried) % uint64(len(s.slices))
		if sensor, found = s.slices[partition].Find(id); found {
			if tried > 0 {
				s.lastFound.Store(partition)
			}
			return partition, sensor, true
		}
	}
	return 0, 0, false
}

// Row is one sensor, with its place in an inventory.
type Row struct {
	Sensor
	In    *Inventory
	Index int32
}

// Label is "" if the sensor lacks that label.
func (r Row) Label(name string) string { return r.In.Label(r.Index, name) }

// Row is in no inventory if no sensor has this id.
func (s *Site) Row(id string) Row {
	partition, sensor, found := s.Find(id)
	if !found {
		return Row{}
	}
	return Row{s.slices[partition].At(sensor), s.slices[partition], sensor}
}

// Sensor is as for an inventory.
func (s *Site) Sensor(id string) *Sensor {
	partition, _, _ := s.Find(id)
	return s.slices[partition].Sensor(id)
}

// OutOfService gives the id of each sensor that is, and the reason.
func (s *Site) OutOfService() iter.Seq2[string, string] {
	return func(yield func(id, reason string) bool) {
		for _, v := range s.slices {
			for id, reason := range v.marked() {
				if !yield(id, reason) {
					return
				}
			}
		}
	}
}

// ChangedSince gives the slices that s does not share with another site.
func (s *Site) ChangedSince(other *Site) iter.Seq2[uint64, *Inventory] {
	return func(yield func(uint64, *Inventory) bool) {
		for partition, v := range s.slices {
			if !s.Shares(other, uint64(partition)) && !yield(uint64(partition), v) {
				return
			}
		}
	}
}

// LabelNames lists the labels of all slices, in alphabetical order.
func (s *Site) LabelNames() []string { return labelNamesOf(s.slices) }

// Rows gives each sensor as its slice and its index there, in the order that one inventory of them all would have.
func (s *Site) Rows() iter.Seq2[*Inventory, int32] {
	runs := runsOf(s.slices...)
	slices.SortFunc(runs, func(a, b run) int { return strings.Compare(a.Name, b.Name) })
	return rowsOf(runs)
}

// run is the sensors that one station has in some inventory.
type run struct {
	Station
	in *Inventory
}

func (r run) size() int { return int(r.End - r.First) }

func runsOf(all ...*Inventory) (runs []run) {
	for _, v := range all {
		for _, station := range v.Stations {
			runs = append(runs, run{station, v})
		}
	}
	return runs
}

func rowsOf(runs []run) iter.Seq2[*Inventory, int32] {
	return func(yield func(*Inventory, int32) bool) {
		for _, r := range runs {
			for i := r.First; i < r.End; i++ {
				if !yield(r.in, i) {
					return
				}
			}
		}
	}
}

// gather makes an inventory of these sensors, with all the labels of the inventories that they come from.
func gather(runs []run) (*Inventory, error) {
	var sources []*Inventory
	count := 0
	for _, r := range runs {
		count += r.size()
		if !slices.Contains(sources, r.in) {
			sources = append(sources, r.in)
		}
	}
	names := labelNamesOf(sources)
	b, err := NewBuilder(names)
	b.Expect(count)
	labels := make([]string, len(names))
	for v, i := range rowsOf(runs) {
		for j, name := range names {
			labels[j] = v.labelOrBlank(name).Of(i)
		}
		if err = cmp.Or(err, b.Add(0, v.At(i), labels)); err != nil {
			return nil, err
		}
	}
	return b.Finish(Stamp{}), nil
}
