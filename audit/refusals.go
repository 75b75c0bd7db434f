package main

import (
	"fmt"
	"maps"
	"slices"
)

const warmUpMs = 30_000

// A judged reply is one that the rule for refusals applies to.
type judged struct {
	*exchange
	accuracy       float64
	familiar, good bool
	yardstick      span
}

// checkRefusals applies the rule of a valid run to the plain questions, for which it is defined.
// An unbounded refusal is bad whatever the question.
func (a *audit) checkRefusals() {
	byText := map[string][]*exchange{}
	for _, e := range a.exchanges {
		byText[e.Request.Query] = append(byText[e.Request.Query], e)
	}
	var all []*judged
	for _, e := range a.exchanges {
		accuracy, absolute := e.Request.Accuracy.(float64)
		if e.reply != nil && (absolute && e.question.by == "" || e.reply.unbounded()) && e.Sent >= warmUpMs && !a.needNotBeGood(e) {
			all = append(all, &judged{exchange: e, accuracy: accuracy})
		}
	}
	inParallel(all, func(j *judged) { j.judge(byText[j.Request.Query]) })
	classes := map[string][]*judged{}
	for _, j := range all {
		class := fmt.Sprintf("from %4d s, %s within %d ms", int(j.Sent/10_000)*10, j.question.aggregate, j.Request.DeadlineMs)
		classes[class] = append(classes[class], j)
	}
	for _, class := range slices.Sorted(maps.Keys(classes)) {
		a.requireGood(class, classes[class], 0.99)
	}
	a.requireGood("new queries", filter(all, func(j *judged) bool { return !j.familiar }), 0.95)
	a.note("refusals: %d of %d judged replies are not good, in %d classes", len(filter(all, (*judged).bad)), len(all), len(classes))
}

func (j *judged) bad() bool { return !j.good }

func (a *audit) requireGood(class string, replies []*judged, share float64) {
	bad := filter(replies, (*judged).bad)
	if len(replies) >= 100 && float64(len(replies)-len(bad)) < share*float64(len(replies)) {
		example := bad[len(bad)/2]
		a.convict(badRefusals, example.exchange, "%s: %d of %d are not good, such as this with yardstick %v", class, len(bad), len(replies), example.yardstick)
	}
}

// judge takes all the queries with the same text, in the order of sending.
func (j *judged) judge(sameText []*exchange) {
	start, _ := slices.BinarySearchFunc(sameText, j.Sent-30_000, func(e *exchange, t float64) int { return int(e.Sent - t) })
	times := 0
	for _, e := range sameText[start:] {
		if times == 3 || e.Sent > j.Sent-3000 {
			break
		}
		if accuracy, absolute := e.Request.Accuracy.(float64); absolute && accuracy <= j.accuracy && e.Request.DeadlineMs <= j.Request.DeadlineMs {
			times++
		}
	}
	j.familiar, j.good = times == 3, j.reply.Status == "answer"
	// The rule names no instant for the yardstick, so either end of the window may serve.
	for _, t := range []float64{j.Sent, j.Received} {
		if j.good || j.reply.unbounded() {
			return
		}
		j.yardstick = j.question.evaluate(func(s *sensor) span {
			_, bad, _, limits := s.spoiled(j.Sent-settlingMs, j.due())
			if bad == 0 && j.prompt(s) {
				return s.truth(int64(t))
			}
			return limits
		})
		j.good = j.yardstick.width() > j.accuracy+0.5e-12*max(-j.yardstick.low, j.yardstick.high) && j.reply.span().width() <= j.yardstick.width()+j.accuracy+1e-6
	}
}

func (j *judged) prompt(s *sensor) bool {
	roundTrip := s.latency
	for _, f := range s.faults {
		if f.At <= j.due() && j.Sent-settlingMs <= f.end() {
			if f.silences() {
				return false
			}
			roundTrip = max(roundTrip, f.Latency)
		}
	}
	if !j.familiar {
		roundTrip *= 2
	}
	return 1.25*roundTrip+50 <= float64(j.Request.DeadlineMs)
}
