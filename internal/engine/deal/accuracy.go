package deal

import (
	"math"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/interval"
)

// NoAccuracy says that none of a round's queries has one of that kind.
const NoAccuracy = math.MaxFloat32

// Require adds a query's accuracy.
func (o *Open) Require(a api.Accuracy) {
	if a.Percent {
		o.Percent = min(o.Percent, a.Value)
	} else {
		o.Within = min(o.Within, a.Value)
	}
}

// MetBy reports whether a result would meet every query's accuracy.
func (o *Open) MetBy(v interval.Interval) bool {
	share := api.Accuracy{Value: o.Percent, Percent: true}
	return v.Width() <= o.Within && (o.Percent == NoAccuracy || v.Width() <= share.Allows(v.Lo, v.Hi))
}
