package check

import (
	"math"
	"slices"

	"halden.example/bracket/api"
)

// bound is all that is known of the sensor at one place of a track. Lists of them are in order of place.
type bound struct {
	place int32
	span
}

// with returns a list that also has b, and leaves the given one unchanged.
func with(bounds []bound, b bound) []bound {
	i, listed := slices.BinarySearchFunc(bounds, b.place, func(other bound, place int32) int { return int(other.place - place) })
	if !listed {
		return slices.Insert(slices.Clip(bounds), i, b)
	}
	bounds = slices.Clone(bounds)
	bounds[i].span = bounds[i].hull(b.span)
	return bounds
}

// withUnknown is the aggregate now, if some sensors are known only by their bounds, and the rest as well as they can be.
func (t *track) withUnknown(places []bound, test comparison) span {
	places = t.withDeadbands(places)
	if r, ranks := t.gauge.(*ranker); ranks {
		return r.withUnknown(t, places)
	}
	if t.aggregate == "spread" {
		return t.spreadWithUnknown(places)
	}
	truth, _ := t.gauge.read(test)
	if t.aggregate == "min" || t.aggregate == "max" {
		return t.extremeWithUnknown(places, truth)
	}
	var change span
	for _, b := range places {
		v, limits := t.values[b.place], b.span
		if t.term != nil {
			v, limits = t.adds(int(b.place), v), t.term(int(b.place), limits)
		}
		switch {
		case t.aggregate != "count" || t.term != nil:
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

func (t *track) extremeWithUnknown(places []bound, truth float64) span {
	pick := t.gauge.(*folder).combine
	neutral := -pick(math.Inf(1), math.Inf(-1))
	unknown, known := span{neutral, neutral}, truth
	for _, b := range places {
		b.span = t.termWithin(b)
		unknown = span{pick(unknown.low, b.low), pick(unknown.high, b.high)}
		if t.adds(int(b.place), t.values[b.place]) == truth {
			known = neutral
		}
	}
	if known == neutral {
		for i, v := range t.values {
			if len(places) > 0 && int(places[0].place) == i {
				places = places[1:]
			} else {
				known = pick(known, t.adds(i, v))
			}
		}
	}
	return span{pick(known, unknown.low), pick(known, unknown.high)}
}

// justifies reports whether a refusal is good, given the yardstick.
func (in *instantSearch) justifies(decision comparison, yardstick, refusal span) bool {
	if decision.operator != "" {
		return decision.verdict(yardstick.low, yardstick.high) == string(api.Unknown)
	}
	accuracy := in.Request.Accuracy
	farthest := max(-yardstick.low, yardstick.high)
	slack := span{farthest, farthest}.allowed(accuracy) + refusal.rounding()
	// A yardstick that only rounding makes too wide is no excuse.
	return yardstick.width() > yardstick.allowed(accuracy)+yardstick.allowance()/2 && refusal.width() <= yardstick.width()+slack
}

func (h hearing) outOfReach(c circumstances) [][]bound {
	places, known := h.unknown[c]
	if !known {
		places = make([][]bound, len(h.tracks))
		for i, t := range h.tracks {
			for place, sensor := range t.sensors {
				if h.faults.outOfReach(c, sensor) {
					places[i] = append(places[i], bound{int32(place), t.limits[place]})
				}
			}
		}
		h.unknown[c] = places
	}
	return places
}
