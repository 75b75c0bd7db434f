package main

import (
	"fmt"
	"slices"
)

func percentiles(sorted []float64) string {
	n := len(sorted)
	if n == 0 {
		return "none"
	}
	return fmt.Sprintf("median %.1f ms, p99 %.1f ms, longest %.1f ms", sorted[n/2], sorted[n*99/100], sorted[n-1])
}

// A freeze is a time in which a witness saw a sender's machine stand still.
type freeze struct {
	FromNs  float64 `json:"from_ns"`
	UntilNs float64 `json:"until_ns"`
}

func (e *exchange) lateWithin(f freeze) bool {
	return e.Received-e.due() < min(f.UntilNs/1e6, e.Received)-max(f.FromNs/1e6, e.Sent)
}

func (a *audit) checkDeadlines() {
	var times []float64
	atSender := 0
	for _, e := range a.exchanges {
		switch over := e.Received - e.due(); {
		case e.reply == nil:
		case !e.served() && !a.needNotBeGood(e):
			a.convict(late, e, "no server replied")
		case over > 0 && slices.ContainsFunc(a.freezes[e.sender], e.lateWithin):
			atSender++
		case over > 0:
			a.convict(late, e, "%.1f ms late", over)
		default:
			times = append(times, e.Received-e.Sent)
		}
	}
	slices.Sort(times)
	a.note("replies in time: %s; late_at_sender: %d", percentiles(times), atSender)
}
