package gateway

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// readingSilence is longer than an idle process is silent.
const readingSilence = wire.IdlePing + time.Second

// Readings is the last round trip with each of a few field processes. A place that is unused has no Process.
type Readings [4]clock.Reading

// readings follows those few whatever the members, from messages that pass anyway. They can span a change of witnesses.
type readings struct {
	last Readings
	// remote says that a process on another machine has been heard. From then on, those on this one are of no use.
	remote bool
}

// tripOf reports false if a message tells no time.
func tripOf(up *wire.Up, arrived clock.Time) (clock.Trip, bool) {
	trip := clock.Trip{Sent: up.Echo, Heard: up.Clock.Add(wire.Tick - up.Held), Spoke: up.Clock, Back: arrived}
	return trip, up.Echo != 0 && -longestRun <= up.Clock && up.Clock <= longestRun
}

func (r *readings) noteMachine(l *link) {
	if !l.local && !r.remote {
		*r = readings{remote: true}
	}
}

// keep gives a new process only a place that is unused, or whose process has fallen silent.
func (r *readings) keep(l *link, trip clock.Trip) {
	if l.local && r.remote {
		return
	}
	var place *clock.Reading
	for i := range r.last {
		switch held := &r.last[i]; {
		case held.Process == l.process:
			held.Trip = trip
			return
		case held.Process == 0, place == nil && trip.Back.Sub(held.Back) > readingSilence:
			place = held
		}
	}
	if place != nil {
		*place = clock.Reading{Process: l.process, Local: l.local, Trip: trip}
	}
}

// Readings costs the field nothing.
func (g *Gateway) Readings() Readings { return g.readings.last }

// RenewReadings asks each of their processes the time. For each that is not heard it asks another, which may be using another server.
func (g *Gateway) RenewReadings(now clock.Time) {
	others := slices.Sorted(maps.Keys(g.links))
	wanted := len(g.readings.last)
	for _, reading := range g.readings.last {
		if l := g.byProcess[reading.Process]; l != nil {
			g.askClock(now, l)
			others = slices.DeleteFunc(others, func(number uint64) bool { return number == l.number })
			if now.Sub(reading.Back) <= readingSilence {
				wanted--
			}
		}
	}
	others = slices.DeleteFunc(others, func(number uint64) bool { return g.links[number].local && g.readings.remote })
	for _, number := range others[max(0, len(others)-wanted):] {
		g.askClock(now, g.links[number])
	}
}

func (g *Gateway) askClock(now clock.Time, l *link) {
	ask := g.status(now)
	ask.AskClock = true
	g.send(now, l, ask)
}
