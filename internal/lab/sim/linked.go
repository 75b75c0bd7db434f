package sim

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/field/hub"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/sensorlink"
)

// A sensor whose source is sensor:// runs as the production device, and exchanges real datagrams with the production hub.

// SensorLink is how devices and their network behave. It may be changed at any time, and the zero value is a sound network.
type SensorLink struct {
	// Remote leaves the devices to other processes, whose datagrams come through Hear. It must be set from the start.
	Remote    bool
	KeepAlive time.Duration
	// These are chances for each datagram. One that is held up takes up to Longest more.
	Loss, Repeats, HoldUps float64
	// These are chances each time that a device has spoken. A stop or a pause lasts up to Longest, and in a pause its clock runs on.
	Restarts, Moves, Stops, Pauses float64
	Longest                        time.Duration
	// Took, unless it is nil, is told when a device takes a sample, on its station's sampling clock.
	Took func(sensor int32, sample int64, at clock.Time)
}

// unit is one device. It outlasts its station's restarts.
type unit struct {
	*sensorlink.Device
	field   *Field
	station int
	name    string
	// sensors gives the index in the sensor list of each point, and listed the points in the order of the last setup.
	sensors map[string]uint16
	listed  []string
	free    bool
	address int
	// connection is nil unless the device is remote, and has been heard.
	connection hub.Path
	// Its clock read zero at origin, and runs at pace.
	origin                clock.Time
	pace                  float64
	wakeAt, frozenThrough clock.Time
}

// path reaches a unit only while it keeps its address.
type path struct {
	unit    *unit
	address int
}

func (p path) SpeaksFor(device string) bool { return device == p.unit.name }

func (p path) Send(datagram []byte) {
	u := p.unit
	var deliver func()
	deliver = func() {
		if f := u.field; f.now < u.frozenThrough {
			f.at(u.frozenThrough, deliver)
		} else if u.address == p.address {
			u.receive(datagram)
		}
	}
	u.carry(datagram, deliver)
}

func (u *unit) receive(datagram []byte) {
	if u.connection != nil {
		u.connection.Send(datagram)
		return
	}
	u.Receive(u.clock(), datagram)
	u.run()
}

func (u *unit) say(datagram []byte) {
	f, from := u.field, path{u, u.address}
	u.carry(datagram, func() {
		if s := &f.sites[u.station]; s.hub != nil {
			s.hub.Receive(f.now.Add(-s.phase), from, datagram)
		}
	})
}

func (f *Field) at(t clock.Time, do func()) { f.wheel.Add(t, event{kind: call, do: do}) }

func (f *Field) chance(p float64) bool { return p > 0 && f.random.Float64() < p }

// enrolLinked must follow the rest of Enrol.
func (f *Field) enrolLinked(station int, sensorList []wire.Spec, kept []int) {
	s := &f.sites[station]
	for _, u := range s.units {
		clear(u.sensors)
	}
	for i, spec := range sensorList {
		from, linked := source.FedOf(spec.Source).(source.Linked)
		if !linked || s.devices[i].series == nil {
			continue
		}
		if s.units[from.Device] == nil {
			u := &unit{field: f, station: station, name: string(from.Device), sensors: map[string]uint16{}, wakeAt: f.now, frozenThrough: f.now}
			s.units[from.Device] = u
			if !f.config.SensorLink.Remote {
				u.start()
				f.at(f.now, u.run)
			}
		}
		s.units[from.Device].sensors[from.Point] = uint16(i)
	}
	if s.hub == nil && len(s.units) > 0 {
		s.hub = hub.New(hub.Config{Stations: 1, Host: siteHost{f, station}, Seed: f.random.Uint64(), Warn: func(error) {}})
		kept = slices.Repeat([]int{-1}, len(kept))
	}
	if s.hub != nil {
		s.hub.Enrol(f.now.Add(-s.phase), 0, sensorList, kept)
	}
}

// tickHubs must follow the host's Tick, which returned next.
func (f *Field) tickHubs(next clock.Time) clock.Time {
	for i := range f.sites {
		if s := &f.sites[i]; s.hub != nil {
			next = min(next, s.hub.Tick(f.now.Add(-s.phase)).Add(s.phase))
		}
	}
	return next
}

func (u *unit) start() {
	f := u.field
	device, err := sensorlink.NewDevice(sensorlink.Config{Name: u.name, KeepAlive: f.config.SensorLink.KeepAlive, Nonce: f.random.Uint32(), Read: u.read})
	if err != nil {
		panic(err)
	}
	u.Device, u.origin, u.pace = device, f.now, 1+(2*f.random.Float64()-1)/1000
}

func (u *unit) clock() time.Duration {
	return time.Duration(float64(u.field.now.Sub(u.origin)) * u.pace)
}

func (u *unit) read(point string) (value float64, age time.Duration) {
	index, listed := u.sensors[point]
	if !listed {
		return math.NaN(), 0
	}
	s := &u.field.sites[u.station]
	d := &s.devices[index]
	// A device measures the present value, whichever sample it takes that to be.
	k := u.field.now.Add(-s.phase).Sample(d.period)
	if took := u.field.config.SensorLink.Took; took != nil {
		took(d.id, k, u.field.now.Add(-s.phase))
	}
	return d.valueOf(k), 0
}

func (u *unit) run() {
	f := u.field
	if f.now < u.frozenThrough {
		f.at(u.frozenThrough, u.run)
		return
	}
	spoke := false
	for datagram := u.Next(u.clock()); datagram != nil; datagram = u.Next(u.clock()) {
		spoke = true
		u.say(datagram)
	}
	if spoke {
		u.suffer()
	}
	if wake := max(f.now, u.frozenThrough).Add(u.Wake(u.clock() + max(0, u.frozenThrough.Sub(f.now)))); wake < u.wakeAt || u.wakeAt <= f.now {
		u.wakeAt = wake
		f.at(wake, func() {
			if u.wakeAt == wake {
				u.run()
			}
		})
	}
}

func (u *unit) suffer() {
	f, link := u.field, u.field.config.SensorLink
	switch {
	case f.chance(link.Restarts):
		u.start()
	case f.chance(link.Moves):
		u.address++
	case f.chance(link.Stops):
		lost := f.aWhile()
		u.frozenThrough, u.origin = f.now.Add(lost), u.origin.Add(lost)
	case f.chance(link.Pauses):
		u.frozenThrough = f.now.Add(f.aWhile())
	}
}

// aWhile draws evenly on a log scale.
func (f *Field) aWhile() time.Duration {
	return time.Duration(float64(f.config.SensorLink.Longest) * math.Pow(300, -f.random.Float64()))
}

// state is the worst of its sensors'.
func (u *unit) state() (cut bool, latency time.Duration) {
	s := &u.field.sites[u.station]
	for _, index := range u.sensors {
		cut, latency = cut || s.devices[index].cut, max(latency, s.devices[index].latency)
	}
	return cut || s.cut, latency
}

// carry sends a datagram either way.
func (u *unit) carry(datagram []byte, deliver func()) {
	f, link := u.field, u.field.config.SensorLink
	u.price(datagram)
	cut, latency := u.state()
	for again := !cut && !f.chance(link.Loss); again; again = f.chance(link.Repeats) {
		delay := time.Duration(float64(latency) / 2 * math.Exp(delaySigma*f.random.NormFloat64()))
		if f.chance(link.HoldUps) {
			delay += f.aWhile()
		}
		f.at(f.now.Add(delay), func() {
			if cut, _ := u.state(); !cut {
				deliver()
			}
		})
	}
}

// price counts each probe, each report that answers none, and each band but the first for a report, as a contact.
// Signals that are not free cost as much as a vouch, and so does an ask that is sent by itself.
func (u *unit) price(datagram []byte) {
	m, err := sensorwire.Parse(datagram)
	if err != nil {
		panic(err)
	}
	meter := u.field.meter
	meter.totals.Datagrams, meter.totals.DatagramBytes = meter.totals.Datagrams+1, meter.totals.DatagramBytes+uint64(len(datagram))
	if m.Kind == sensorwire.Setup {
		u.listed, u.free = nil, m.Free
		for _, p := range m.Points {
			u.listed = append(u.listed, p.Name)
		}
	}
	for _, p := range m.Probes {
		u.charge(p.Point, func(i uint16) { meter.command(u.station, &wire.Command{Sensor: i, Probe: true}) })
	}
	for _, b := range m.Bands {
		u.charge(b.Point, func(i uint16) { meter.command(u.station, &wire.Command{Sensor: i}) })
	}
	accounts := meter.stations[u.station].sensors
	for _, r := range m.Reports {
		u.charge(r.Point, func(i uint16) {
			meter.report(u.station, i, !r.Reply)
			accounts[i].unacknowledged = 1
		})
	}
	if meter.totals.Signals += uint64(len(m.Signals)); !u.free && len(m.Signals) > 0 || u.free && m.Ask != nil && len(m.Probes)+len(m.Bands) == 0 {
		cheapest := 0.0
		for _, i := range u.sensors {
			cheapest = min(cmp.Or(cheapest, accounts[i].cost), accounts[i].cost)
		}
		meter.totals.Vouches, meter.totals.StationCost = meter.totals.Vouches+1, meter.totals.StationCost+cheapest
	}
}

func (u *unit) charge(point uint8, do func(sensor uint16)) {
	if int(point) < len(u.listed) {
		if index, listed := u.sensors[u.listed[point]]; listed {
			do(index)
		}
	}
}
