package engine

import (
	"math/bits"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
	"halden.example/bracket/internal/wire"
)

// fetchBatch is how many parts, rounds or frames are fetched together. All that they need fits the nearest caches.
const fetchBatch = 32

// fetchReadings fetches what a tally of these members reads, and with states their state even if it does not.
func (e *Engine) fetchReadings(r *round, g *group, readings []reading, states bool) {
	for _, reading := range readings {
		p := &g.parts[reading.part]
		e.store.FetchBank(p.station, p.bank)
		fetch.Slice(g.members[p.first:p.end])
		fetch.Value(&e.links[p.station])
		fetch.Value(&e.newestProbes[p.bank])
		fetch.Value(&e.needs[p.bank])
		fetch.Value(&e.revisions[p.station])
	}
	for _, reading := range readings {
		p := &g.parts[reading.part]
		view, bank := e.store.View(p.bank, r.instant), &e.store.Banks[p.bank]
		unvouched := e.store.Stations[p.station].Vouched < clock.StartOf(view.Last, bank.Period) || view.First != view.Last
		probed := e.newestProbes[p.bank].covers(&view, r.instant)
		for rest := reading.members; rest != 0; rest &= rest - 1 {
			sensor := g.members[int(p.first)+bits.TrailingZeros32(rest)]
			if view.Fetch(sensor); unvouched || probed || states {
				fetch.Value(&e.probes[sensor])
			}
			if unvouched || bank.Troubled || states {
				e.store.Sensors[sensor].Fetch()
			}
		}
	}
}

// fetchRounds fetches what a look at these rounds reads if nothing has changed.
func (e *Engine) fetchRounds(rounds []*round) {
	for _, r := range rounds {
		fetch.Value(r.lane)
		fetch.Slice(r.groups)
		fetch.Slice(r.waiters)
	}
	for _, r := range rounds {
		fetch.Slice(r.groups[0].open)
		fetch.Value(r.waiters[0])
	}
}

// fetchLanes fetches what the opening of a round begins with.
func (e *Engine) fetchLanes(lanes []*lane) {
	for _, l := range lanes {
		fetch.Value(l)
	}
	for _, l := range lanes {
		fetch.Slice(l.waiters)
		fetch.Slice(l.layouts)
		fetch.Slice(l.kept)
		fetch.Value(l.question)
	}
}

// fetchFrames looks up the frames' stations, and fetches what accepting them reads.
func (e *Engine) fetchFrames(frames []wire.Frame, stations []int32) []int32 {
	for i := range frames {
		station, known := e.Grid.stations[frames[i].Station]
		if !known {
			station = unknownStation
		} else {
			fetch.Value(&e.store.Inventory.Stations[station])
			fetch.Value(&e.store.Stations[station])
			fetch.Value(&e.links[station])
			fetch.Value(&e.revisions[station])
			fetch.Value(&e.store.Upsets[station])
			fetch.Slice(frames[i].Reports)
		}
		stations = append(stations, station)
	}
	return stations
}

func (e *Engine) fetchStation(station int32, f *wire.Frame) {
	state := &e.store.Stations[station]
	fetch.Slice(e.deadlines[state.FirstBank:state.EndBank])
	fetch.Slice(e.store.Banks[state.FirstBank:state.EndBank])
	fetch.Slice(e.needs[state.FirstBank:state.EndBank])
	e.store.FetchFor(station, f)
}

func (e *Engine) fetchContact(sensor int32) {
	e.store.Sensors[sensor].Fetch()
	fetch.Value(&e.store.Inventory.Sensors[sensor].Cost)
	fetch.Value(&e.probes[sensor])
}
