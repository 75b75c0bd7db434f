package device

import "time"

const shortestRefusal, longestRefusal = 10 * time.Second, 10 * time.Minute

// refusal is a device's "too many at once". Some pass, as when a device is starting or busy,
// so each is believed for as long as it has lasted.
type refusal struct{ first, last time.Time }

func (r refusal) repeated() refusal {
	if time.Since(r.last) > 2*longestRefusal {
		r.first = time.Now()
	}
	r.last = time.Now()
	return r
}

func (r refusal) stands() bool {
	return time.Since(r.last) < min(max(r.last.Sub(r.first), shortestRefusal), longestRefusal)
}
