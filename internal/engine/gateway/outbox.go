package gateway

import (
	"slices"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// outbox gathers orders until a flush, so that a station gets one and a link one message.
type outbox struct {
	orders   []wire.Order
	stations []int32
	// slots has, for each station, one more than the index of its order, or zero.
	slots []int32

	// links is those that have orders.
	links []*link
}

// orderFor returns the station's next order. The pointer is good until the next call.
func (g *Gateway) orderFor(station int32) *wire.Order {
	box := &g.outbox
	if box.slots[station] == 0 {
		box.orders = append(box.orders, wire.Order{Station: g.store.Station(station).Name})
		box.stations = append(box.stations, station)
		box.slots[station] = int32(len(box.orders))
	}
	return &box.orders[box.slots[station]-1]
}

func (box *outbox) add(l *link, order wire.Order) {
	if l.orders == nil {
		box.links = append(box.links, l)
	}
	l.orders = append(l.orders, order)
}

// sendOrders keeps back those of the links whose gap has not passed. Later orders for the same stations join them.
// A link that has brought frames does not wait: its process keeps the gap, and a prompt answer spares TCP a packet of its own.
func (g *Gateway) sendOrders(now clock.Time) {
	g.releaseAcks(now)
	box, gap := &g.outbox, g.Gap(now)
	g.requests.Leases = slices.Grow(g.requests.Leases, len(box.stations))
	waits := func(l *link) bool { return now.Sub(l.orderedAt) < gap && !l.spoke }
	kept := 0
	for i, station := range box.stations {
		box.slots[station] = 0
		switch l := g.linkOf(g.store.Station(station).Process); {
		case l == nil:
		case waits(l):
			box.orders[kept], box.stations[kept] = box.orders[i], station
			kept++
			box.slots[station] = int32(kept)
		default:
			g.renewLease(now, station, &box.orders[i])
			box.add(l, box.orders[i])
		}
	}
	clear(box.orders[kept:])
	box.orders, box.stations = box.orders[:kept], box.stations[:kept]
	box.links = slices.DeleteFunc(box.links, func(l *link) bool {
		if waits(l) {
			return false
		}
		g.sendTo(now, l, l.orders)
		l.orders = nil
		return true
	})
}

func (g *Gateway) sendTo(now clock.Time, l *link, orders []wire.Order) {
	l.orderedAt, l.spoke = now, false
	for batch := range wire.Batches(orders) {
		down := g.status(now)
		// A station that is missed may be idle in a process that it was taken from, and a busy process never pings.
		if down.Orders = batch; l.countedAt < g.missedAt {
			down.Stations, l.countedAt = g.store.StationsOf(l.process), now
		}
		g.send(now, l, down)
	}
}
