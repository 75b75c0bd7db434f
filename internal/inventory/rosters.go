package inventory

import (
	"maps"
	"slices"
)

// Rosters counts for each station, by name, the changes that have given it other sensors. A station that finds that it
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
	if v.MarkedFrom(old) || len(old.Sensors) == 0 {
		return v.WithRosters(old.rosters)
	}
	rosters := Rosters{}
	maps.Copy(rosters, old.rosters)
	for _, station := range slices.Concat(old.Stations, v.Stations) {
		if !slices.EqualFunc(old.sensorsOf(station.Name), v.sensorsOf(station.Name), func(a, b Sensor) bool { return a.ID == b.ID }) {
			rosters[station.Name] = old.rosters[station.Name] + 1
		}
	}
	return v.WithRosters(rosters)
}

func (v *Inventory) sensorsOf(station string) []Sensor {
	i, listed := v.Station(station)
	if !listed {
		return nil
	}
	return v.Sensors[v.Stations[i].First:v.Stations[i].End]
}
