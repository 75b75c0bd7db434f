package main

import (
	"fmt"
	"net/http"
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
	excused := 0
	for _, e := range a.exchanges {
		switch over := e.Received - e.due(); {
		case e.Status != 0 && e.Status != http.StatusOK && e.Status != http.StatusServiceUnavailable:
			a.convict(malformed, e, "a sound query got an error")
		case e.Status == http.StatusOK && over <= 0:
			times = append(times, e.Received-e.Sent)
		case a.mayBeDown(e):
			excused++
		case e.Status != http.StatusOK:
			a.convict(noReply, e, "no fault excuses this server")
		case a.stalledFor(e) >= over:
			a.convict(lateStalled, e, "%.1f ms late", over)
		default:
			a.convict(late, e, "%.1f ms late", over)
		}
	}
	slices.Sort(times)
	a.note("replies in time: %s; %d calls missed a server that a fault had struck; recorders stalled %d times", percentiles(times), excused, len(a.stalls))
}

// stalledFor is how long e's recorder could not run while it waited.
func (a *audit) stalledFor(e *exchange) (total float64) {
	for _, stall := range a.stalls {
		if stall.recorder == e.recorder {
			total += max(0, min(e.Received, stall.Received)-max(e.Sent, stall.Sent))
		}
	}
	return total
}

// checkOutages finds, for each server fault, the longest time in which no server gave any answer.
func (a *audit) checkOutages(replies []*exchange) {
	var answers []float64
	last := 0.0
	for _, e := range a.exchanges {
		last = max(last, e.Sent)
	}
	for _, e := range replies {
		if e.reply.Status == "answer" {
			answers = append(answers, e.Received)
		}
	}
	slices.Sort(answers)
	answers = append(answers, last)
	for _, f := range a.serverFaults {
		allowed, until := 500.0, f.end()+2000
		for _, other := range a.serverFaults {
			if other.Kind == "blackout" && other.At <= until && f.At <= other.end()+recoveryMs {
				allowed = other.For + recoveryMs
			}
		}
		longest, previous := 0.0, f.At
		for _, at := range answers {
			if at > previous && previous < until {
				longest, previous = max(longest, at-previous), at
			}
		}
		text := fmt.Sprintf("%s of server %d at %.0f ms for %.0f ms: no answer for %.0f ms", f.Kind, f.victim, f.At, f.For, longest)
		if a.note("%s", text); longest > allowed {
			a.convict(outage, nil, "%s", text)
		}
	}
}
