// Package ondemand plans the reads of sensors that are read only when a query needs them.
// Offers chooses among the requests that devices can be sent, and Ahead reads for the queries that are yet to come.
//
// It decides only what is read and when, so a mistake here costs reads or answers. It does no I/O, and is told the time.
package ondemand

import (
	"cmp"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/cover"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
)

// Offers gathers a plan's sensors into the requests that would read them.
type Offers struct {
	offers []Offer
	// slots has one more than the index in offers of each request.
	slots map[int32]int
	// HeldBack says that the last plan left out requests whose line will have room later.
	HeldBack bool
	// ForOthers says that a coordinator will choose among them, and alone knows whether its accuracy is within reach.
	ForOthers bool
}

// Offer is what one request would do for a plan.
type Offer struct {
	cover.Candidate
	// Lowest joins its sensors' terms, for a min.
	Lowest interval.Interval
	// request is nil for a simulated sensor, which has a line to itself.
	request *evidence.DeviceRequest
	// Trip includes the wait for the line.
	Trip time.Duration
	// recent says that it was read within a period, and that the read still stands.
	recent bool
}

// Reset begins a new plan.
func (all *Offers) Reset() {
	all.offers, all.HeldBack, all.ForOthers = all.offers[:0], false, false
	if len(all.slots) > 0 {
		clear(all.slots)
	}
}

// Consider takes an idle sensor for which WidensOn holds.
func (all *Offers) Consider(s *prospect.Setting, a tally.Arithmetic, sensor int32, term interval.Interval) {
	state, width := s.Store.Sensor(sensor), s.WidthAfterRead(sensor, s.Now)
	have, _, _ := s.At(sensor)
	if have.Width() <= width {
		return
	}
	first := s.Store.Layout.ProbedAs(sensor)
	if all.slots[first] == 0 {
		last := s.Store.Probe(first)
		o := Offer{
			Candidate: cover.Candidate{Sensor: first, Cost: s.Store.CostOf(sensor)}, Lowest: term, request: s.Store.Layout.RequestOf(sensor),
			Trip: s.RoundTrip(state), recent: last.Sent && s.Now.Sub(last.SentAt) < s.SampleGroup.Period-evidence.Slack,
		}
		if all.offers = append(all.offers, o); all.slots == nil {
			all.slots = map[int32]int{}
		}
		all.slots[first] = len(all.offers)
	}
	o := &all.offers[all.slots[first]-1]
	o.recent = o.recent && have != s.View.Limits(sensor)
	o.Gain += term.Width() - a.Read(sensor, term, width).Width()
	o.Lowest = interval.Interval{Lo: min(o.Lowest.Lo, term.Lo), Hi: min(o.Lowest.Hi, term.Hi)}
}

// Plan is what the offers are wanted for.
type Plan struct {
	Deadline time.Duration
	// Need is the gain that is wanted of them, unless the question is Extreme.
	Need    float64
	Extreme bool
	// Decides says that a verdict is wanted, which less than the need may give.
	Decides bool
	// CanWait says that no query will be refused just because nothing is read now.
	CanWait bool
}

// Usable returns the offers that their lines can carry in time, the best first.
func (all *Offers) Usable(lines *prospect.Pending, now clock.Time, plan Plan) []Offer {
	if len(all.offers) == 0 {
		return nil
	}
	gain := 0.0
	for i := range all.offers {
		gain += all.offers[i].Gain
	}
	// An accuracy that is out of reach must not cost more than reading each period would.
	outOfReach := !plan.Extreme && !plan.Decides && !all.ForOthers && gain < plan.Need
	slices.SortStableFunc(all.offers, func(x, y Offer) int {
		if plan.Extreme {
			return cmp.Compare(x.Lowest.Lo, y.Lowest.Lo)
		}
		return byPrice(x, y)
	})
	type queue struct {
		expected, atMost time.Duration
		joined           bool
	}
	queues, usable := map[*evidence.Line]queue{}, all.offers[:0]
	for _, o := range all.offers {
		if o.recent && outOfReach {
			continue
		}
		if o.request != nil {
			q, seen := queues[o.request.Line]
			if !seen {
				q.expected, q.atMost = lines.Backlog(now, o.request.Line)
				queues[o.request.Line] = q
			}
			if o.Trip += q.expected; prospect.Lucky(o.Trip) > plan.Deadline {
				continue
			}
			// A group with nothing on its way would be refused, so it may always have one place.
			if !lines.HasRoom(o.request, q.atMost) && (q.joined || plan.CanWait) {
				all.HeldBack = true
				continue
			}
			queues[o.request.Line] = queue{q.expected + lines.LineTime(o.request), q.atMost + lines.LongestLineTime(o.request), true}
		}
		usable = append(usable, o)
	}
	return usable
}

// AppendBest adds the offers that gain most for their cost, as far as they meet the need. What a read gains beyond the
// need serves later queries, so one that is a little cheaper and only just suffices is no bargain.
func AppendBest(candidates []cover.Candidate, offers []Offer, left time.Duration, need float64) []cover.Candidate {
	for i := range offers {
		offers[i].Cost *= prospect.LateFactor(offers[i].Trip, left)
	}
	slices.SortStableFunc(offers, byPrice)
	for i := 0; i < len(offers) && need > 0; i++ {
		candidates, need = append(candidates, offers[i].Candidate), need-offers[i].Gain
	}
	return candidates
}

func byPrice(x, y Offer) int { return cmp.Compare(x.Cost*y.Gain, y.Cost*x.Gain) }
