package engine

import (
	"math/bits"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/fetch"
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
			view.Fetch(sensor)
			if unvouched || probed || states {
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

// fetchArrivals looks up the frames' stations, and fetches what applying them reads.
func (e *Engine) fetchArrivals(batch []int32) {
	arrivals := e.intake.arrivals
	for _, i := range batch {
		fetch.Value(&arrivals[i])
	}
	for _, i := range batch {
		fetch.Value(arrivals[i].Frame)
	}
	for _, i := range batch {
		a := &arrivals[i]
		fetch.Slice(a.Reports)
		fetch.Slice(a.Promises)
		fetch.Slice(a.Health)
		fetch.Value(a.Vouch)
		var known bool
		if a.station, known = e.Grid.stations[a.Station]; !known {
			a.station = unknownStation
			continue
		}
		fetch.Value(&e.store.Inventory.Stations[a.station])
		fetch.Value(&e.store.Stations[a.station])
		fetch.Value(&e.links[a.station])
		fetch.Value(&e.revisions[a.station])
	}
	for _, i := range batch {
		if a := &arrivals[i]; a.station != unknownStation {
			e.store.FetchFor(a.station, a.Frame)
		}
	}
}

// fetchAnswers fetches what answering the frames reads.
func (e *Engine) fetchAnswers(arrivals []arrival) {
	fetch.Slice(arrivals)
	for i := range arrivals {
		if a := &arrivals[i]; a.accepted {
			fetch.Value(&e.links[a.station])
			fetch.Value(&e.store.Stations[a.station])
			fetch.Value(&e.store.Inventory.Stations[a.station])
			fetch.Slice(a.Reports)
		}
	}
	for i := range arrivals {
		a := &arrivals[i]
		for j := 0; j < len(a.Reports) && a.accepted; j++ {
			if a.Reports[j].Pushed {
				e.fetchContact(e.store.Inventory.Stations[a.station].First + int32(a.Reports[j].Sensor))
			}
		}
	}
}

// fetchLeases fetches what renewing the stations' leases reads.
func (e *Engine) fetchLeases(stations []int32) {
	for _, station := range stations {
		fetch.Value(&e.store.Stations[station])
		fetch.Value(&e.links[station])
	}
	for _, station := range stations {
		bank := e.store.Stations[station].FirstBank
		fetch.Value(&e.store.Banks[bank])
		fetch.Value(&e.needs[bank])
		fetch.Value(&e.deadlines[bank])
	}
}

func (e *Engine) fetchContact(sensor int32) {
	e.store.Sensors[sensor].Fetch()
	fetch.Value(&e.store.Inventory.Sensors[sensor].Cost)
	fetch.Value(&e.probes[sensor])
}
