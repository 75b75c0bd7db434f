// Package hub is a station's end of the sensor link. It does no I/O, and is told the time, which is its stations' sampling clock.
//
// docs/sensor-protocol.md says what a device and the network may do. The invariant: the host is told that a promise has held
// only by a signal of the present session that names its band, and is told of no sample without bounds on when that was taken.
package hub

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
)

// Host is the part of a station.Host that linked sensors need.
type Host interface {
	Sampled(now clock.Time, station int, sensor uint16, news station.Sampled)
	Signal(now clock.Time, station int, sensor uint16, signal wire.Signal)
	Report(now clock.Time, station int, r *wire.Report)
	Outside(now clock.Time, station int, sensor uint16, after int64, value float64) bool
	Trip(now clock.Time, station int, sensor uint16, took time.Duration)
	Expect(now clock.Time, station int, sensor uint16, at clock.Time)
	Withdraw(now clock.Time, station int, sensor uint16)
	Within(now clock.Time, station int, sensor uint16, news station.Within)
	Compares(station int, sensor uint16) bool
	BreakRate(now clock.Time, station int, sensor uint16)
	BreakIsKept(station int, sensor uint16) bool
	Vouches(station int) station.Vouches
	Stops() int
}

// Path is the way back to the sender of a datagram.
type Path interface {
	// Send must not wait. It may lose the datagram.
	Send(datagram []byte)
	// SpeaksFor reports whether the sender's credentials let it be that device.
	SpeaksFor(device string) bool
}

// Config describes a Hub.
type Config struct {
	Stations int
	Host     Host
	// Seed must differ at every start, so that no session's number is used again.
	Seed uint64
	// Warn is told of each mistake in a device or in the inventory.
	Warn func(cause error)
}

// Hub does for the linked sensors of a process's stations what a station.Driver does. It calls its host only from Receive and Tick.
type Hub struct {
	Config
	random    *rand.Rand
	stations  []linkedStation
	byName    map[source.DeviceName]*device
	bySession map[uint32]*device
	agenda    agenda
	stops     int
	retries   clock.Pace
}

type linkedStation struct {
	// points is nil for each sensor that is not linked.
	points  []*point
	devices []*device
	vouches station.Vouches
}

// New returns a hub whose stations have no sensors.
func New(config Config) *Hub {
	return &Hub{
		Config: config, random: rand.New(rand.NewPCG(config.Seed, 0)), stations: make([]linkedStation, config.Stations),
		byName: map[source.DeviceName]*device{}, bySession: map[uint32]*device{}, retries: clock.Rested,
	}
}

// Enrol takes a station's whole sensor list, as station.Driver does. A device whose points change gets a new session.
func (h *Hub) Enrol(now clock.Time, station int, sensorList []wire.Spec, kept []int) {
	own := &h.stations[station]
	old := own.points
	own.points, own.devices = make([]*point, len(sensorList)), nil
	for i, was := range kept {
		if was >= 0 {
			own.points[i], old[was] = old[was], nil
		}
	}
	for _, p := range old {
		if p != nil {
			h.relist(now, p.device, slices.DeleteFunc(p.device.listed, func(other *point) bool { return other == p }))
		}
	}
	listed := map[*device]bool{}
	for i, spec := range sensorList {
		if kept[i] < 0 {
			own.points[i] = newPoint(station, spec)
		}
		p := own.points[i]
		if p == nil {
			continue
		}
		if p.index = uint16(i); p.device == nil {
			h.join(now, p)
		}
		if d := p.device; !listed[d] {
			own.devices, listed[d] = append(own.devices, d), true
		}
	}
}

func (h *Hub) join(now clock.Time, p *point) {
	d := h.byName[p.source.Device]
	if d == nil {
		d = &device{name: p.source.Device, wake: clock.Never, trip: unknownTrip, endedAt: now, overdueSince: -clock.Never}
		h.byName[d.name] = d
		heap.Push(&h.agenda, d)
	}
	if len(d.listed) >= sensorwire.MaxPoints {
		h.Warn(fmt.Errorf("sensor %s is left out, since device %s already has %d points", p.spec.ID, d.name, sensorwire.MaxPoints))
	}
	if !p.fitsTheLink() {
		h.Warn(fmt.Errorf("sensor %q is unknown, since a device counts whole milliseconds; set its period_ms to %d", p.spec.ID, p.spec.Period.Round(ms).Milliseconds()))
	}
	p.device = d
	h.relist(now, d, append(d.listed, p))
}

func (h *Hub) relist(now clock.Time, d *device, listed []*point) {
	d.listed, d.points = listed, listed[:min(len(listed), sensorwire.MaxPoints)]
	h.findTwins(d)
	h.endSession(now, d)
}

// forgetIfSilent keeps a device that has no points while it says hello, since its path is the only way to reach it when they return.
func (h *Hub) forgetIfSilent(now clock.Time, d *device) {
	if until := d.heardAt.Add(2*d.keepAlive + keepAliveGrace); d.path != nil && now < until {
		h.agenda.set(d, until)
		return
	}
	heap.Remove(&h.agenda, d.place)
	delete(h.byName, d.name)
}

// Has reports whether a sensor is linked.
func (h *Hub) Has(station int, sensor uint16) bool { return h.stations[station].points[sensor] != nil }

// Command takes a probe or an acknowledgement. It leaves at the next Tick, with any others for the same device.
func (h *Hub) Command(now clock.Time, station int, c *wire.Command) {
	p := h.stations[station].points[c.Sensor]
	p.command(now, c)
	h.agenda.set(p.device, now)
}

// Receive takes a datagram. The clock must have been read after it came.
func (h *Hub) Receive(now clock.Time, from Path, datagram []byte) {
	h.heedStops(now)
	m, err := sensorwire.Parse(datagram)
	switch {
	case err != nil:
		h.Warn(err)
	case m.Kind == sensorwire.Hello:
		h.greet(now, from, m)
	case m.Kind == sensorwire.News:
		d := h.bySession[m.Session]
		if d == nil || !from.SpeaksFor(string(d.name)) {
			from.Send(reset(m.Session))
			return
		}
		h.hear(now, d, from, m)
		h.agenda.set(d, now)
	}
}

// heedStops ends every session once this clock has stood still, since the devices' estimates of it are then too high.
func (h *Hub) heedStops(now clock.Time) {
	if stops := h.Host.Stops(); stops != h.stops {
		h.stops = stops
		for _, d := range slices.Clone(h.agenda) {
			h.endSession(now, d)
		}
	}
}

// Tick must follow each of the host's. It sends what is due, and returns when to call both again.
func (h *Hub) Tick(now clock.Time) (next clock.Time) {
	if len(h.agenda) == 0 {
		return clock.Never
	}
	h.heedStops(now)
	for i := range h.stations {
		own := &h.stations[i]
		was := own.vouches
		if own.vouches = h.Host.Vouches(i); own.vouches.Beat == was.Beat && own.vouches.Every == was.Every {
			continue
		}
		for _, d := range own.devices {
			if slices.ContainsFunc(d.points, (*point).promises) {
				h.agenda.set(d, now)
			}
		}
	}
	if h.agenda[0].wake > now {
		return h.agenda[0].wake
	}
	// Answers that waited behind a long run of sends would make their samples seem late.
	const mostInARow = 128
	for n := 0; n < mostInARow && len(h.agenda) > 0 && h.agenda[0].wake <= now; n++ {
		if d := h.agenda[0]; len(d.listed) == 0 {
			h.forgetIfSilent(now, d)
		} else {
			h.agenda.set(d, max(h.attend(now, d), now.Add(time.Millisecond)))
		}
	}
	return now // The host may have been told something.
}
