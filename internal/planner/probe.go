package planner

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/evidence"
)

const (
	// probeBackoff is how long a probe that got no usable reply is left before another is tried.
	probeBackoff = 2 * time.Second
	// smallDoubt is as long as a probe may be made to wait at the sensor, for a sample that may have begun.
	smallDoubt = 10 * time.Millisecond
)

// probe asks a sensor for its samples from the instant on.
func (p *Planner) probe(now, instant clock.Time, sensor int32) { p.probeAfter(now, instant, sensor, 0) }

func (p *Planner) probeAfter(now, instant clock.Time, sensor int32, wait time.Duration) {
	sampleGroup := p.store.Sensors[sensor].SampleGroup
	current := p.store.View(sampleGroup, evidence.Instant{At: now, Hidden: p.confirmed.Hidden})
	then := p.store.View(sampleGroup, evidence.Instant{At: instant})
	request := evidence.ProbeRequest{Sensor: sensor, From: then.Of(sensor).First, Through: current.Begun()}
	if p.store.Layout.RequestOf(sensor) == nil {
		request.Wait = wait
	}
	// Asking again for a sample that was already probed would tell nothing, however long the next one may be in coming.
	if last := &p.store.Probes[sensor]; current.Doubt < smallDoubt || last.Sent && last.Through >= request.Through {
		request.Through = current.Last
	}
	if current.Known && p.store.NoteProbe(now, request) {
		p.Requests.Probes = append(p.Requests.Probes, request)
	}
}

// roundTrip is the typical time that a probe takes. The sensor's station must be in step.
func (p *Planner) roundTrip(sensor int32) time.Duration {
	return 2*p.store.Sensors[sensor].Lag + p.store.Stations[p.store.StationOf(sensor)].Process.RoundTrip
}
