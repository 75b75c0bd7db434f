package engine

import (
	"slices"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine/plan"
)

// launch sends a plan's probes, or gives them turns.
func (e *Engine) launch(now, instant clock.Time, chosen []plan.Candidate) {
	turns := e.pacer.Plan(now, e.pending, e.load.strain())
	for batch := range slices.Chunk(chosen, fetchBatch) {
		for _, c := range batch {
			e.fetchContact(c.Sensor)
		}
		for _, c := range batch {
			e.probe(now, instant, turns.Next(), c.Sensor)
		}
	}
}

// depart sends the probes that are due, apart from any that a report or a snapshot has made needless.
func (e *Engine) depart(now clock.Time) {
	for batch := range slices.Chunk(e.pacer.Due(now), fetchBatch) {
		for _, d := range batch {
			e.fetchContact(d.Sensor)
		}
		for _, d := range batch {
			if e.probes[d.Sensor].waiting {
				e.sendProbe(now, d)
			}
		}
	}
}
