package baseline

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
	"halden.example/bracket/internal/wire"
)

// firstShare of its range is each sensor's first width.
const firstShare = 0.01

// adaptive is adaptive precision setting (Olston, Loo and Widom, 2001) with alpha = 1 and theta = 1:
// a push doubles the sensor's width and a probe halves it.
type adaptive struct {
	census
	shares []float64
}

func newAdaptive(store *evidence.Store) *adaptive {
	a := &adaptive{census: census{store: store}, shares: make([]float64, len(store.Sensors))}
	for i := range a.shares {
		a.shares[i] = 2 * firstShare
	}
	return a
}

func (a *adaptive) Terms(_ clock.Time, sensor int32, pushed bool) wire.Terms {
	if pushed {
		a.shares[sensor] = min(2*a.shares[sensor], 2)
	} else {
		a.shares[sensor] = max(a.shares[sensor]/2, 1e-6)
	}
	return wire.Terms{Rule: wire.Centred, Width: a.shares[sensor] * a.store.Sensors[sensor].Limits.Width()}
}
