package gateway

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// outbox gathers orders until a flush, so that a station gets one and a link one message.
type outbox struct {
	orders   []wire.Order
	stations []int32
	// slots has, for each station, one more than the index of its order, or zero.
	slots []int32

	links  []*link
	byLink map[*link][]wire.Order
}

// orderFor returns the station's next order. The pointer is good until the next call.
func (g *Gateway) orderFor(station int32) *wire.Order {
	box := &g.outbox
	if box.slots[station] == 0 {
		box.orders = append(box.orders, wire.Order{Station: g.store.Stations[station].Name})
		box.stations = append(box.stations, station)
		box.slots[station] = int32(len(box.orders))
	}
	return &box.orders[box.slots[station]-1]
}

func (box *outbox) add(l *link, order wire.Order) {
	if box.byLink == nil {
		box.byLink = map[*link][]wire.Order{}
	}
	if box.byLink[l] == nil {
		box.links = append(box.links, l)
	}
	box.byLink[l] = append(box.byLink[l], order)
}

func (g *Gateway) sendOrders(now clock.Time) {
	box := &g.outbox
	for i, station := range box.stations {
		if l := g.linkOf(g.store.Stations[station].Process); l != nil {
			g.renewLease(now, station, &box.orders[i])
			box.add(l, box.orders[i])
		}
		box.slots[station] = 0
	}
	for _, l := range box.links {
		for batch := range wire.Batches(box.byLink[l]) {
			down := g.status(now)
			// A station that is missed may be idle in a process that it was taken from, and a busy process never pings.
			if down.Orders = batch; l.countedAt < g.missedAt {
				down.Stations, l.countedAt = g.store.StationsOf(l.process), now
			}
			g.out.ToField(l.number, down)
		}
		delete(box.byLink, l)
	}
	clear(box.orders)
	box.orders, box.stations, box.links = box.orders[:0], box.stations[:0], box.links[:0]
}
