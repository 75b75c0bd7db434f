package evidence

import (
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

// DeviceRequest is the live sensors that one contact reads. A probe of any of them reads them all.
type DeviceRequest struct {
	Sensors []int32
	// Cost is that of the dearest.
	Cost      float64
	Line      *Line
	WhenAsked bool
}

// Line is the requests that share a connection, which carries one at a time.
type Line struct{ Requests []*DeviceRequest }

// lag is what a live sensor's source adds to the age of its reads.
type lag struct {
	// cached is part of every age, and no clock measures it. beat is the most between the beats that date the value otherwise.
	cached, beat time.Duration
}

func lagOf(from source.Source) lag {
	register, _ := from.(source.Register)
	if register.Heartbeat.Within > 0 {
		return lag{beat: register.Heartbeat.Within + register.Poll}
	}
	return lag{cached: register.Poll}
}

// groupLive finds the requests of one station's live sensors, as its driver does.
func (l *Layout) groupLive(inv *inventory.Inventory, station inventory.Station) {
	var specs []wire.Spec
	var indexes []int32
	for i := station.First; i < station.End; i++ {
		if inv.At(i).Kind() == wire.Live {
			specs, indexes = append(specs, inv.At(i).Spec()), append(indexes, i)
		}
	}
	if len(specs) == 0 {
		return
	}
	if l.requestOf == nil {
		l.requestOf, l.lags = make([]*DeviceRequest, inv.Len()), make([]lag, inv.Len())
	}
	lines := map[source.Line]*Line{}
	for _, group := range source.Group(specs) {
		if lines[group.Line] == nil || group.Line == nil { // A simulated sensor has a line to itself.
			lines[group.Line] = new(Line)
		}
		request := &DeviceRequest{Line: lines[group.Line], WhenAsked: group.WhenAsked}
		request.Line.Requests = append(request.Line.Requests, request)
		for _, i := range group.Sensors {
			sensor := indexes[i]
			request.Sensors, request.Cost = append(request.Sensors, sensor), max(request.Cost, inv.Numbers(sensor).Cost)
			l.requestOf[sensor] = request
		}
		for n, from := range group.Sources {
			l.lags[indexes[group.Sensors[n]]] = lagOf(from)
		}
	}
}

// RequestOf is nil unless the sensor is live.
func (l *Layout) RequestOf(sensor int32) *DeviceRequest {
	if l.requestOf == nil {
		return nil
	}
	return l.requestOf[sensor]
}

// ProbedAs returns the sensor that stands for this one in a plan: the first of its request, or else itself.
func (l *Layout) ProbedAs(sensor int32) int32 {
	if request := l.RequestOf(sensor); request != nil {
		return request.Sensors[0]
	}
	return sensor
}

// CostOf is that of the contact that reads a sensor.
func (s *Store) CostOf(sensor int32) float64 {
	if request := s.Layout.RequestOf(sensor); request != nil {
		return request.Cost
	}
	return s.sensors[sensor].Cost
}

// recordRequest is RecordProbe for a live sensor.
func (s *Store) recordRequest(at clock.Time, r ProbeRequest, request *DeviceRequest) (isNew bool) {
	if p := &s.probes[r.Sensor]; p.InFlight && at.Sub(p.SentAt) < ProbeRetry || p.Sent && !p.InFlight && r.Through <= p.Through {
		return false
	}
	for _, sensor := range request.Sensors {
		s.probes[sensor] = Probe{SentAt: at.Add(r.Wait), From: r.From, Through: r.Through, Sent: true, InFlight: true}
	}
	s.revise(s.StationOf(r.Sensor))
	s.Totals.Probes++
	s.Totals.SensorCost += request.Cost
	return true
}

// readAnswered ends the wait for a live sensor. Its station makes one read at a time, so any reply will do.
func (p *Probe) readAnswered(now, left clock.Time) {
	if !p.Sent {
		p.SentAt = now
	}
	p.SentAt, p.Through, p.Sent, p.InFlight = min(p.SentAt, now), left.Add(wire.Tick).Sample(wire.LiveSample), true, false
	p.answeredAt = now
}

// ReadSince reports whether a live sensor's latest read has been answered, at or after a time.
func (p *Probe) ReadSince(t clock.Time) bool { return p.Sent && !p.InFlight && p.answeredAt >= t }
