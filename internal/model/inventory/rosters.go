package inventory

import (
	"maps"
	"slices"

	"halden.example/bracket/internal/model/wire"
)

// Rosters counts for each station, by name, the changes that have given it other sensors or another partition. A station that finds that it
// has missed one cannot know who read its sensors meanwhile, even if it has the same ones again. It is never changed in place.
type Rosters map[string]uint64

// Rosters is nil until a change has given some station other sensors. Files, the binary form and digests leave it out.
func (v *Inventory) Rosters() Rosters { return v.rosters }

// WithRosters returns a copy that has these.
func (v *Inventory) WithRosters(rosters Rosters) *Inventory {
	next := *v
	next.rosters = rosters
	return &next
}

// Following returns v as the inventory that comes after old, with old's rosters counted on.
func (v *Inventory) Following(old *Inventory) *Inventory {
	return v.WithRosters(SiteOf(v).rostersAfter(SiteOf(old)))
}

// rostersAfter counts old's on.
func (s *Site) rostersAfter(old *Site) Rosters {
	if old.Size() == 0 {
		return old.rosters
	}
	changed := Rosters{}
	for partition, v := range s.slices {
		stations := v.Stations
		if partition < len(old.slices) {
			if v.MarkedFrom(old.slices[partition]) {
				continue
			}
			stations = slices.Concat(stations, old.slices[partition].Stations)
		}
		for _, station := range stations {
			was, before := old.runOf(station.Name)
			if is, after := s.runOf(station.Name); is != was || !before.hasIDsOf(after) {
				changed[station.Name] = old.rosters[station.Name] + 1
			}
		}
	}
	if len(changed) == 0 {
		return old.rosters
	}
	rosters := Rosters{}
	maps.Copy(rosters, old.rosters)
	maps.Copy(rosters, changed)
	return rosters
}

// Outranking returns s, which follows old, with each roster that has changed ranked above all of old's.
// So a sensor's incarnation rises when it goes to another station, whether by one edit or by several.
func (s *Site) Outranking(old *Site) *Site {
	if s == old || maps.Equal(s.rosters, old.rosters) {
		return s
	}
	var highest uint64
	for _, roster := range old.rosters {
		highest = max(highest, wire.RosterRank(roster))
	}
	next := newSite(slices.Clone(s.slices), maps.Clone(s.rosters))
	for station, roster := range s.rosters {
		if roster != old.rosters[station] {
			next.rosters[station] = wire.RosterAbove(roster, highest)
		}
	}
	next.groups = s.groups
	next.giveRosters(old)
	return next
}

// giveRosters hands the site's to each slice that old does not share.
func (s *Site) giveRosters(old *Site) {
	for partition, v := range s.slices {
		if !old.Shares(s, uint64(partition)) {
			s.slices[partition] = v.WithRosters(s.rosters)
		}
	}
}

// runOf gives an empty one for a station that the site lacks.
func (s *Site) runOf(station string) (partition uint64, r run) {
	partition, listed := s.PartitionOf(station)
	if v := s.slices[partition]; listed {
		i, _ := v.Station(station)
		r = run{v.Stations[i], v}
	}
	return partition, r
}

func (r run) hasIDsOf(other run) bool {
	same := r.size() == other.size()
	for i := int32(0); same && int(i) < r.size(); i++ {
		same = r.in.ID(r.First+i) == other.in.ID(other.First+i)
	}
	return same
}
