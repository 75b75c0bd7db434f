package device

import (
	"cmp"
	"context"
	"errors"
	"time"

	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
)

var errNoSource = errors.New("the inventory gives no source")

// Options are what a station knows of its devices beyond the inventory.
type Options struct {
	// OPCUADir holds the station's OPC UA certificate and passwords, and what its servers' namespace indexes mean.
	OPCUADir string
	// Wait is how long a read may take. Zero means WaitFor the sensor's period.
	Wait time.Duration
}

// WaitFor returns how long a read may take, so that its outcome is known while its sample is still current.
func WaitFor(period time.Duration) time.Duration { return min(period*3/4, 2*time.Second) }

// Group puts each sensor in the Device of its Modbus unit or OPC UA server, and its period. It connects to nothing.
// A sensor without a valid source gets a Device that gives the cause.
func Group(specs []wire.Spec, o Options) []*Device {
	type key struct {
		where  any
		period time.Duration
	}
	var devices []*Device
	byKey := map[key]*Device{}
	sources := make([]source.Source, len(specs))
	for i, spec := range specs {
		k := key{period: spec.Period}
		sources[i], k.where = locate(spec.Source)
		if byKey[k] == nil {
			byKey[k] = &Device{Period: spec.Period, wait: cmp.Or(o.Wait, WaitFor(spec.Period)), turn: make(chan struct{}, 1)}
			devices = append(devices, byKey[k])
		}
		d := byKey[k]
		d.Sensors, d.limits = append(d.Sensors, i), append(d.limits, interval.Interval{Lo: spec.Min, Hi: spec.Max})
	}
	for k, d := range byKey {
		d.dial = func(ctx context.Context) (connection, error) {
			switch where := k.where.(type) {
			case source.Unit:
				return dialModbus(where, pick[source.Register](sources, d.Sensors), d.wait)
			case source.Endpoint:
				return dialOPCUA(ctx, where, pick[source.Node](sources, d.Sensors), o.OPCUADir)
			}
			return nil, k.where.(error)
		}
	}
	return devices
}

// locate returns a source and its source.Unit or source.Endpoint, or else an error in their place.
func locate(text string) (source.Source, any) {
	if text == "" {
		return nil, errNoSource
	}
	parsed, err := source.Parse(text)
	if err != nil {
		return nil, err
	}
	if r, ok := parsed.(source.Register); ok {
		return r, r.Unit
	}
	return parsed, parsed.(source.Node).Endpoint
}

func pick[T source.Source](sources []source.Source, indexes []int) []T {
	picked := make([]T, len(indexes))
	for i, index := range indexes {
		picked[i] = sources[index].(T)
	}
	return picked
}
