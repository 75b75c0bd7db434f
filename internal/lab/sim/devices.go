package sim

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/base/prefetch"
	"halden.example/bracket/internal/field/sensor"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// delaySigma is the spread of the log-normal factor on every delay between a sensor and its station.
const delaySigma = 0.25

// device is a simulated sensor. Its series is nil, and it never speaks,
// if the servers' inventory puts a sensor on a station where the workload has none, or has it read on demand from a real device.
type device struct {
	// Only one of these three is set.
	sensor    *sensor.Sensor
	onDemand  *sensor.OnDemand
	whenAsked *whenAsked
	series    *workload.Series
	// reads is nil unless the station reads the device itself.
	reads Reads
	// period is what the sensor list asks for, and truePeriod that of the series.
	period, truePeriod time.Duration
	taken              int64
	latency            time.Duration
	id                 int32
	cut                bool
	// A linked device's samples are taken by a unit.
	linked bool
}

type eventKind uint8

const (
	// sampleDue is for a sensor and those after it in the sensor list that have the same period.
	sampleDue eventKind = iota
	signalArrives
	reportArrives
	readArrives
	readEnds
	commandArrives
	call
)

type event struct {
	kind      eventKind
	sensor    uint16
	station   int32
	enrolment uint32
	promise   uint32
	sample    int64
	askedAt   clock.Time
	report    *wire.Report
	command   *wire.Command
	do        func()
}

// driver is the field as its stations see it.
type driver struct{ *Field }

func (f driver) Sampling(station int, now clock.Time) clock.Time {
	return now.Add(-f.sites[station].phase)
}

func (f driver) Command(station int, c *wire.Command) {
	if s := &f.sites[station]; s.hub != nil && s.hub.Has(0, c.Sensor) {
		f.meter.relayed(station, c)
		s.hub.Command(f.now.Add(-s.phase), 0, c)
		return
	}
	if d := &f.sites[station].devices[c.Sensor]; d.whenAsked != nil && d.series != nil {
		f.readWhenAsked(station, d.whenAsked.request, c)
		return
	}
	f.meter.command(station, c)
	carried := *c
	f.carry(station, event{kind: commandArrives, sensor: c.Sensor, command: &carried, askedAt: f.now})
}

func (f driver) Enrol(station int, sensorList []wire.Spec, kept []int) {
	s := &f.sites[station]
	defer f.enrolLinked(station, sensorList, kept)
	defer s.groupWhenAsked(sensorList)
	old := s.devices
	s.devices = make([]device, len(sensorList))
	s.enrolment, s.kept = s.enrolment+1, kept
	if len(sensorList) == 0 {
		return // The meter keeps the old sensor list, to price the probes that are still sent to it.
	}
	accounts := make([]sensorAccount, len(sensorList))
	oldAccounts := f.meter.stations[station].sensors
	f.meter.stations[station].sensors = accounts
	for i, spec := range sensorList {
		d := &s.devices[i]
		k := f.now.Add(-s.phase).Sample(spec.Period)
		if kept[i] >= 0 {
			*d, accounts[i] = old[kept[i]], oldAccounts[kept[i]]
			if d.sensor != nil {
				d.sensor.Renumber(uint16(i))
			}
		} else {
			*d, accounts[i] = f.newDevice(s, uint16(i), spec), sensorAccount{cost: bareCost, period: spec.Period}
		}
		if d.series != nil {
			declared := f.config.Inventory.At(d.id)
			accounts[i].cost, accounts[i].quantity = declared.Cost, declared.Quantity
		}
		// A new sensor has a value from the start. Its signal would be long overdue, so it sends none.
		if signal, ok := f.take(station, uint16(i), k); ok && kept[i] >= 0 {
			f.signal(station, uint16(i), signal)
		}
		if d.sensor != nil && (i == 0 || spec.Period != sensorList[i-1].Period) {
			f.scheduleSample(station, uint16(i), k+1)
		}
	}
}

func (f *Field) newDevice(s *site, index uint16, spec wire.Spec) device {
	d := device{period: spec.Period, taken: math.MinInt64}
	switch id, ok := f.config.Inventory.Find(spec.ID); {
	case !ok || spec.Kind == wire.Live && !spec.WhenAsked():
	case f.config.Wired != nil:
		d.id, d.truePeriod = id, spec.Period
		d.series, d.reads = f.config.Wired(s.Name, spec)
		f.afflict(&d)
	case s.First <= id && id < s.End:
		d.id, d.series, d.truePeriod = id, &f.config.Truth[id], f.config.Inventory.Numbers(id).Period
		if f.afflict(&d); f.config.Reads != nil {
			d.reads = f.config.Reads[id]
		}
	}
	if spec.WhenAsked() {
		d.whenAsked = &whenAsked{WhenAsked: sensor.NewWhenAsked(spec), spec: spec, latest: -clock.Never}
		return d
	}
	if d.reads != nil {
		spec.MaxRate = math.Inf(1) // As for a real device, only the station checks the rate.
	}
	if spec.Kind == wire.Periodic {
		d.sensor, d.linked = sensor.New(index, spec), source.FeedingOf(spec).OwnClock
	} else {
		d.onDemand = sensor.NewOnDemand(spec)
	}
	return d
}

func (f *Field) scheduleSample(station int, first uint16, k int64) {
	s := &f.sites[station]
	f.wheel.Add(clock.StartOf(k, s.devices[first].period).Add(s.phase),
		event{kind: sampleDue, station: int32(station), sensor: first, enrolment: s.enrolment, sample: k})
}

// take hands a sensor sample k, and sends its push. If it makes none, take returns its signal.
func (f *Field) take(station int, index uint16, k int64) (signal wire.Signal, signals bool) {
	d := &f.sites[station].devices[index]
	if d.series == nil || d.sensor == nil || d.linked || k <= d.taken {
		return wire.Signal{}, false
	}
	if d.reads != nil {
		f.beginRead(station, index, k)
		return wire.Signal{}, false
	}
	d.taken = k
	signal, push := d.sensor.Sample(k, d.valueOf(k))
	if push != nil {
		f.meter.report(station, index, true)
		f.carry(station, event{kind: reportArrives, sensor: index, report: push})
	}
	return signal, push == nil
}

func (d *device) valueOf(k int64) float64 {
	if d.period != d.truePeriod {
		k = clock.StartOf(k, d.period).Sample(d.truePeriod)
	}
	return d.series.At(k)
}

// carry sends a message between a sensor and its station, either way.
func (f *Field) carry(station int, e event) {
	s := &f.sites[station]
	d := &s.devices[e.sensor]
	if d.cut || d.series == nil {
		return
	}
	if e.station, e.enrolment = int32(station), s.enrolment; d.reads != nil {
		f.wheel.Add(f.now, e)
		return
	}
	f.wheel.Add(f.now.Add(OneWay(d.latency, f.random)), e)
}

// OneWay draws the delay of one message, for a sensor with that typical round trip.
func OneWay(trip time.Duration, random *rand.Rand) time.Duration {
	return time.Duration(float64(trip) / 2 * math.Exp(delaySigma*random.NormFloat64()))
}

// prefetch asks for what a signal will touch. A large field is far larger than any cache.
func (f *Field) prefetch(e *event) {
	if e.kind == signalArrives {
		prefetch.Of(&f.sites[e.station])
		f.bare.PrefetchSignal(int(e.station), e.sensor)
	}
}

func (f *Field) handle(now clock.Time, e *event) {
	f.now = now
	if e.kind == call {
		e.do()
		return
	}
	station := int(e.station)
	s := &f.sites[station]
	if !s.renumber(e) || e.kind != sampleDue && len(f.faults.cut) > 0 && s.devices[e.sensor].cut {
		return
	}
	switch e.kind {
	case sampleDue:
		f.sampleRun(station, e.sensor, e.sample)
	case signalArrives:
		f.host.Signal(now, station, e.sensor, wire.Signal{Sample: e.sample, Promise: e.promise})
	case reportArrives:
		f.host.Report(now, station, e.report)
	case readArrives:
		f.host.Read(now, station, e.report, now.Sub(e.askedAt))
	case readEnds:
		f.endRead(station, e.sensor, e.sample)
	default:
		if s.devices[e.sensor].onDemand != nil {
			f.read(station, e)
		} else {
			f.obey(station, e.command)
		}
	}
}

// renumber reports whether an event still has a sensor. A message to or from one that the latest sensor list kept does.
func (s *site) renumber(e *event) bool {
	if e.enrolment == s.enrolment {
		return true
	}
	index := slices.Index(s.kept, int(e.sensor))
	if e.enrolment != s.enrolment-1 || e.kind == sampleDue || index < 0 {
		return false
	}
	if e.sensor = uint16(index); e.kind == reportArrives || e.kind == readArrives {
		e.report.Sensor = e.sensor
	} else if e.kind == commandArrives {
		e.command.Sensor = e.sensor
	}
	return true
}

func (f *Field) sampleRun(station int, first uint16, k int64) {
	devices := f.sites[station].devices
	end := first
	for ; int(end) < len(devices) && devices[end].period == devices[first].period; end++ {
		if d := &devices[end]; d.sensor != nil && d.series != nil {
			d.sensor.PrefetchSample(k)
			d.series.Prefetch(k)
		}
	}
	for i := first; i < end; i++ {
		if signal, ok := f.take(station, i, k); ok {
			f.signal(station, i, signal)
		}
	}
	f.scheduleSample(station, first, k+1)
}

func (f *Field) signal(station int, sensor uint16, signal wire.Signal) {
	f.meter.totals.Signals++
	f.carry(station, event{kind: signalArrives, sensor: sensor, sample: signal.Sample, promise: signal.Promise})
}

func (f *Field) obey(station int, c *wire.Command) {
	if c.Probe {
		f.meter.probeArrived(station, c)
	}
	if reply := f.sites[station].devices[c.Sensor].sensor.Obey(c); reply != nil {
		f.meter.report(station, c.Sensor, false)
		if f.sites[station].devices[c.Sensor].reads != nil {
			f.bare.Report(f.now, station, reply)
		} else {
			f.carry(station, event{kind: reportArrives, sensor: c.Sensor, report: reply})
		}
	}
}
