package inventory

import (
	"fmt"
	"slices"
	"strings"
)

// WithSlices returns the site that follows s when these are its slices. There may be more partitions, but never fewer.
// It takes on trust that no id or station is in two.
func (s *Site) WithSlices(all []*Inventory) (*Site, error) {
	if len(all) < len(s.slices) || len(all) > MaxPartitions+1 {
		return nil, errDamaged
	}
	next := newSite(slices.Clone(all), nil)
	if err := next.check(); err != nil {
		return nil, err
	}
	next.rosters, next.groups = next.rostersAfter(s), s.groups
	next.giveRosters(s)
	return next, nil
}

// Shares reports whether two sites have the very same slice for a partition.
func (s *Site) Shares(other *Site, partition uint64) bool {
	return partition < uint64(min(len(s.slices), len(other.slices))) && s.slices[partition] == other.slices[partition]
}

// check enforces across the slices what a Builder does within each.
func (s *Site) check() error {
	models := map[string]*Sensor{}
	for _, v := range s.slices {
		for code, quantity := range v.quantities.Values() {
			sensor, folded := new(v.At(v.quantities.Sensors(code)[0])), strings.ToLower(quantity)
			if model := models[folded]; model == nil {
				models[folded] = sensor
			} else if sensor.Quantity != model.Quantity || sensor.Unit != model.Unit {
				return fmt.Errorf("sensor %q: %w", sensor.ID, sensor.unlike(model, fmt.Sprintf("sensor %q", model.ID)))
			}
		}
	}
	return CheckLabelNames(s.LabelNames())
}

// WithOutOfService is as for an inventory.
func (s *Site) WithOutOfService(id, reason string) (_ *Site, err error) {
	all := slices.Clone(s.slices)
	partition, _, _ := s.Find(id)
	if all[partition], err = all[partition].WithOutOfService(id, reason); err != nil {
		return nil, err
	}
	return s.WithSlices(all)
}

// Replaced returns the site that has the sensors of whole. Each station stays in its partition, and a new one joins its neighbour.
func (s *Site) Replaced(whole *Inventory) (*Site, error) {
	if !s.IsSplit() {
		return s.WithSlices([]*Inventory{whole})
	}
	runs, homes := make([][]run, len(s.slices)), s.homes()
	for _, r := range runsOf(whole) {
		home := homes.of(r.Name)
		runs[home] = append(runs[home], r)
	}
	all, err := buildEach(len(runs), func(partition int) (*Inventory, error) {
		if old := s.slices[partition]; old.consistsOf(runs[partition]) {
			return old, nil
		}
		return gather(runs[partition])
	})
	if err != nil {
		return nil, err
	}
	return s.WithSlices(all)
}

// consistsOf reports whether gathering the runs, which are of one inventory and in its order, would give v again.
func (v *Inventory) consistsOf(runs []run) bool {
	if len(runs) > 0 && !slices.Equal(v.LabelNames(), runs[0].in.LabelNames()) {
		return false
	}
	next := int32(0)
	for from, i := range rowsOf(runs) {
		if int(next) == v.Len() || !v.SameRow(next, from, i) {
			return false
		}
		next++
	}
	return int(next) == v.Len()
}

// Patched is as for an inventory. A sensor that moves to another partition's station changes its partition.
func (s *Site) Patched(p *Patch) (*Site, error) {
	rows := make([][]int, len(s.slices))
	for row := range p.Sensors {
		partition, _, _ := s.Find(p.Sensors[row].ID) // Partition 0 refuses an id that nobody has.
		rows[partition] = append(rows[partition], row)
	}
	all, err := buildEach(len(rows), func(partition int) (*Inventory, error) {
		if len(rows[partition]) == 0 {
			return s.slices[partition], nil
		}
		return s.slices[partition].Patched(p.only(rows[partition]))
	})
	if err != nil {
		return nil, err
	}
	if !slices.Contains(p.Fields, FieldNamed(FieldStation)) {
		return s.WithSlices(all)
	}
	// A new station goes to the first partition that has any of its sensors.
	added := map[string]int{}
	return s.regrouped(all, func(station string, present int) int {
		if home, known := s.PartitionOf(station); known {
			return int(home)
		}
		if _, known := added[station]; !known {
			added[station] = present
		}
		return added[station]
	})
}

// only returns the patch of some of p's rows.
func (p *Patch) only(rows []int) *Patch {
	if len(rows) == len(p.Sensors) {
		return p
	}
	some := &Patch{Fields: p.Fields, Labels: map[string][]string{}}
	for _, row := range rows {
		some.Sensors = append(some.Sensors, p.Sensors[row])
		for name, values := range p.Labels {
			some.Labels[name] = append(some.Labels[name], values[row])
		}
	}
	return some
}

// regrouped returns the site that follows s when each station in these slices has gone to its home.
func (s *Site) regrouped(from []*Inventory, homeOf func(station string, present int) int) (*Site, error) {
	runs, touched, partitions := map[int][]run{}, map[int]bool{}, len(from)
	for partition, v := range from {
		for _, r := range runsOf(v) {
			home := homeOf(r.Name, partition)
			if runs[home] = append(runs[home], r); home != partition {
				touched[home], touched[partition], partitions = true, true, max(partitions, home+1)
			}
		}
	}
	all, err := buildEach(partitions, func(partition int) (*Inventory, error) {
		if partition < len(from) && !touched[partition] {
			return from[partition], nil
		}
		return gather(runs[partition])
	})
	if err != nil {
		return nil, err
	}
	return s.WithSlices(all)
}
