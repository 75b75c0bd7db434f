package sim

import (
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Receive takes a message from a server, counted from 0, or nil if its link has closed. Orders to stations that are cut off are lost.
func (f *Field) Receive(now clock.Time, server int, down *wire.Down) {
	f.catchUp(now)
	if down == nil {
		delete(f.meter.links, server)
		f.host.Receive(now, server, nil)
		return
	}
	f.meter.down(server, down)
	heard := *down
	heard.Orders = make([]wire.Order, 0, len(down.Orders))
	for i := range down.Orders {
		order := &down.Orders[i]
		index, hosted := f.byName[order.Station]
		if !hosted {
			continue
		}
		s := &f.sites[index]
		f.meter.order(index, order, s.cut)
		if s.cut {
			continue
		}
		heard.Orders = append(heard.Orders, *order)
		if order.Ack != 0 && s.debt.acknowledged(time.Duration(now)) {
			f.milestones.Resumed = time.Duration(now)
		}
		if f.config.Acknowledged != nil && order.Ack != 0 {
			s.ackLog.acknowledged(time.Duration(now), down.Generation, order.Ack, f.config.Acknowledged)
		}
	}
	// A message that was all for stations that are cut off tells the others nothing.
	if !f.faults.allCut && (len(heard.Orders) > 0 || len(down.Orders) == 0) {
		f.host.Receive(now, server, &heard)
	}
}

// SentBytes is the size of the message that the Uplink is being given.
func (f *Field) SentBytes() int { return len(f.meter.encoded) }

// uplink meters what the stations send, and loses the frames of those that are cut off.
type uplink struct{ *Field }

func (f uplink) Redial(server int) { f.config.Uplink.Redial(server) }

func (f uplink) Received(server int, ago time.Duration) (received bool, trip time.Duration) {
	received = true
	if transport, ok := f.config.Uplink.(station.Transport); ok {
		received, trip = transport.Received(server, ago)
	}
	return received && !f.faults.allCut, trip
}

func (f uplink) Send(server int, up *wire.Up) {
	f.meter.up(server, up)
	f.noteHome(server, up)
	sent := *up
	sent.Frames = make([]wire.Frame, 0, len(up.Frames))
	for i := range up.Frames {
		frame := &up.Frames[i]
		index := f.byName[frame.Station]
		s := &f.sites[index]
		if s.down {
			continue
		}
		f.meter.frame(index, frame)
		s.debt.sent(time.Duration(f.now), frame)
		if f.config.Acknowledged != nil {
			s.ackLog.sent(time.Duration(f.now), up.Generation, frame, s.devices)
		}
		if !s.cut {
			sent.Frames = append(sent.Frames, *frame)
		}
	}
	if !f.faults.allCut && (len(sent.Frames) > 0 || len(up.Frames) == 0) {
		f.config.Uplink.Send(server, &sent)
	}
}
