package httpapi

import "time"

// transit finds how much longer than its quickest a request took to be read, from the client's own clock.
// That time, lost to a retransmission, a stall or a backlog, has come out of the deadline.
type transit struct {
	// sentUs and arrived belong to the last request, with its delay taken off.
	sentUs  int64
	arrived time.Time
}

// undelayed returns when a request would have arrived with no such delay. A client that gives no clock sends zero.
func (t *transit) undelayed(sentUs int64, now time.Time) time.Time {
	gap := time.Duration(sentUs-t.sentUs) * time.Microsecond
	// The thousandth keeps a client's slow clock from passing for a growing delay.
	expected := t.arrived.Add(gap + gap/1000)
	if t.sentUs == 0 || gap < 0 || expected.After(now) {
		expected = now
	}
	t.sentUs, t.arrived = sentUs, expected
	return expected
}
