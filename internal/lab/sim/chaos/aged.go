package chaos

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/interval"
)

// agesOf returns what gives a seed's queries their ages. It has dice of its own, so that the seed keeps its site and its faults.
func agesOf(seed uint64) func(api.Request) api.Request {
	d := dice{rand.New(rand.NewPCG(seed, 7))}
	share, usual := oneOf(d, 0.3, 0.7, 1, 1), oneOf(d, 300, 2000, 5000, 5000, api.MostAgeMs)
	return func(request api.Request) api.Request {
		if seed >= AgedSeeds && request.SampledAfter == "" && d.Float64() < share {
			request.MaxAgeMs = oneOf(d, usual, usual, usual, 1+d.IntN(6000))
		}
		return request
	}
}

// opens is the earliest instant that a reply which has just come may speak of.
func (w *World) opens(c *call, reply *api.Reply) time.Duration {
	opens := w.Records[c.number].Opens()
	if opens == c.sent {
		return opens
	}
	// No server can tell that its clock has stood still since its last check.
	opens = max(opens, c.firstLeft-w.timeLost-time.Duration(reply.InstantAgeMs)*time.Millisecond)
	if w.editions != nil {
		opens = max(opens, min(c.sent, w.editions.all[reply.InventoryVersion].From))
	}
	return opens
}

// ignored says which of a sensor's news an interval for an earlier sample does not allow for, if any.
func ignored(sensor *evidence.Sensor, sample int64, have interval.Interval) string {
	switch newest := sensor.Latest; {
	case sensor.Bad:
		return "a bad reading"
	case sensor.LatestSample <= sample:
	case sensor.ReadAt > sample && have.Hull(newest) != have:
		return "a report"
	case have.Hi < newest.Lo || have.Lo > newest.Hi:
		return "a vouch"
	}
	return ""
}

// shown is a term of a reply that came at a time.
type shown struct {
	term
	at time.Duration
}

// checkShown holds a term to those that earlier replies, from any server, gave for its sensor's later samples.
// It goes by what callers were told, since the newest band in a store need not be the narrowest.
func (w *World) checkShown(c *call, id string, t term, breachf func(format string, args ...any)) {
	if w.floor.shown == nil {
		w.floor.shown = map[string][]shown{}
	}
	known, recent := false, slices.DeleteFunc(w.floor.shown[id], func(s shown) bool { return s.at < w.Now()-2*evidence.Memory })
	for _, s := range recent {
		sameStart := s.incarnation == t.incarnation && s.process == t.process
		if sameStart && s.at < c.sent && s.first > t.last && (t.have.Hi < s.have.Lo || t.have.Lo > s.have.Hi) {
			breachf("backwards: sample %d of %s was put in %v, after sample %d in %v", t.last, id, t.have, s.first, s.have)
		}
		known = known || sameStart && s.first == t.first && s.have == t.have
	}
	if w.floor.shown[id] = recent; !known {
		w.floor.shown[id] = append(recent, shown{t, w.Now()})
	}
}

// checkNewest is for a reply whose instant is before its query was sent.
func checkNewest(parts []basis, breachf func(format string, args ...any)) {
	for _, b := range parts {
		for _, index := range slices.Sorted(maps.Keys(b.terms)) {
			if t := b.terms[index]; t.ignores != "" {
				breachf("contradicted: the interval of %s does not allow for %s since its instant", b.rows[index].ID, t.ignores)
			}
		}
	}
}
