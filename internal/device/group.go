package device

import (
	"context"
	"errors"
	"time"

	"halden.example/bracket/internal/source"
	"halden.example/bracket/internal/wire"
)

// ErrNoSource is the cause of every reading of a sensor whose source is empty.
var ErrNoSource = errors.New("the inventory gives no source")

// Options are what a station knows of its devices beyond the inventory.
type Options struct {
	// OPCUADir holds the station's OPC UA certificate and passwords.
	OPCUADir string
	// Wait is how long a read may take. Zero means three quarters of the sensor's period, and at most 2 s.
	Wait time.Duration
}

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
			byKey[k] = &Device{Period: spec.Period, wait: o.Wait, turn: make(chan struct{}, 1)}
			devices = append(devices, byKey[k])
		}
		byKey[k].Sensors = append(byKey[k].Sensors, i)
	}
	for k, d := range byKey {
		if d.wait == 0 {
			d.wait = min(d.Period*3/4, 2*time.Second)
		}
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
		return nil, ErrNoSource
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
