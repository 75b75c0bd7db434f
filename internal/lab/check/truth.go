package check

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
)

// hearing judges the trials that can share one sweep.
type hearing struct {
	*judge
	// With skew, sweep takes the higher of two samples that may be current, and lower the lower. Without, they are one.
	*sweep
	lower *sweep
	// inForce is when the inventory had these sensors as they are.
	inForce period
	// unknown caches, for each track, the sensors that some circumstances put out of reach.
	unknown map[circumstances][][]bound
}

// standing is how much of a reply held at the best instant tried so far. Each level includes those before it.
type standing int

const (
	nothingHolds standing = iota
	holdsTruth
	holdsSilent
	holdsAll
)

// instantSearch is the search for an instant at which all of a reply holds.
type instantSearch struct {
	*trial
	// claims run parallel to the tracks.
	claims    []api.Group
	explained []int32
	listings  []listing
	best      standing
	bestAt    time.Duration
	// found is the truth, or the silent sensors' bound, or the yardstick, that the reply then failed against.
	found objection
}

type objection struct {
	about string
	span  span
}

// judgeTruth sweeps each set of sensors once for each stretch, whatever the number of replies and of count limits.
func (j *judge) judgeTruth() {
	type key struct {
		aggregate, selector, by, operator string
		skipOutOfService                  bool
		stretch                           time.Duration
	}
	trialLists := map[key][]*trial{}
	for i := range j.trials {
		t := &j.trials[i]
		if q := t.question; q != nil && t.bounded() {
			k := key{q.aggregate, q.selector, q.by, q.test.operator, t.Request.SkipOutOfService, t.Sent / stretch}
			trialLists[k] = append(trialLists[k], t)
		}
	}
	longestFirst := func(a, b []*trial) int { return len(b) - len(a) }
	inParallel(slices.SortedFunc(maps.Values(trialLists), longestFirst), j.hear)
}

func (j *judge) hear(trialList []*trial) {
	q := trialList[0].question
	groups := j.index.groups(q, trialList[0].Request.SkipOutOfService)
	if len(groups) == 0 {
		for _, t := range trialList {
			j.offences.add(t, wrong, "the selector matches no sensor, so the reply should have been an error")
		}
		return
	}
	var limits []float64
	if q.aggregate == "count" {
		for _, t := range trialList {
			limits = append(limits, t.question.test.limit)
		}
		limits = easiestFirst(q.test.operator, limits)
	}
	exact := j.newSweep(q, groups, limits, 0, nil)
	h := hearing{j, exact, exact, j.inForce(q, trialList[0].Request.SkipOutOfService, groups), map[circumstances][][]bound{}}
	var admitted, doubtful []*instantSearch
	for _, t := range trialList {
		if id, found := h.unrecorded(); found {
			j.offences.add(t, failed, "the checker has no record of the reads of %s, which is read when asked", id)
		} else if !h.inForce.touches(period{t.Sent, t.Received}) {
			j.offences.add(t, wrong, "version %d of the inventory was in force at no instant of its window", t.Reply.InventoryVersion)
		} else if in := h.admit(t); in != nil {
			h.judgeNaming(in)
			admitted = append(admitted, in)
		}
	}
	slices.SortStableFunc(admitted, func(a, b *instantSearch) int { return cmp.Compare(a.opens(), b.opens()) })
	h.search(admitted)
	for _, in := range admitted {
		if in.best < holdsSilent && j.Skew > 0 && q.aggregate != "spread" { // A spread need not rise with each value, so it gets no such allowance.
			doubtful = append(doubtful, in)
		} else {
			h.convict(in)
		}
	}
	if doubtful == nil {
		return
	}
	h.sweep, h.lower = j.newSweep(q, groups, limits, j.Skew, math.Max), j.newSweep(q, groups, limits, j.Skew, math.Min)
	h.search(doubtful)
	for _, in := range doubtful {
		in.needsSkew = in.best >= holdsSilent
		h.convict(in)
	}
}

// search looks for an instant for each instant search. They come in the order in which their windows open.
func (h hearing) search(inquiries []*instantSearch) {
	var open []*instantSearch
	for _, in := range inquiries {
		start := max(in.opens()-h.ClockError, h.inForce.from)
		open = h.pursue(open, start)
		h.moveTo(start)
		if !h.try(in, start) {
			open = append(open, in)
		}
	}
	h.pursue(open, never)
}

func (h hearing) moveTo(now time.Duration) {
	h.advance(now)
	h.lower.advance(now)
}

// pursue tries the open inquiries at every change of the truth up to until, and returns those still open.
func (h hearing) pursue(open []*instantSearch, until time.Duration) []*instantSearch {
	for len(open) > 0 && h.nextChange() <= until {
		now := h.nextChange()
		h.moveTo(now)
		open = slices.DeleteFunc(open, func(in *instantSearch) bool {
			return now > min(in.Received+h.ClockError, h.inForce.until) || h.try(in, now)
		})
	}
	return open
}

// try reports whether all of the reply holds now.
func (h hearing) try(in *instantSearch, now time.Duration) bool {
	reached, found := h.test(in, now)
	if reached > in.best || in.found.about == "" {
		in.best, in.bestAt, in.found = reached, now, found
	}
	return reached == holdsAll
}

func (h hearing) test(in *instantSearch, now time.Duration) (standing, objection) {
	test := in.question.test
	for i, t := range h.tracks {
		truth, doubt := t.gauge.read(test)
		other, _ := h.lower.tracks[i].gauge.read(test)
		if exact := (span{truth, truth}); !claimed(&in.claims[i]).covers(exact.either(span{other, other}), doubt) {
			return nothingHolds, objection{t.name(), exact}
		} else if h.skew == 0 && !t.bears(in.claims[i].Verdict, h.decisionFor(in, t), truth, doubt) {
			return nothingHolds, objection{t.name() + ", which gives the other verdict,", exact}
		}
		if truth, missed := h.missesReachable(in, i); missed {
			return nothingHolds, objection{t.name() + " of the reachable sensors", truth}
		}
		if best, found := h.outranked(in, i, nil); found {
			return nothingHolds, objection{"a sensor that " + t.name() + " leaves out beat a listed one, and the best", best}
		}
	}
	for i, sensor := range in.explained {
		e, spec, truth := &in.Reply.Explain[i], &h.Inventory.List()[sensor], &h.Truth[sensor]
		at := func(t time.Duration) span {
			v := span{spec.Limits.Lo, spec.Limits.Hi}.clamp(truth.At(truth.SampleAt(t, spec.Period)))
			return span{v, v}
		}
		if said := (span{e.Low, e.High}); !said.covers(at(now), 0) && !said.covers(at(now-h.skew), 0) {
			return nothingHolds, objection{e.Sensor, at(now)}
		}
		// What it says of this sensor must also be true of a sample that was taken after the query was sent.
		measured, _ := truth.Measured(now, spec.Period)
		older := in.Request.SampledAfter == "now" && measured < in.Sent-h.ClockError
		if older && (e.Low > spec.Limits.Lo || e.High < spec.Limits.Hi) {
			return nothingHolds, objection{e.Sensor + ", which had taken no new sample,", at(now)}
		}
	}
	for i := range in.listings {
		l := &in.listings[i]
		if truth, holds := l.holdsAt(h.judge, now); !holds {
			if _, held := l.holdsAt(h.judge, now-h.skew); !held {
				return nothingHolds, objection{l.ID, span{truth, truth}}
			}
		}
	}
	silent := h.outOfReach(h.faults.silence(in.trial))
	for i, t := range h.tracks {
		unknown := h.withLapsed(t, silent[i], now)
		for _, b := range h.knownSpoiled(in, t) {
			unknown = with(unknown, b)
		}
		if unknown == nil && t.deadbands == nil {
			continue
		}
		if better, found := h.outranked(in, i, unknown); found {
			return holdsTruth, objection{"a sensor that " + t.name() + " leaves out", better}
		}
		least := t.withUnknown(unknown, test)
		if h.skew > 0 {
			least = least.either(h.lower.tracks[i].withUnknown(unknown, test))
		}
		if _, doubt := t.gauge.read(test); !claimed(&in.claims[i]).covers(least, doubt+least.allowance()) {
			return holdsTruth, objection{t.name(), least}
		}
	}
	if in.Reply.Status == api.Answer || in.excused || in.Sent < h.WarmUp {
		return holdsAll, objection{}
	}
	for i, places := range h.outOfReach(h.faults.hindrance(in.trial)) {
		if claim := &in.claims[i]; claim.Status != api.Answer {
			if yardstick := h.tracks[i].withUnknown(h.unreadable(in, h.tracks[i], places), test); !in.justifies(h.decisionFor(in, h.tracks[i]), yardstick, claimed(claim)) {
				return holdsSilent, objection{h.tracks[i].name(), yardstick}
			}
		}
	}
	return holdsAll, objection{}
}

func (h hearing) convict(in *instantSearch) {
	switch f := in.found; in.best {
	case nothingHolds:
		h.offences.add(in.trial, wrong, "true at no instant of its window; at %v %s was %.10g", in.bestAt, f.about, f.span.low)
	case holdsTruth:
		h.offences.add(in.trial, dropped, "with its unreachable and out-of-range sensors at their limits, and any deadbands, %s is at least %v", f.about, f.span)
	case holdsSilent:
		h.offences.add(in.trial, badRefusal, "the yardstick for %s is %v, of width %.6g", f.about, f.span, f.span.width())
	case holdsAll:
	}
}

func claimed(g *api.Group) span { return span{g.Low, g.High} }

func (t *track) name() string {
	if t.value == "" {
		return "the " + t.aggregate
	}
	return fmt.Sprintf("the %s of group %q", t.aggregate, t.value)
}
