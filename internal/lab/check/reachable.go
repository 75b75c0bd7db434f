package check

import (
	"fmt"
	"slices"

	"halden.example/bracket/api"
)

// fewSensors is the most whose reachable part is held to the truth, which takes a pass over them at each instant.
const fewSensors = 1000

// reachableFlaw says how one group's reachable part contradicts itself or its group, if it does.
func reachableFlaw(claim *api.Group, decision comparison) string {
	switch part := claim.Reachable; {
	case part == nil:
	case claim.Status != api.Refusal || part.Sensors <= 0 || part.Sensors >= claim.Sensors || !(part.Low <= part.High):
		return fmt.Sprintf("has the reachable part %+v", *part)
	case part.Verdict != "" && (decision.operator == "" || string(part.Verdict) != decision.verdict(part.Low, part.High)):
		return fmt.Sprintf("gives its reachable sensors the verdict %q, for %v", part.Verdict, span{part.Low, part.High})
	}
	return ""
}

// blameFlaw says how a group's blockers and its reachable sensors fail to make up the whole, if they do. A full list may lack some blockers.
func (h hearing) blameFlaw(r *api.Reply, t *track, claim *api.Group) string {
	if claim.Reachable == nil || len(r.Blockers) >= api.MaxBlockers {
		return ""
	}
	named := len(r.Blockers)
	for i := 0; i < len(r.Blockers) && len(r.Groups) > 0; i++ {
		if sensor, known := h.Inventory.Find(r.Blockers[i]); !known || !slices.Contains(t.sensors, sensor) {
			named--
		}
	}
	if claim.Reachable.Sensors+named != claim.Sensors {
		return fmt.Sprintf("has %d sensors, of which %d are reachable and %d block", claim.Sensors, claim.Reachable.Sensors, named)
	}
	return ""
}

// without is the track as it is now, but for the named sensors.
func (h hearing) without(q *question, t *track, ids []string) *track {
	var places []int
	var terms []float64
	rest := &track{aggregate: t.aggregate}
	for place, sensor := range t.sensors {
		if !slices.Contains(ids, h.Inventory.ID(sensor)) {
			places, terms, rest.values = append(places, place), append(terms, t.adds(place, t.values[place])), append(rest.values, t.values[place])
		}
	}
	for i := 0; i < len(places) && t.weights != nil; i++ {
		rest.weights, rest.own.weights = append(rest.weights, t.weights[places[i]]), append(rest.own.weights, t.exactTerm(places[i], 1))
	}
	if rest.gauge = newGauge(q, t.term != nil, []float64{q.test.limit}, 1, len(places)); places != nil {
		rest.gauge.update(0, nil, terms)
	}
	return rest
}

// missesReachable reports whether a group's reachable part is untrue now. That can be told only if the reply names all that it leaves out.
func (h hearing) missesReachable(in *instantSearch, group int) (truth span, missed bool) {
	part, whole := in.claims[group].Reachable, h.tracks[group]
	if part == nil || len(whole.sensors) > fewSensors {
		return span{}, false
	}
	rest := h.without(in.question, whole, in.Reply.Blockers)
	if len(rest.values) != part.Sensors || part.Sensors == 0 {
		return span{}, false
	}
	value, doubt := rest.gauge.read(in.question.test)
	other, _ := h.without(in.question, h.lower.tracks[group], in.Reply.Blockers).gauge.read(in.question.test)
	truth = span{value, value}
	return truth, !(span{part.Low, part.High}).covers(truth.either(span{other, other}), doubt) ||
		h.skew == 0 && part.Verdict != "" && !rest.bears(part.Verdict, h.decisionFor(in, whole), value, doubt)
}
