package feeding

import (
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
)

const (
	rounding       = 1e-9
	stopIsProvenIn = time.Second
	// Stops of so much in all may be too short to prove.
	unprovenStops = feed.Prompt
)

// checkSample holds a sample to its definition, as far as the station's own clock can tell.
func (w *world) checkSample(q *quantity, turn clock.Time, age time.Duration, value float64) {
	measured, told := q.told[value]
	w.tracef("%s is sampled as %v, of %v, with an age of %v", q.id, value, measured.Sub(0), age)
	if q.samples = append(q.samples, sample{measured, w.now, math.IsNaN(value)}); math.IsNaN(value) {
		return
	}
	if !told {
		w.failf("%s was sampled as %v, which no feeder gave for it", q.id, value)
		return
	}
	w.checkOrder(q, measured)
	m := &w.machine
	// A stop of the clock puts ages out by its length, until a server has proven it.
	stood := w.now.Sub(measured) - m.now().Sub(m.reading(measured))
	if w.now.Sub(max(m.stoppedUntil, w.process.pausedUntil)) > stopIsProvenIn {
		stood = min(stood, unprovenStops)
	}
	newer := func(d delivery) bool {
		return m.reading(d.at) < turn.Add(-feed.Prompt) && d.measured > measured.Add(feed.Prompt+stood)
	}
	switch {
	case m.now().Sub(m.reading(measured)) > q.heartbeat+feed.Prompt:
		w.failf("%s was sampled from %v, beyond its heartbeat", q.id, measured.Sub(0))
	case turn.Add(-age) > m.reading(measured).Add(feed.Prompt):
		w.failf("%s was measured at %v, and dated %v later", q.id, measured.Sub(0), turn.Add(-age).Sub(m.reading(measured)))
	case slices.ContainsFunc(q.come, newer):
		w.failf("%s was sampled from %v, although a newer value had come", q.id, measured.Sub(0))
	}
}

// checkOrder takes every value that any station has sampled or read to have been shown.
func (w *world) checkOrder(q *quantity, measured clock.Time) {
	if measured.Add(feed.Prompt) < q.newest {
		w.failf("%s went back from a value of %v to one of %v", q.id, q.newest.Sub(0), measured.Sub(0))
	}
	q.newest = max(q.newest, measured)
}

func (w *world) checkReply(a *asking) {
	if took := w.now.Sub(a.sent); took > time.Duration(a.DeadlineMs)*ms {
		w.failf("%s took %v", a.Query, took)
	}
	w.checkAggregate(a)
	for _, x := range a.reply.Explain {
		q := w.quantity(x.Sensor)
		switch instant := clock.Time(a.reply.InstantMs) * clock.Time(ms); {
		case x.Low <= 0 && x.High >= top:
			continue
		case w.device != nil:
			w.checkLinked(a, q, x)
		case !q.onDemand:
			w.checkSampled(a, q, x)
		case !holds(x, q.at(instant)):
			w.failf("%s is %v, and not in [%v, %v]", q.id, q.at(instant), x.Low, x.High)
		}
		w.checkAge(a, q)
	}
}

// checkReplied runs at a query's deadline.
func (w *world) checkReplied(a *asking) {
	if a.reply == nil && a.start == w.starts {
		w.failf("%s, which was sent at %v, had no reply", a.Query, a.sent.Sub(0))
	}
}

// checkAggregate wants a reply to hold all that its sensors' intervals allow.
func (w *world) checkAggregate(a *asking) {
	if len(a.reply.Explain) == 0 || len(a.reply.Explain) != a.reply.Sensors {
		return
	}
	var lows, highs []float64
	for _, x := range a.reply.Explain {
		lows, highs = append(lows, x.Low), append(highs, x.High)
	}
	if low, high := aggregate(a.Query, lows), aggregate(a.Query, highs); a.reply.Low > low+rounding*top || a.reply.High < high-rounding*top {
		w.failf("%s was said to be in [%v, %v], although its sensors allow [%v, %v]", a.Query, a.reply.Low, a.reply.High, low, high)
	}
}

func aggregate(query string, values []float64) float64 {
	var limit, sum, count float64
	_, _ = fmt.Sscanf(query, "count(level > %g)", &limit) // No other needs a limit.
	for _, v := range values {
		if sum += v; v > limit {
			count++
		}
	}
	name, _, _ := strings.Cut(query, "(")
	return map[string]float64{"sum": sum, "avg": sum / float64(len(values)), "min": slices.Min(values), "max": slices.Max(values), "count": count}[name]
}

func holds(x api.Explanation, truth float64) bool {
	return x.Low-rounding <= truth && truth <= x.High+rounding
}

// checkSampled wants the truth behind a sample that stood in the query's window, or else the live value, to which a rate widens.
func (w *world) checkSampled(a *asking, q *quantity, x api.Explanation) {
	opens := a.opens()
	proven := q.rated && (holds(x, q.at(a.sent)) || holds(x, q.at(clock.Time(a.reply.InstantMs)*clock.Time(ms))) && opens < a.sent)
	for i, s := range q.samples {
		if s.bad {
			continue
		}
		// The last sample of a value lasts out its own period. Only its heartbeat can carry it further, as while its station is paused.
		age, inPeriod := opens.Sub(s.measured)-feed.Prompt, w.machine.reading(opens).Sample(q.period) <= w.machine.reading(s.taken).Sample(q.period)
		stood := (age <= q.heartbeat || inPeriod && age <= q.heartbeat+q.period) && (i+1 == len(q.samples) || q.samples[i+1].taken >= opens)
		proven = proven || stood && !w.superseded(q, s, opens) && holds(x, q.at(s.measured))
	}
	if !proven {
		w.failf("%s was said to be in [%v, %v] from %v on; its last samples are %v", q.id, x.Low, x.High, a.sent.Sub(0), q.samples[max(0, len(q.samples)-3):])
	}
}

// superseded reports whether the station had had a turn since a newer value came. A value in doubt gives no sample, and still ends the last one.
func (w *world) superseded(q *quantity, s sample, at clock.Time) bool {
	return slices.ContainsFunc(q.come, func(d delivery) bool {
		return d.measured > s.measured.Add(feed.Prompt+unprovenStops) && at.Sub(max(d.at, s.taken, w.idleAt)) > q.period+2*feed.Prompt
	})
}

func (w *world) checkAge(a *asking, q *quantity) {
	newest := -clock.Never
	for _, s := range q.samples {
		if !s.bad {
			newest = max(newest, s.measured)
		}
	}
	switch {
	case a.SampledAfter == "now" && newest < a.sent.Add(-feed.Prompt):
		w.failf("%s was last measured at %v, and used for sampled_after %v", q.id, newest.Sub(0), a.sent.Sub(0))
	case time.Duration(a.reply.SampleAgeMs)*ms < a.sent.Sub(newest)-feed.Prompt:
		w.failf("%s was last measured at %v, and is said to be %d ms old", q.id, newest.Sub(0), a.reply.SampleAgeMs)
	}
}
