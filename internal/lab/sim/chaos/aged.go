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
