package gateway

import (
	"slices"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/prospect"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Frame answers a frame that has become stable, if its process is at this server.
func (g *Gateway) Frame(now clock.Time, from *evidence.Process, station int32, f *wire.Frame, outcome evidence.Outcome) {
	l, s := g.linkOf(from), g.store.Station(station)
	if l == nil {
		return
	}
	l.spoke = true
	if outcome == evidence.Taken && s.Synced && s.OnDemand && s.SpokeAt < now {
		g.orderFor(station).VouchNow = true // The frame seems old, so only another can show that the station is still there.
	}
	switch {
	case outcome == evidence.Outdated:
		if from != s.Process {
			g.outbox.add(l, wire.Order{Station: f.Station, Displaced: true})
		}
	case outcome == evidence.Waiting && s.Synced && s.Incarnation == f.Incarnation && from == s.Process:
		g.outbox.add(l, wire.Order{Station: f.Station, Resend: true, Rejected: s.Seq + 1})
	case outcome == evidence.Waiting:
		g.outbox.add(l, wire.Order{Station: f.Station, Resync: true, Rejected: f.Seq})
	case !s.Synced:
		g.AskSnapshot(now, station)
	case outcome == evidence.Repeated:
		g.orderFor(station).Ack = s.Seq
	case g.holdAck(now, l, station, f):
		g.acknowledgeExcused(now, station, f)
	default:
		waiting, first := len(g.offering.fresh), g.store.Inventory.Stations[station].First
		if f.Snapshot && g.isNewSite() && g.store.HasFed(station) {
			g.hear(now, hello{station: f.Station, link: l, opens: true})
		}
		for i := range f.Reports {
			if r := &f.Reports[i]; r.Pushed {
				g.policy.PrefetchTerms(first + int32(r.Sensor))
			}
		}
		for i := range f.Reports {
			r := &f.Reports[i]
			switch sensor := first + int32(r.Sensor); {
			case !r.Pushed:
			case g.store.Sensor(sensor).AwaitsLog():
				g.unacknowledged[sensor] = r
			default:
				delete(g.unacknowledged, sensor)
				g.acknowledge(now, station, sensor, r)
			}
		}
		// An order with nothing but the frame's acknowledgement would cost as much as a contact.
		if last := len(g.offering.fresh) - 1; last >= waiting {
			g.offering.fresh[last].frame = f.Seq
		} else {
			g.orderFor(station).Ack = f.Seq
		}
		g.acknowledgeExcused(now, station, f)
	}
}

// acknowledgeExcused answers the pushes whose jumps a frame has excused, since those need no commit.
func (g *Gateway) acknowledgeExcused(now clock.Time, station int32, f *wire.Frame) {
	for i := range f.Health {
		g.acknowledgeLate(now, g.store.Inventory.Stations[station].First+int32(f.Health[i].Sensor))
	}
}

// AcknowledgeLogged answers the pushes of the breaches that the log now has.
func (g *Gateway) AcknowledgeLogged(now clock.Time) {
	var logged []int32
	for sensor := range g.unacknowledged {
		if !g.store.Sensor(sensor).AwaitsLog() {
			logged = append(logged, sensor)
		}
	}
	slices.Sort(logged)
	for _, sensor := range logged {
		g.acknowledgeLate(now, sensor)
	}
}

// acknowledgeLate answers a sensor's push that was held back, unless it must still wait.
func (g *Gateway) acknowledgeLate(now clock.Time, sensor int32) {
	r := g.unacknowledged[sensor]
	if r == nil || g.store.Sensor(sensor).AwaitsLog() {
		return
	}
	if station := g.store.StationOf(sensor); g.Holds(station) && r.Seq == g.store.Sensor(sensor).Seq {
		g.acknowledge(now, station, sensor, r)
	}
	delete(g.unacknowledged, sensor)
}

func (g *Gateway) sendProbe(now clock.Time, p evidence.ProbeRequest) {
	station := g.store.StationOf(p.Sensor)
	if !g.Holds(station) {
		return
	}
	probe := wire.Command{Sensor: uint16(p.Sensor - g.store.Inventory.Stations[station].First), Probe: true, From: p.From, Through: p.Through, Past: p.Past}
	if g.store.SampleGroup(g.store.Sensor(p.Sensor).SampleGroup).Kind == wire.Periodic {
		probe.Terms = g.policy.Terms(now, p.Sensor, false)
	}
	order := g.orderFor(station)
	for range 1 + p.Copies {
		order.Commands = append(order.Commands, probe)
	}
}

// AskVouch sends a request for a vouch that the store has found to be new, if its station is at this server.
func (g *Gateway) AskVouch(now clock.Time, v evidence.VouchRequest) {
	g.needs[v.SampleGroup].deadlines.note(now, v.Deadline)
	if station := g.store.SampleGroup(v.SampleGroup).Station; g.Holds(station) {
		order := g.orderFor(station)
		if order.VouchNow = true; v.LastCall {
			order.Patience = prospect.NoPatience
		}
	}
}

// Moved says that a process has changed links, so that the last one's orders may have been lost.
func (g *Gateway) Moved(p *evidence.Process) {
	if g.linkOf(p) != nil {
		g.moved[p] = true
	}
}

// repeatOrders asks again for all that the moved processes owe. A station passes no probe on twice.
func (g *Gateway) repeatOrders(now clock.Time) {
	if len(g.moved) == 0 {
		return
	}
	for i := range int32(g.store.NumStations()) {
		s := g.store.Station(i)
		if !g.moved[s.Process] || !s.Synced || !g.Holds(i) {
			continue
		}
		if s.OwedSince != clock.Never {
			g.orderFor(i).VouchNow = true
		}
		for sensor := g.store.Inventory.Stations[i].First; sensor < g.store.Inventory.Stations[i].End; sensor++ {
			if p := g.store.Probe(sensor); p.InFlight && p.SentAt <= now && now.Sub(p.SentAt) < evidence.ProbeRetry {
				g.sendProbe(now, evidence.ProbeRequest{Sensor: sensor, From: p.From, Through: p.Through})
			}
		}
	}
	g.tellRemoved(now)
	clear(g.moved)
}
