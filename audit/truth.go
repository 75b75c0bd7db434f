package main

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"strings"
	"sync"
)

// smallSet is the most sensors for which a reply's reachable part is tested.
const smallSet = 1000

// A window holds the milliseconds at which everything tested so far in one reply could be true.
type window struct {
	*exchange
	from     int64
	silences []*fault // the field faults that last through all of it
	skew     int64    // how long a sample may outlast its time; zero at a first hearing

	mutex    sync.Mutex
	possible []bool
	why      string // the statement that left no instant
}

func (a *audit) windowOf(e *exchange) *window {
	from := int64(max(0, e.opens()-a.clockError))
	return &window{exchange: e, from: from, possible: slices.Repeat([]bool{true}, int(int64(e.Received+a.clockError)-from+1))}
}

func (w *window) keep(holds func(i int) bool, statement func() string) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	left := false
	for i := range w.possible {
		w.possible[i] = w.possible[i] && holds(i)
		left = left || w.possible[i]
	}
	if !left && w.why == "" {
		w.why = statement()
	}
}

// keepSamples tests a statement about one sensor, once for each of its samples in the window.
func (w *window) keepSamples(s *sensor, what string, holds func(t int64) bool) {
	end := w.from + int64(len(w.possible))
	for t := w.from; t < end; {
		next := min(s.takenAt(s.sampleAt(t)+1), s.takenAt(s.sampleAt(t-w.skew)+1)+w.skew)
		if !holds(t) && !holds(t-w.skew) {
			w.keep(func(i int) bool { return w.from+int64(i) < t || w.from+int64(i) >= next },
				func() string { return fmt.Sprintf("%s of %s, which is %v at %d ms", what, s.id, s.truth(t), t) })
		}
		t = next
	}
}

// required is the least interval that any evidence could prove for a sensor at t.
func (a *audit) required(s *sensor, t int64, silences []*fault) span {
	const unreachableAfterMs, noticeMs = 5000, 1000
	for _, f := range s.faults {
		if !slices.Contains(silences, f) {
			continue
		}
		lastHeard, now := s.sampleAt(int64(f.At)), s.sampleAt(t)
		if now <= lastHeard {
			continue
		}
		// An on-demand sensor whose station is still linked is overdue only from a read, which cannot be seen here.
		noticed := !s.onDemand || slices.Contains(f.Stations, s.station)
		if noticed && float64(s.takenAt(now)-s.takenAt(lastHeard+1)) > unreachableAfterMs+noticeMs+s.latency {
			return s.limits
		}
		// The slightly short reach allows for the rounding of this arithmetic.
		last, reach := s.truth(s.takenAt(lastHeard)), s.rate*float64((now-lastHeard)*s.period)/1000*(1-1e-9)
		return span{math.Max(s.limits.low, last.low-reach), math.Min(s.limits.high, last.high+reach)}
	}
	return s.truth(t)
}

// checkTruth looks for one instant at which all of a reply is true. Replies given during a silence are then
// tested again, with the silent sensors as wide as they must be.
func (a *audit) checkTruth(replies []*exchange) {
	var windows, silent []*window
	for _, e := range replies {
		windows = append(windows, a.windowOf(e))
	}
	for _, w := range a.convictUntrue(windows, wrong) {
		w.silences = filter(a.fieldFaults, func(f *fault) bool {
			return f.silences() && f.At < w.Sent && w.Received+a.clockError < f.end()
		})
		if w.silences != nil {
			silent = append(silent, w)
		}
	}
	a.convictUntrue(silent, dropped)
	a.note("truth: %d replies tested, %d of them again for silent sensors", len(windows), len(silent))
}

// A claim says that a question's aggregate lies in a span.
type claim struct {
	window   *window
	question *question
	span     span
	verdict  string
}

// convictUntrue returns the windows that have an instant left. One that has none on a single time line is heard
// again, allowing for the skew between the field's machines.
func (a *audit) convictUntrue(windows []*window, kind offence) []*window {
	a.testWindows(windows)
	var again []*window
	for i, w := range windows {
		if w.why != "" && a.skew > 0 {
			windows[i] = a.windowOf(w.exchange)
			windows[i].silences, windows[i].skew = w.silences, a.skew
			again = append(again, windows[i])
		}
	}
	a.testWindows(again)
	if cleared := filter(again, func(w *window) bool { return w.why == "" }); cleared != nil {
		a.note("skew: %d replies would be %s if the field had one clock, such as %v", len(cleared), kind, cleared[0].exchange)
	}
	return filter(windows, func(w *window) bool {
		if w.why != "" {
			a.convict(kind, w.exchange, "no instant fits %s", w.why)
		}
		return w.why == ""
	})
}

func (a *audit) testWindows(windows []*window) {
	inParallel(windows, a.testSensors)
	alike := map[string][]claim{}
	for _, w := range windows {
		for _, c := range a.claimsOf(w) {
			key := fmt.Sprint(c.question.key, w.silences, w.skew) // the faults print as their addresses
			alike[key] = append(alike[key], c)
		}
	}
	inParallel(slices.Collect(maps.Values(alike)), a.testClaims)
}

func (a *audit) claimsOf(w *window) (claims []claim) {
	add := func(q *question, r *result) {
		claims = append(claims, claim{w, q, r.span(), r.Verdict})
		if part, blockers := r.Reachable, w.reply.Blockers; part != nil && part.Sensors > 0 && r.Sensors <= smallSet {
			// The list of blockers may be cut short, and then the reachable sensors are not known.
			if members := filter(q.members, func(s *sensor) bool { return !slices.Contains(blockers, s.id) }); len(members) == part.Sensors {
				claims = append(claims, claim{w, q.over("without "+strings.Join(blockers, ","), members), part.span(), part.Verdict})
			}
		}
	}
	for _, group := range w.reply.Groups {
		add(w.question.groups[group.Value], &group)
	}
	if w.question.groups == nil {
		add(w.question, &w.reply.result)
	}
	return claims
}

func (a *audit) testClaims(claims []claim) {
	slices.SortStableFunc(claims, func(x, y claim) int { return cmp.Compare(x.window.from, y.window.from) })
	q, silences := claims[0].question, claims[0].window.silences
	line := newTimeline(q, func(s *sensor, t int64) span { return a.required(s, t, silences) }, claims[0].window.skew)
	tolerance := q.tolerance()
	for _, c := range claims {
		values := line.between(c.window.from, len(c.window.possible))
		holds := func(i int) bool {
			// Bounds may err by the tolerance, but a verdict may not.
			onLimit := (c.verdict == "yes" || c.verdict == "no") && c.window.skew == 0 && math.Abs(values[i].low-c.question.decision.limit) <= 2*tolerance
			return c.span.covers(values[i], tolerance) && (!onLimit || slices.Contains([]string{c.verdict, "unknown"}, c.question.exactVerdict(c.window.from+int64(i))))
		}
		c.window.keep(holds, func() string {
			return fmt.Sprintf("%v for %.80s, which goes from %v to %v", c.span, q.key, values[0], values[len(values)-1])
		})
	}
}

// testSensors tests what a reply says of single sensors, in its explanation and its lists.
func (a *audit) testSensors(w *window) {
	for _, x := range w.reply.Explain {
		s, said := a.grid.byID[x.Sensor], span{x.Low, x.High}
		w.keepSamples(s, fmt.Sprint("the explanation ", said), func(t int64) bool { return said.covers(a.required(s, t, w.silences), 0) })
		a.testLaterReports(w, s, said)
	}
	if w.question.groups == nil {
		a.testRanking(w, w.question, &w.reply.result)
	}
	for _, group := range w.reply.Groups {
		a.testRanking(w, w.question.groups[group.Value], &group)
	}
	if w.Request.List && w.reply.fromEvidence() && w.question.groups == nil {
		a.testLists(w)
	}
	a.testListed(w, &w.reply.result)
	for i := range w.reply.Groups {
		a.testListed(w, &w.reply.Groups[i])
	}
	if w.Request.SampledAfter == "now" && w.question.groups == nil && w.reply.Sensors <= smallSet {
		a.testNewSamples(w)
	}
}

// testNewSamples stands a sensor at its limits until it has taken a sample since the query was sent.
func (a *audit) testNewSamples(w *window) {
	newOnly := func(t int64) span {
		return w.question.evaluate(func(s *sensor) span {
			if !s.onDemand && s.takenAt(s.sampleAt(t)) < w.from {
				return s.limits
			}
			return s.truth(t).either(s.truth(t - w.skew))
		})
	}
	tolerance := w.question.tolerance()
	w.keep(func(i int) bool { return w.reply.span().covers(newOnly(w.from+int64(i)), tolerance) }, func() string { return "sampled_after" })
}

func (a *audit) testLists(w *window) {
	q, listed := w.question, map[string]span{}
	for _, id := range w.reply.Possible {
		listed[id] = span{0, 1}
	}
	for _, id := range w.reply.Certain {
		listed[id] = span{1, 1}
	}
	if q.aggregate == "count" {
		for _, s := range q.members {
			w.keepSamples(s, "the listing", func(t int64) bool { return listed[s.id].covers(q.term(s, s.truth(t)), 0) })
		}
		return
	}
	holders := q.over("listed", filter(q.members, func(s *sensor) bool { return listed[s.id].high == 1 }))
	if holders.members == nil {
		w.keep(func(int) bool { return false }, func() string { return "an empty list" })
		return
	}
	all := newTimeline(q, (*sensor).truth, w.skew).between(w.from, len(w.possible))
	named := newTimeline(holders, (*sensor).truth, w.skew).between(w.from, len(w.possible))
	// With skew, each extreme may be anywhere from its high end up to its low end.
	mayMeet := func(x, y span) bool { return x == y || max(x.high, y.high) <= min(x.low, y.low) }
	w.keep(func(i int) bool { return mayMeet(named[i], all[i]) }, func() string { return "the list of those that may hold the " + q.aggregate })
}
