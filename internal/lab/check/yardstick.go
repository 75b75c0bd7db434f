package check

import (
	"math"

	"halden.example/bracket/api"
)

// withUnknown is the aggregate now, if the sensors at the given places (ascending) are known only by their limits.
func (t *track) withUnknown(places []int32, test comparison) span {
	truth, _ := t.gauge.read(test)
	if t.aggregate == "min" || t.aggregate == "max" {
		return t.extremeWithUnknown(places, truth)
	}
	var change span
	for _, i := range places {
		v, limits := t.values[i], t.limits[i]
		switch {
		case t.aggregate != "count":
			change = span{change.low + limits.low - v, change.high + limits.high - v}
		case test.holds(limits.low) == test.holds(limits.high):
		case test.holds(v):
			change.low--
		default:
			change.high++
		}
	}
	if t.aggregate == "avg" {
		change = span{change.low / float64(len(t.sensors)), change.high / float64(len(t.sensors))}
	}
	return span{truth + change.low, truth + change.high}
}

func (t *track) extremeWithUnknown(places []int32, truth float64) span {
	pick := t.gauge.(*folder).combine
	neutral := -pick(math.Inf(1), math.Inf(-1))
	unknown, known := span{neutral, neutral}, truth
	for _, i := range places {
		unknown = span{pick(unknown.low, t.limits[i].low), pick(unknown.high, t.limits[i].high)}
		if t.values[i] == truth {
			known = neutral
		}
	}
	if known == neutral {
		for i, v := range t.values {
			if len(places) > 0 && int(places[0]) == i {
				places = places[1:]
			} else {
				known = pick(known, v)
			}
		}
	}
	return span{pick(known, unknown.low), pick(known, unknown.high)}
}

// justifies reports whether a refusal is good, given the yardstick.
func (in *inquiry) justifies(yardstick, refusal span) bool {
	if decision := in.question.decision; decision.operator != "" {
		return decision.verdict(yardstick.low, yardstick.high) == string(api.Unknown)
	}
	accuracy := in.Request.Accuracy
	farthest := max(-yardstick.low, yardstick.high)
	slack := span{farthest, farthest}.allowed(accuracy) + refusal.rounding()
	return yardstick.width() > yardstick.allowed(accuracy) && refusal.width() <= yardstick.width()+slack
}

func (h hearing) outOfReach(c circumstances) [][]int32 {
	places, known := h.unknown[c]
	if !known {
		places = make([][]int32, len(h.tracks))
		for i, t := range h.tracks {
			for place, sensor := range t.sensors {
				if h.faults.outOfReach(c, sensor) {
					places[i] = append(places[i], int32(place))
				}
			}
		}
		h.unknown[c] = places
	}
	return places
}
