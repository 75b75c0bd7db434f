package sensor

import (
	"math"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/shape"
)

// historyLen bounds how far back a probe can reach. It is a power of two.
const historyLen = shape.History

// history is the last readings. One that was bad, or was never taken, is NaN.
type history struct {
	limits interval.Interval
	latest int64
	count  int64
	// skipped has bit i set if sample latest-i was never taken.
	skipped uint64
	values  [historyLen]float64
}

// add records sample k, and reports whether it follows the last with none missed.
func (h *history) add(k int64, v float64) (unbroken bool) {
	missed := int64(0)
	if h.count > 0 {
		missed = min(k-h.latest-1, historyLen)
	}
	for j := k - missed; j < k; j++ {
		h.values[j&(historyLen-1)] = math.NaN()
	}
	h.values[k&(historyLen-1)], h.skipped = v, ((h.skipped+1)<<missed-1)<<1
	h.latest, h.count = k, min(h.count+missed+1, historyLen)
	return missed == 0
}

// fill records an earlier sample, if it was missing.
func (h *history) fill(k int64, v float64) {
	age := h.latest - k
	for ; h.count <= min(age, historyLen-1); h.count++ {
		h.values[(h.latest-h.count)&(historyLen-1)], h.skipped = math.NaN(), h.skipped|1<<h.count
	}
	if h.skipped>>age&1 == 1 {
		h.values[k&(historyLen-1)], h.skipped = v, h.skipped&^(1<<age)
	}
}

func (h *history) oldest() int64 { return h.latest - h.count + 1 }

// at is the value of sample k. It is NaN for a reading outside the limits too, so that no promise or rate rests on one.
func (h *history) at(k int64) float64 {
	if k < h.oldest() || k > h.latest || !h.limits.Contains(h.values[k&(historyLen-1)]) {
		return math.NaN()
	}
	return h.values[k&(historyLen-1)]
}

// good fills buffer with the latest run of good samples, oldest first.
func (h *history) good(buffer *[historyLen]float64) []float64 {
	first := historyLen
	for k := h.latest; k >= h.oldest() && h.limits.Contains(h.values[k&(historyLen-1)]); k-- {
		first--
		buffer[first] = h.values[k&(historyLen-1)]
	}
	return buffer[first:]
}

// since copies the readings from k on, as far as they are kept.
func (h *history) since(k int64) []float64 {
	k = max(k, h.oldest())
	values := make([]float64, 0, h.latest-k+1)
	for ; k <= h.latest; k++ {
		values = append(values, h.values[k&(historyLen-1)])
	}
	return values
}
