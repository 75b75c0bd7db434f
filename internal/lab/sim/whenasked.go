package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/sensor"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// longestRead is how long a station waits for a when-asked device, as for a real one.
const longestRead = 5 * time.Second

// AskedRead is a request to a when-asked device, on its station's sampling clock, and the sample of its series that the reply gave.
type AskedRead struct {
	// Previous is the request before it, or -Never if there has been none since the sensor was enrolled afresh.
	Requested, Previous clock.Time
	Sample              int64
}

type whenAsked struct {
	*sensor.WhenAsked
	spec             wire.Spec
	request          *askedRequest
	previous, latest clock.Time
}

// askedRequest is the when-asked sensors that one contact reads. Each has a line to itself.
type askedRequest struct {
	sensors []int
	// enrolment is the site's. Another ends a read that is under way.
	enrolment uint32
	busy      bool
	took      time.Duration
}

func (s *site) groupWhenAsked(sensorList []wire.Spec) {
	if !slices.ContainsFunc(sensorList, wire.Spec.WhenAsked) {
		return
	}
	for _, group := range source.Group(sensorList) {
		request := &askedRequest{sensors: group.Sensors, enrolment: s.enrolment}
		for i := 0; i < len(group.Sensors) && group.WhenAsked; i++ {
			s.devices[group.Sensors[i]].whenAsked.request = request
		}
	}
}

// readWhenAsked does what package driver does with a probe.
func (f *Field) readWhenAsked(station int, r *askedRequest, probe *wire.Command) {
	s, accounts := &f.sites[station], f.meter.stations[station].sensors
	all := make([]*sensor.WhenAsked, len(r.sensors))
	for i, index := range r.sensors {
		all[i] = s.devices[index].whenAsked.WhenAsked
	}
	standing, free := sensor.Serve(probe, all)
	if len(standing) > 0 && (free != clock.Never || !r.busy) {
		f.during(station, r, 0, func() {
			for _, i := range standing {
				f.reportAsked(station, r, r.sensors[i])
			}
		})
	}
	if free != clock.Never && !r.busy {
		dearest := slices.MaxFunc(r.sensors, func(a, b int) int { return cmp.Compare(accounts[a].cost, accounts[b].cost) })
		f.meter.command(station, &wire.Command{Sensor: uint16(dearest), Probe: true})
		r.busy = true
		f.during(station, r, max(0, free.Sub(f.now.Add(-s.phase))), func() { f.request(station, r) })
	}
}

func (f *Field) request(station int, r *askedRequest) {
	s := &f.sites[station]
	requested, latency, cut := f.now.Add(-s.phase), time.Duration(0), false
	var renewed []int
	for _, index := range r.sensors {
		d := &s.devices[index]
		if !d.whenAsked.Keeps(requested) {
			d.whenAsked.Requested(requested)
			renewed, d.whenAsked.previous, d.whenAsked.latest = append(renewed, index), d.whenAsked.latest, requested
		}
		latency, cut = max(latency, d.latency), cut || d.cut || d.series == nil
	}
	oneWay := func() time.Duration {
		return time.Duration(float64(latency) / 2 * math.Exp(delaySigma*f.random.NormFloat64()))
	}
	there := oneWay()
	if r.took = max(1, there+oneWay()); cut || r.took > longestRead {
		f.during(station, r, longestRead, func() { r.busy = false })
		return
	}
	f.during(station, r, r.took, func() {
		for _, index := range renewed {
			d := &s.devices[index]
			read := AskedRead{requested, d.whenAsked.previous, requested.Add(there).Sample(d.period)}
			if d.whenAsked.Answered(d.valueOf(read.Sample), 0); f.config.Answered != nil {
				f.config.Answered(s.Name, d.whenAsked.spec, read)
			}
		}
		r.busy = false
		for _, index := range r.sensors {
			f.reportAsked(station, r, index)
		}
	})
}

func (f *Field) reportAsked(station int, r *askedRequest, index int) {
	f.meter.report(station, uint16(index), false)
	f.host.Read(f.now, station, f.sites[station].devices[index].whenAsked.Report(uint16(index)), max(r.took, 1))
}

// during does something after a time, if the request is still the station's.
func (f *Field) during(station int, r *askedRequest, after time.Duration, do func()) {
	f.wheel.Add(f.now.Add(after), event{kind: call, do: func() {
		if f.sites[station].enrolment == r.enrolment {
			do()
		}
	}})
}
