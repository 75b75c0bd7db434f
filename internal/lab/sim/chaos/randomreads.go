package chaos

import (
	"slices"
	"time"

	"halden.example/bracket/internal/lab/sim"
)

// readLate has most stations read their periodic sensors themselves, as real ones do. Their values rest from
// healthy on, since only then is an exact answer owed at every instant.
func (d dice) readLate(site *Site, healthy time.Duration) {
	site.Reads = make([]sim.Reads, len(site.Truth))
	for _, station := range site.Inventory.Stations {
		if d.IntN(5) == 0 {
			continue
		}
		for i := station.First; i < station.End; i++ {
			sensor, truth := &site.Inventory.List()[i], site.Truth[i].Values
			if sensor.Read != "" {
				continue
			}
			site.Reads[i] = d.readsUntilRest(sensor.Period, healthy, truth, site.Readings[i].Values)
		}
	}
}

// readsDevices reports whether a station reads its periodic sensors itself.
func (site *Site) readsDevices(station string) bool {
	index, _ := site.Inventory.Station(station)
	own := site.Inventory.Stations[index]
	return site.Reads != nil && slices.ContainsFunc(site.Reads[own.First:own.End], func(r sim.Reads) bool { return r != nil })
}

// readsUntilRest draws the reads of one device, and has its values rest from healthy on.
func (d dice) readsUntilRest(period, healthy time.Duration, truth, readings []float64) sim.Reads {
	calm := int(healthy / period)
	for k := calm + 1; k < len(truth); k++ {
		truth[k], readings[k] = truth[calm], truth[calm]
	}
	return d.reads(period, len(truth), calm)
}

// reads draws a device that is first on a quick line, or waits for its turn, or is slow. Before sample calm, a reply may take periods.
func (d dice) reads(period time.Duration, samples, calm int) sim.Reads {
	share := func(of time.Duration, most float64) time.Duration {
		return time.Duration(float64(of) * most * d.Float64())
	}
	place, shuffle, stalls := share(period, oneOf(d, 0, 0.6)), oneOf(d, 0, 0.02, 0.2), oneOf(d, 0, 0.05, 0.9)
	trip := min(period/6, d.between(time.Millisecond, 150*time.Millisecond))
	reads := make(sim.Reads, samples)
	for k := 0; k < samples; k++ {
		asked, took := place+share(period, shuffle), trip/2+share(trip, 0.5)
		if k < calm-4 && d.Float64() < stalls {
			took = share(period, 3)
		}
		reads[k] = sim.Read{Asked: asked, Taken: asked + oneOf(d, 0, took, share(took, 1)), Answered: asked + took}
		for range (asked + took) / period {
			k++
			reads[k].Skipped = true
		}
	}
	for k := samples - 2; k >= 0; k-- {
		if reads[k].Skipped {
			reads[k].Taken = period + reads[k+1].Taken
		}
	}
	return reads
}
