package baseline

import (
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
)

// poll asks for no promises, so every answer rests on probes.
type poll struct{ ignoresDemand }

func (poll) Terms(clock.Time, int32, bool) wire.Terms { return wire.Terms{Rule: wire.NoPromise} }

func (poll) Renewals(clock.Time) []int32 { return nil }

// stream has every sensor push every sample.
type stream struct{ everySensor }

func newStream(store *evidence.Store, _ values) Policy { return &stream{everySensor{store: store}} }

func (*stream) Terms(clock.Time, int32, bool) wire.Terms { return wire.Terms{Rule: wire.Stream} }

var deadbandSettings = []setting{{"share", 0.01, 0, 2}}

// deadband gives every sensor a band of the same share of its range, as utilities do.
type deadband struct {
	everySensor
	share float64
}

func newDeadband(store *evidence.Store, v values) Policy {
	return &deadband{everySensor{store: store}, v["share"]}
}

func (d *deadband) Terms(_ clock.Time, sensor int32, _ bool) wire.Terms {
	return wire.Terms{Rule: wire.Centred, Width: d.share * d.store.Sensor(sensor).Limits.Width()}
}

type ignoresDemand struct{}

func (ignoresDemand) Asked(clock.Time, *query.Question, *query.Set, float64, time.Duration) {
}

// everySensor is for policies that want a promise from every sensor, whatever is asked.
type everySensor struct {
	ignoresDemand
	store *evidence.Store
	next  clock.Time
}

func (c *everySensor) Renewals(now clock.Time) (unpromised []int32) {
	if now < c.next {
		return nil
	}
	c.next = now.Add(time.Second)
	for i := range c.store.NumSensors() {
		if !c.store.Sensor(int32(i)).Promise.Live() {
			unpromised = append(unpromised, int32(i))
		}
	}
	return unpromised
}
