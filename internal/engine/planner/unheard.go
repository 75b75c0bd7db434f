package planner

import (
	"slices"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// A sensor that has been heard once reports by itself if it leaves its limits. Until then, or until it is given up, no verdict may rest on them.
// One that is read on demand reports nothing by itself, so it is heard only by a value, and for a query with a floor only by a read since then.

// hearing is a lane's last look for such sensors.
type hearing struct {
	// These have one for each set, from the first look on.
	sensors [][]int32
	unheard []tally.Unheard
	// awaited says that some are not left to readEnough, which sees to a connected station's on-demand sensors.
	awaited bool
	// It stands until next, for the queries with this floor.
	next, floor clock.Time
}

// heardEnough holds back a query that limits alone would settle, for at most half its deadline.
func (pr *Prober) heardEnough(now clock.Time, l *lane, w *waiter) bool {
	if !w.settledByLimits() {
		return true
	}
	if pr.tryUnheard(now, l, clock.Never); !l.hearing.awaited || w.ReplyBy.Sub(now) < w.deadline()/2 {
		return true
	}
	w.notBefore = now
	return false
}

// countUnheard brings a deciding round's groups up to date, and reports whether any has changed.
// It must come before their evidence is read, which may be what has just shown a limit to be false.
func (pr *Prober) countUnheard(now clock.Time, r *round) (changed bool) {
	if !r.decides {
		return false
	}
	floor := clock.Never
	if r.lane.floored {
		floor = r.floor
	}
	pr.tryUnheard(now, r.lane, floor)
	changed = !slices.EqualFunc(r.unheard, r.lane.hearing.unheard, func(a, b tally.Unheard) bool { return a.Sensors == b.Sensors })
	r.unheard = append(r.unheard[:0], r.lane.hearing.unheard...)
	return changed
}

func (r *round) unheardIn(g *group) tally.Unheard {
	if r.unheard == nil {
		return tally.Unheard{}
	}
	return r.unheard[g.index]
}

// awaitsUnheard reports whether some waiter's verdict needs only those sensors.
func (r *round) awaitsUnheard() bool {
	for i, u := range r.unheard {
		if u.Sensors > 0 && slices.ContainsFunc(r.waiters, func(w *waiter) bool { return w.withholds(r, &r.groups[i]) }) {
			return true
		}
	}
	return false
}

// tryUnheard renews a lane's hearing, and probes the periodic sensors that nobody has tried.
func (pr *Prober) tryUnheard(now clock.Time, l *lane, floor clock.Time) {
	h := &l.hearing
	if h.sensors == nil || floor != h.floor {
		*h = hearing{unheard: make([]tally.Unheard, len(l.layouts)), floor: floor}
		for _, set := range l.layouts {
			h.sensors = append(h.sensors, set.members)
		}
	} else if now < h.next {
		return
	}
	h.awaited, h.next = false, now
	room := api.MaxBlockers
	for i, sensors := range h.sensors {
		h.sensors[i], h.unheard[i] = nil, tally.Unheard{}
		for _, sensor := range sensors {
			if !pr.isUnheard(now, sensor, floor) {
				continue
			}
			state := pr.store.Sensor(sensor)
			h.sensors[i], h.next = append(h.sensors[i], sensor), h.next.Add(workWeight*sensorTime)
			one := tally.Unheard{Sensors: 1, Terms: l.Term(sensor, state.Limits)}
			if room--; room >= 0 || h.unheard[i].Sensors == 0 {
				one.Named = []tally.Blocker{pr.nameUnheard(now, sensor)}
			}
			h.unheard[i].Join(l.Arithmetic, one)
			periodic, synced := pr.store.SampleGroup(state.SampleGroup).Kind == wire.Periodic, pr.store.Station(pr.store.StationOf(sensor)).Synced
			if h.awaited = h.awaited || periodic || !synced; periodic && synced && !pr.store.Probe(sensor).Sent {
				pr.probe(now, now, sensor)
			}
		}
	}
}

func (pr *Prober) nameUnheard(now clock.Time, sensor int32) tally.Blocker {
	station := pr.store.StationOf(sensor)
	b := tally.Blocker{Sensor: pr.store.Inventory.ID(sensor), Station: pr.store.Station(station).Name}
	if at, since := pr.store.SilentAt(station); now >= at {
		b.SilentMs = max(0, now.Sub(since).Milliseconds())
	}
	return b
}

func (pr *Prober) isUnheard(now clock.Time, sensor int32, floor clock.Time) bool {
	state := pr.store.Sensor(sensor)
	unheard := !state.Heard && !state.TriedInVain(now)
	if state.Heard && pr.store.SampleGroup(state.SampleGroup).Kind != wire.Periodic {
		if unheard = gaveNoValue(state) && state.OnTrial(now); !unheard && floor != clock.Never {
			view := pr.store.View(state.SampleGroup, evidence.Instant{At: now})
			unheard = !measuredSince(&view, sensor, floor)
		}
	}
	return unheard && !state.OutOfService && now.Sub(state.SilentSince) < evidence.Overdue && !pr.store.Lost(now, pr.store.StationOf(sensor))
}
