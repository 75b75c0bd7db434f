package sensor

import "halden.example/bracket/internal/model/wire"

// Remote does the choosing for a device that takes its own samples and compares them with bands. It knows only the samples that were reported.
type Remote struct{ sensor *Sensor }

// NewRemote returns one that has heard nothing.
func NewRemote(spec wire.Spec) Remote { return Remote{New(0, spec)} }

// Agree takes the terms of a command.
func (r Remote) Agree(terms *wire.Terms) {
	if terms.Rule != wire.Unchanged {
		r.sensor.terms = *terms
		r.sensor.terms.Shrink = 0 // Only a baseline uses that, and devices do not know it.
	}
}

// Leased reports whether the terms would have a broken band pushed, which they do only for a sensor that questions keep needing.
func (r Remote) Leased() bool {
	terms := &r.sensor.terms
	return terms.Rule != wire.NoPromise && (terms.Rule != wire.Priced || terms.PushFor > 0)
}

// Lacks is how many of the samples before k a profile could use, and have not been reported.
func (r Remote) Lacks(k int64) int64 {
	if h := &r.sensor.history; h.count > 0 {
		return min(max(0, k-h.latest-1), historyLen-1)
	}
	return historyLen - 1
}

// Report takes samples that end with k, which is no earlier than the last report's, and chooses the next promise.
// The result also has the known samples from an earlier one on.
func (r Remote) Report(k int64, values []float64, from int64, pushed bool) *wire.Report {
	h := &r.sensor.history
	for i, v := range values {
		if j := k - int64(len(values)-1-i); h.count == 0 || j > h.latest {
			h.add(j, v)
		} else {
			h.fill(j, v)
		}
	}
	r.sensor.bad = !r.sensor.limits.Contains(h.at(k))
	return r.sensor.report(from, pushed)
}

// Knows reports whether sample k, or a later one, has been reported.
func (r Remote) Knows(k int64) bool {
	return r.sensor.history.count > 0 && r.sensor.history.latest >= k
}
