package baseline

import (
	"math"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Widths are shares of each sensor's range.
var adaptiveSettings = []setting{
	{"alpha", 1, 0, 100},
	{"theta", 1, 0.01, 100},
	{"first", 0.01, 1e-6, 2},
	{"least", 1e-6, 1e-9, 2},
	{"most", 2, 1e-6, 2},
}

// adaptive is adaptive precision setting (Olston, Loo and Widom, 2001): a push widens a sensor's band by 1 + alpha,
// and a probe narrows it by as much, so that it settles at theta probes for each push.
// The paper applies the weaker step with a probability. Here it is applied every time, scaled by that probability.
type adaptive struct {
	everySensor
	widen, narrow      float64
	first, least, most float64
	// shares is zero until a sensor's first contact.
	shares []float64
}

func newAdaptive(store *evidence.Store, v values) *adaptive {
	return &adaptive{
		everySensor: everySensor{store: store},
		widen:       math.Pow(1+v["alpha"], min(v["theta"], 1)),
		narrow:      math.Pow(1+v["alpha"], -min(1/v["theta"], 1)),
		first:       v["first"], least: v["least"], most: v["most"],
		shares: make([]float64, store.NumSensors()),
	}
}

func (a *adaptive) Terms(_ clock.Time, sensor int32, pushed bool) wire.Terms {
	share := &a.shares[sensor]
	switch {
	case *share == 0:
		*share = a.first
	case pushed:
		*share = min(*share*a.widen, a.most)
	default:
		*share = max(*share*a.narrow, a.least)
	}
	return wire.Terms{Rule: wire.Centred, Width: *share * a.store.Sensor(sensor).Limits.Width()}
}
