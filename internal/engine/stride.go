package engine

import (
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/query"
)

// marginOf is how far v is from a count's threshold.
func marginOf(q *query.Question, v interval.Interval) float64 {
	if below := q.Test.Limit - v.Hi; below > 0 {
		return below
	}
	return v.Lo - q.Test.Limit
}

// strideAt is how many samples apart vouches may be, while the declared rate keeps every sensor on its side of a threshold.
func (p *part) strideAt(margin float64) int {
	if margin >= p.fullMargin {
		return p.fullStride
	}
	return max(1, min(p.fullStride, int(max(0, margin/p.step-1e-6))))
}
