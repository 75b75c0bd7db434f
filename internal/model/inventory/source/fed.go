package source

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"halden.example/bracket/internal/model/wire"
)

const (
	defaultHeartbeatPeriods = 3
	longestHeartbeat        = 7 * 24 * time.Hour
	largestDeadband         = 1e15
)

// Fed is a source whose values are pushed to its station.
type Fed interface {
	Source
	Terms() Feeding
	// Address is equal for sources that are given the same values. It begins with the scheme.
	Address() string
	// Convert turns a value into the inventory's unit.
	Convert(raw float64) (float64, error)
}

// Feeding is what a fed source declares of its values. Both are taken to hold, like a max_rate.
type Feeding struct {
	// Deadband is how far the truth may be from a value, in the inventory's unit.
	Deadband float64
	// Heartbeat is how long a value stands from when it was measured. It is zero if the source leaves that to its period.
	Heartbeat time.Duration
	// OwnClock says that a device takes the samples, and not the station.
	OwnClock bool
	Facts    Facts
}

// Terms is for the sources that embed f.
func (f Feeding) Terms() Feeding { return f }

// fedParsers has the schemes of the fed sources. Each is given what lies between :// and the options.
var fedParsers = map[string]func(string, options) (Source, error){"feed": parseKey, "sensor": parseLinked, "mqtt": parseTopic, "sparkplug": parseMetric}

// FedOf is nil unless text is a valid source that is fed. It is quick for others.
func FedOf(text string) Fed {
	if scheme, _, _ := strings.Cut(text, "://"); text == "" || fedParsers[strings.ToLower(scheme)] == nil {
		return nil
	}
	parsed, err := Parse(text)
	if err != nil {
		return nil
	}
	return parsed.(Fed)
}

// FeedingOf has a Heartbeat if the sensor is fed. Otherwise it has at most a Deadband.
func FeedingOf(spec wire.Spec) Feeding {
	from := FedFor(spec)
	if from == nil {
		return Feeding{Deadband: staticDeadband(spec.Source)}
	}
	f := from.Terms()
	f.Heartbeat = cmp.Or(f.Heartbeat, defaultHeartbeatPeriods*spec.Period)
	return f
}

// LongestCatchUp is how long a feeder that never rests is given to send what a stall has held up.
const LongestCatchUp = time.Second

// IsFed is for a result of FeedingOf.
func (f Feeding) IsFed() bool { return f.Heartbeat > 0 }

// MaxStep is the most that the truth can move between two samples. A fed one may have been measured a heartbeat before it was taken.
func (f Feeding) MaxStep(spec wire.Spec) float64 {
	if !f.IsFed() || spec.Kind != wire.Periodic {
		return spec.MaxStep()
	}
	return spec.MaxStep() * (1 + float64(f.Heartbeat)/float64(spec.SampleGap()))
}

func (o options) feeding() (Feeding, error) {
	deadband, err := strconv.ParseFloat(cmp.Or(o["deadband"], "0"), 64)
	if err != nil || !(0 <= deadband && deadband <= largestDeadband) {
		return Feeding{}, fmt.Errorf("deadband %q is not a number from 0 to %g; give it in the sensor's unit, with a decimal point", o["deadband"], largestDeadband)
	}
	ms := 0
	if text, given := o["heartbeat_ms"]; given {
		ms, err = parseWhole("heartbeat_ms", text, 1, int(longestHeartbeat.Milliseconds()))
	}
	return Feeding{Deadband: deadband, Heartbeat: time.Duration(ms) * time.Millisecond}, err
}

// conversion has no scaling if values come in the inventory's unit.
type conversion struct{ scaling *Scaling }

// Convert implements Fed.
func (c conversion) Convert(raw float64) (float64, error) {
	if c.scaling == nil {
		return raw, nil
	}
	number, err := Decimal(raw)
	if err != nil {
		return 0, err
	}
	return c.scaling.Apply(number)
}

func (o options) conversion() (conversion, error) {
	if o["scale"] == "" && o["offset"] == "" {
		return conversion{}, nil
	}
	scaling, err := o.scaling()
	return conversion{&scaling}, err
}
