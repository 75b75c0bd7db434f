package breach

import (
	"cmp"
	"strings"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
)

//go:generate go tool msgp -file breach.go -o breach_gen.go -io=false -tests=false
//msgp:vartuple Key Breach Stretch Rate Place End Amendment Update

// Key names a sensor across inventories. One that is read from elsewhere is another sensor.
type Key struct {
	ID     string `json:"id"`
	Source string `json:"source"`
}

// KeyOf returns a row's key.
func KeyOf(row *inventory.Sensor) Key { return Key{row.ID, row.Source} }

// Compare orders keys.
func (k Key) Compare(other Key) int {
	if order := strings.Compare(k.ID, other.ID); order != 0 {
		return order
	}
	return strings.Compare(k.Source, other.Source)
}

// In finds the sensor in an inventory.
func (k Key) In(v *inventory.Inventory) (sensor int32, found bool) {
	sensor, found = v.Find(k.ID)
	return sensor, found && v.At(sensor).Source == k.Source
}

// Breach is what one sensor has broken. Either part may be nil, and neither is ever changed in place.
type Breach struct {
	Key
	Stretch *Stretch `json:"stretch,omitempty"`
	Rate    *Rate    `json:"rate,omitempty"`
}

// Empty reports whether the sensor has broken nothing.
func (b Breach) Empty() bool { return b.Stretch == nil && b.Rate == nil }

// Under leaves out what an edit of the row has mended. A stretch that new limits hold stays until a value ends it, since the edit may be undone.
func (b Breach) Under(row *inventory.Sensor) Breach {
	if b.Rate != nil && *b.Rate != RateOf(row) {
		b.Rate = nil
	}
	return b
}

// Stretch holds the readings of an excursion, which is a run of values outside the limits with none inside between them.
type Stretch struct {
	Low  float64 `json:"low"`
	High float64 `json:"high"`
	// At is a frame in that run. It means nothing in another cluster, so a backup leaves it out.
	At Place `json:"-"`
}

// Over stretches limits. A nil stretch leaves them as they are.
func (s *Stretch) Over(limits interval.Interval) interval.Interval {
	if s == nil {
		return limits
	}
	return limits.Stretch(s.Low).Stretch(s.High)
}

// Join holds the readings of both, and lasts until both have ended. Either may be nil.
func (s *Stretch) Join(other *Stretch) *Stretch {
	joined := s.joinByFrame(other)
	if s != nil && other != nil {
		joined.At.Inventory = max(s.At.Inventory, other.At.Inventory)
	}
	return joined
}

func (s *Stretch) joinByFrame(other *Stretch) *Stretch {
	if s == nil || other == nil {
		return cmp.Or(s, other)
	}
	joined := Stretch{min(s.Low, other.Low), max(s.High, other.High), s.At}
	if s.At.Before(other.At) {
		joined.At = other.At
	}
	return &joined
}

// Outlasts reports whether whatever ends s has ended the other too. Only then does storing s keep the other safe:
// the end of an earlier excursion may be on its way to the log.
func (s *Stretch) Outlasts(other *Stretch) bool {
	return s != nil && other != nil && !s.At.Before(other.At) && s.At.Inventory >= other.At.Inventory
}

// Rate is a declaration that the sensor has been seen to break.
type Rate struct {
	MaxRate float64       `json:"max_rate"`
	Period  time.Duration `json:"period_ns"`
}

// RateOf returns what a row declares.
func RateOf(row *inventory.Sensor) Rate { return Rate{row.MaxRate, row.Period} }

// Place is one of a station's frames. The zero value comes before all.
type Place struct {
	Station string
	// Inventory is the version under which the frame was read.
	Inventory                   uint64
	Incarnation, Process, Frame uint64
}

// Before orders two places of one sensor. It takes a new inventory to move that to another station.
func (p Place) Before(other Place) bool {
	if p.Station != other.Station {
		return p.Station == "" || other.Station != "" && p.Inventory < other.Inventory
	}
	return cmp.Or(cmp.Compare(p.Incarnation, other.Incarnation), cmp.Compare(p.Process, other.Process), cmp.Compare(p.Frame, other.Frame)) < 0
}

// Ends reports whether a stretch is over, given that the latest value as of p was inside the limits.
// A value that was judged by older limits proves nothing.
func (p Place) Ends(s *Stretch) bool {
	return s != nil && s.At.Before(p) && s.At.Inventory <= p.Inventory
}

// End says that as of a frame, a sensor's latest value was inside its limits.
type End struct {
	Key
	At Place
}

// Amendment is one entry of the log.
type Amendment struct {
	Ends     []End
	Breaches []Breach
}

// Update leads from one revision of the ledger to a later one. An empty breach among Changed stands for its removal.
type Update struct {
	From, To, Inventory uint64
	Changed             []Breach
}
