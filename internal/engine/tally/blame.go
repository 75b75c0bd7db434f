package tally

import (
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/query"
)

// Blocker is a sensor that was in the way of an answer.
type Blocker struct {
	Sensor, Station string
	// Lowest is the lower end of its term.
	Lowest      float64
	SilentMs    int64
	Unreachable bool
}

// Blame is the part of a refusal that says what was in the way.
type Blame struct {
	Unreachable bool
	Sensors     []string
	Stations    []api.BlockedStation
	places      map[string]int
	reachable   []reachable
}

// Matters reports whether a term that begins at lowest may widen a total.
func (t *Total) Matters(a Arithmetic, lowest float64) bool {
	return !a.Extreme || lowest < t.Ceiling(a)
}

// HasRoom reports whether another sensor would be named. After that, Add still lists stations until the blame is Full.
func (b *Blame) HasRoom() bool { return len(b.Sensors) < api.MaxBlockers }

// Full reports whether nothing more can be added.
func (b *Blame) Full() bool { return len(b.Stations) >= api.MaxBlockers }

// Lists reports whether a station is among the blame's.
func (b *Blame) Lists(station string) bool {
	_, listed := b.places[station]
	return listed
}

// AnsweredAlike reports whether two refusals of one round can have the same blame.
func AnsweredAlike(x, y []api.Group) bool {
	return slices.EqualFunc(x, y, func(x, y api.Group) bool { return x.Status == y.Status })
}

// Add takes one blocker, as far as there is room.
func (b *Blame) Add(x *Blocker) {
	b.Unreachable = b.Unreachable || x.Unreachable
	at, listed := b.places[x.Station]
	if !listed {
		if b.Full() {
			return
		}
		if b.places == nil {
			b.places = map[string]int{}
		}
		b.places[x.Station] = len(b.Stations)
		at, b.Stations = len(b.Stations), append(b.Stations, api.BlockedStation{Station: x.Station, Sensors: []string{}})
	}
	station := &b.Stations[at]
	if station.SilentMs = max(station.SilentMs, x.SilentMs); b.HasRoom() {
		b.Sensors, station.Sensors = append(b.Sensors, x.Sensor), append(station.Sensors, x.Sensor)
	}
}

// AddUnsampled takes the sensors that need not take a new sample within a time. If all would, it takes the slowest, which left no time to ask.
func (b *Blame) AddUnsampled(q *query.Question, within time.Duration) {
	for row := range q.SampledEvery(min(within, q.TimeToSample())) {
		if b.Add(&Blocker{Sensor: row.ID, Station: row.Station}); !b.HasRoom() {
			return
		}
	}
}

// AddSet reports whether some sensors held a set up, which add is to name. Otherwise time ran out before
// the rest were probed, and add is called again for those. others is nil, or the sum without rounding of the sensors that did not hold it up.
// unheard is the sensors for which its verdict is withheld, which may have no width.
func (b *Blame) AddSet(a Arithmetic, set int, t *Total, others *query.DecimalSum, unheard []Blocker, add func(unprobed bool)) (heldUp bool) {
	named := len(b.Sensors)
	if !b.Full() {
		add(false)
	}
	tallied := len(b.Sensors)
	for i := range unheard {
		if !slices.Contains(b.Sensors[named:tallied], unheard[i].Sensor) {
			b.Add(&unheard[i])
		}
	}
	if len(b.Sensors) == named && b.HasRoom() {
		add(true)
		return false
	}
	// While there is room, all that matter to an extreme have been named.
	b.Unreachable = b.Unreachable || t.Unreachable > 0 && (!a.Extreme || !b.HasRoom())
	left := t.heldUp()
	if b.HasRoom() && a.Extreme {
		left = len(b.Sensors) - named // The others cannot hold the extreme, and so change nothing by being counted in.
	}
	if len(b.Sensors) == tallied { // Otherwise the total has no part without the blockers.
		b.addReachable(set, t, others, left)
	}
	return true
}
