package check

import (
	"math"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
)

// rateTrusted is how long a declared rate may stand in for samples that are not known.
const rateTrusted = 5 * time.Second

// spell is a run of one sensor's samples that are all bad, or all beyond the same limit.
type spell struct {
	period
	// least and most are the sensor's limits, stretched to hold the nearest of those readings and the farthest.
	least, most span
	outside     bool
}

// findSpells looks at every sample up to the last reply.
func (j *judge) findSpells() {
	var end time.Duration
	for i := range j.trials {
		end = max(end, j.trials[i].Received, j.trials[i].Sent+j.trials[i].deadline())
	}
	j.spells = make([][]spell, len(j.Truth))
	sensors := make([]int, len(j.Truth))
	for i := range sensors {
		sensors[i] = i
	}
	inParallel(sensors, func(i int) { j.spells[i] = j.spellsOf(i, end) })
}

func (j *judge) spellsOf(sensor int, end time.Duration) (spells []spell) {
	spec, truth := &j.Inventory.List()[sensor], &j.Truth[sensor]
	limits := span{spec.Limits.Lo, spec.Limits.Hi}
	for k := range truth.SampleAt(end, spec.Period) + 1 {
		v := truth.At(k)
		if limits.low <= v && v <= limits.high {
			continue
		}
		from := truth.TakenAt(k, spec.Period)
		next := spell{period{from, truth.TakenAt(k+1, spec.Period)}, limits, limits, math.Abs(v) <= math.MaxFloat32}
		if k == 0 {
			next.from = 0
		}
		if next.outside {
			next.least = span{min(v, limits.low), max(v, limits.high)}
			next.most = next.least
		}
		last := len(spells) - 1
		if !next.outside && last >= 0 && spells[last].until == next.from {
			// A bad reading does not end the stretch of the one before.
			if next.most = spells[last].most; !spells[last].outside {
				spells[last].until = next.until
				continue
			} else if j.wasTold(int32(sensor), spells[last].period) {
				next.least = spells[last].least
			}
		}
		if last < 0 || spells[last].until != next.from || spells[last].outside != next.outside || (spells[last].most.low < limits.low) != (next.most.low < limits.low) {
			spells = append(spells, next)
			continue
		}
		s := &spells[last]
		s.until, s.least, s.most = next.until, s.least.either(next.least), s.most.hull(next.most)
	}
	return spells
}

// wasTold reports whether a spell ended with time enough, and no fault in the way, for the servers to know of it.
func (j *judge) wasTold(sensor int32, spell period) bool {
	end := j.faults.widened(spell.until-j.Inventory.List()[sensor].Latency-recovery, spell.until)
	return spell.from <= end.from && !j.faults.excuses(end.from, end.until) && !j.struck(sensor, end)
}

func (j *judge) struck(sensor int32, during period) bool {
	return slices.ContainsFunc(j.faults.field, func(f fieldFault) bool {
		return f.struck[sensor] && (period{f.from, f.until + j.Inventory.List()[sensor].Period}).touches(during)
	})
}

// holdUnread gives an on-demand sensor's bad samples the last good value, since nobody need have read them.
func (j *judge) holdUnread() {
	j.Truth = slices.Clone(j.Truth)
	for i := range j.Truth {
		if j.Inventory.List()[i].Read != inventory.OnDemand || j.spells[i] == nil {
			continue
		}
		values := slices.Clone(j.Truth[i].Values)
		for k := 1; k < len(values); k++ {
			if !(math.Abs(values[k]) <= math.MaxFloat32) {
				values[k] = values[k-1]
			}
		}
		j.Truth[i].Values = values
	}
}

// unreadable adds to the sensors that are not prompt those whose readings are bad or out of range around the query.
func (h hearing) unreadable(in *instantSearch, t *track, unknown []bound) []bound {
	around := h.faults.widened(in.Sent-recovery, in.Sent+in.deadline())
	for _, place := range t.spoiled {
		for _, s := range h.spells[t.sensors[place]] {
			if s.touches(around) {
				unknown = with(unknown, bound{place, s.most})
			}
		}
	}
	return unknown
}

// knownSpoiled is the sensors that have read badly, or outside their limits, for so long and with no fault in the way, that every server must know.
// An on-demand sensor is never among them, since no query may have needed it.
func (h hearing) knownSpoiled(in *instantSearch, t *track) (known []bound) {
	if !in.ordered() || in.excused {
		return nil
	}
	for _, place := range t.spoiled {
		sensor := t.sensors[place]
		lately := h.faults.widened(in.Sent-h.Inventory.List()[sensor].Latency-recovery, in.Received)
		for _, s := range h.spells[sensor] {
			told := lately
			if !s.outside && !math.IsInf(h.Inventory.List()[sensor].MaxRate, 1) {
				told.from -= rateTrusted // A sensor that holds no promise tells nobody, and its rate stands in meanwhile.
			}
			// A stretch that the servers have heard of stands throughout the bad readings that follow, whatever is cut.
			stands := !s.outside && s.least != t.limits[place] && s.covers(h.faults.widened(in.Sent, in.Received))
			if h.Inventory.List()[sensor].Read == "" && (stands || s.covers(told) && !h.struck(sensor, lately)) {
				known = append(known, bound{place, s.least})
			}
		}
	}
	return known
}

// judgeNaming requires a reply to name the sensors that are out of range, unless its list is full.
func (h hearing) judgeNaming(in *instantSearch) {
	for _, t := range h.tracks {
		for _, b := range h.knownSpoiled(in, t) {
			if id := h.Inventory.List()[t.sensors[b.place]].ID; b.span != t.limits[b.place] && len(in.Reply.OutOfRange) < api.MaxBlockers && !slices.Contains(in.Reply.OutOfRange, id) {
				h.offences.add(in.trial, dropped, "%s reads outside its limits, and is not named", id)
			}
		}
	}
}
