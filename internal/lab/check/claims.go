package check

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/api"
)

// admit judges what a reply says of itself. It returns nil if the reply cannot be compared with the truth.
func (h hearing) admit(t *trial) *instantSearch {
	r := t.Reply
	in := &instantSearch{trial: t}
	if t.question.by == "" {
		in.claims = []api.Group{{Status: r.Status, Verdict: r.Verdict, Low: r.Low, High: r.High, Sensors: r.Sensors, Listed: r.Listed, Reachable: r.Reachable}}
	} else {
		in.claims = slices.SortedFunc(slices.Values(r.Groups), func(a, b api.Group) int { return cmp.Compare(a.Value, b.Value) })
	}
	if !slices.EqualFunc(in.claims, h.tracks, func(c api.Group, k *track) bool { return c.Value == k.value && c.Sensors == len(k.sensors) }) {
		h.offences.add(t, dropped, "it speaks of %d sensors in %d groups, not of the %d in %d that match", r.Sensors, len(in.claims), h.sensors(), len(h.tracks))
		return nil
	}
	for i := range in.claims {
		claim, decision := &in.claims[i], h.decisionFor(in, h.tracks[i])
		if flaw := cmp.Or(in.flaw(claim, decision), reachableFlaw(claim, decision), h.blameFlaw(r, h.tracks[i], claim), h.rankingFlaw(in, h.tracks[i], claim)); flaw != "" {
			h.offences.add(t, wrong, "%s %s", h.tracks[i].name(), flaw)
		}
	}
	if age := time.Duration(r.SampleAgeMs) * time.Millisecond; t.Request.SampledAfter == "now" && age > t.Received-t.Sent+h.ClockError+clockDrift(age) {
		h.offences.add(t, stale, "it rests on a sample that is %v old, despite sampled_after", age)
	}
	if flaw := in.listFlaw(); flaw != "" {
		h.offences.add(t, wrong, "%s", flaw)
	}
	var flaw string
	if in.listings, flaw = h.listings(t); flaw != "" {
		h.offences.add(t, wrong, "%s", flaw)
	}
	// A refusal that rests on no evidence has nothing to explain.
	if t.Request.Explain && (len(r.Explain) > 0 || r.Status == api.Answer) {
		if in.explained = h.explained(r); in.explained == nil {
			h.offences.add(t, dropped, "its %d explanations are not of the %d sensors that match", len(r.Explain), h.sensors())
		}
	}
	return in
}

// flaw says how one group's claim contradicts itself or the request, if it does.
func (in *instantSearch) flaw(claim *api.Group, decision comparison) string {
	s := claimed(claim)
	switch {
	case !(span{in.Reply.Low, in.Reply.High}).covers(s, 0):
		return "lies outside the reply's interval"
	case claim.Status == api.Refusal && in.Reply.Status == api.Answer:
		return "is refused within an answer"
	case claim.Status == api.Refusal && decision.operator != "" && claim.Verdict != api.Unknown:
		return fmt.Sprintf("is refused with the verdict %q", claim.Verdict)
	case claim.Status == api.Refusal:
		return ""
	case claim.Status != api.Answer:
		return fmt.Sprintf("has the status %q", claim.Status)
	case decision.operator == "" && s.width() > s.allowed(in.Request.Accuracy):
		return fmt.Sprintf("is answered with width %.17g", s.width())
	case decision.operator != "" && (claim.Verdict == api.Unknown || string(claim.Verdict) != decision.verdict(s.low, s.high)):
		return fmt.Sprintf("is answered with the verdict %q, which %v does not prove", claim.Verdict, s)
	}
	return ""
}

// clockDrift is more than a server's clock gains on the sender's in that time.
func clockDrift(d time.Duration) time.Duration { return d / 500 }

// listFlaw says how a count's lists contradict its bounds, if they do. A refusal may have had no time for lists.
func (in *instantSearch) listFlaw() string {
	r := in.Reply
	certain, listed := float64(len(r.Certain)), float64(len(r.Certain)+len(r.Possible))
	if !in.Request.List || in.question.aggregate != "count" || r.Status != api.Answer && listed == 0 {
		return ""
	}
	var total span
	for _, claim := range in.claims {
		total = span{total.low + claim.Low, total.high + claim.High}
	}
	if total != (span{certain, listed}) {
		return fmt.Sprintf("its lists add up to %v", span{certain, listed})
	}
	return ""
}

// explained returns the sensor of each explanation, or nil unless they are exactly the sensors that match.
func (h hearing) explained(r *api.Reply) []int32 {
	sensors := make([]int32, len(r.Explain))
	for i := range r.Explain {
		var known bool
		if sensors[i], known = h.Inventory.Find(r.Explain[i].Sensor); !known {
			return nil
		}
	}
	var matching []int32
	for _, t := range h.tracks {
		matching = append(matching, t.sensors...)
	}
	slices.Sort(matching)
	if !slices.Equal(slices.Sorted(slices.Values(sensors)), matching) {
		return nil
	}
	return sensors
}

func (s *sweep) sensors() int {
	n := 0
	for _, t := range s.tracks {
		n += len(t.sensors)
	}
	return n
}
