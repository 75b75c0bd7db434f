package sim

import (
	"halden.example/bracket/internal/clock"
)

// read has an on-demand sensor give the sample that is current when a probe arrives. It keeps no earlier ones.
func (f *Field) read(station int, e *event) {
	s := &f.sites[station]
	d := &s.devices[e.sensor]
	k := f.now.Add(-s.phase).Sample(d.period)
	// A server in doubt about the clock may ask for a sample that is about to begin. Its station would wait for that.
	if k < e.command.Through {
		begins := clock.StartOf(e.command.Through, d.period).Add(s.phase)
		e.askedAt, e.enrolment = e.askedAt.Add(begins.Sub(f.now)), s.enrolment
		f.wheel.Add(begins, *e)
		return
	}
	f.meter.probeArrived(station, e.command)
	f.meter.report(station, e.sensor, false)
	f.carry(station, event{kind: readArrives, sensor: e.sensor, askedAt: e.askedAt, report: d.onDemand.Report(e.sensor, k, k, d.valueOf(k))})
}
