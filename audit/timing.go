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

func (a *audit) checkDeadlines() {
	var times []float64
	for _, e := range a.exchanges {
		switch over := e.Received - e.due(); {
		case e.reply == nil:
		case !e.served() && !a.needNotBeGood(e):
			a.convict(late, e, "no server replied")
		case over > 0:
			a.convict(late, e, "%.1f ms late", over)
		default:
			times = append(times, e.Received-e.Sent)
		}
	}
	slices.Sort(times)
	a.note("replies in time: %s", percentiles(times))
}
