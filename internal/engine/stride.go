package engine

import (
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// strideFor is how many samples apart vouches may be for this sensor to serve q, or more than strides if it needs none.
// Only a count can do without some, while the declared rate keeps the sensor on its side of the threshold.
func (s *setting) strideFor(q *query.Question, p *part, sensor int32, have interval.Interval, basis evidence.Basis) int {
	switch vouched, needy := s.vouchedFor(sensor, have, basis); {
	case !needy:
		return strides + 1
	case q.Aggregate != query.Count:
		return 1
	default:
		return p.strideAt(marginOf(q, vouched))
	}
}

// vouchedFor returns the interval that vouches keep a sensor in, or false if it does not depend on them.
func (e *Engine) vouchedFor(sensor int32, have interval.Interval, basis evidence.Basis) (interval.Interval, bool) {
	if basis != evidence.Missing {
		return have, basis == evidence.Vouched
	}
	state := &e.store.Sensors[sensor]
	return state.Latest, state.Promise.Live()
}

// marginOf is how far v is from a count's threshold.
func marginOf(q *query.Question, v interval.Interval) float64 {
	if below := q.Test.Limit - v.Hi; below > 0 {
		return below
	}
	return v.Lo - q.Test.Limit
}

func (p *part) strideAt(margin float64) int {
	if margin >= p.fullMargin {
		return p.fullStride
	}
	return max(1, min(p.fullStride, int(max(0, margin/p.step-1e-6))))
}
