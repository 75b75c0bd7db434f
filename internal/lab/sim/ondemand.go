package sim

import (
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
)

// read has an on-demand sensor give the samples from the probe's instant to its arrival. Exact values that all
// hold at one instant, which a valid run demands, could not otherwise be had where a round trip nears the period.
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
	report := d.onDemand.Report(e.sensor, k, d.valueOf(k))
	for j := k - 1; j >= max(e.command.From, k-int64(evidence.Memory/d.period)); j-- {
		report.Values = slices.Insert(report.Values, 0, d.valueOf(j))
	}
	f.carry(station, event{kind: readArrives, sensor: e.sensor, askedAt: e.askedAt, report: report})
}
