package engine

import (
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// outbox gathers orders, one for each station, until the end of a Tick.
type outbox struct {
	orders   []wire.Order
	stations []int32
	parcels  []parcel
	byRoute  map[address]int
}

type address struct {
	route   Route
	session uint64
}

type parcel struct {
	address
	orders []wire.Order
}

// orderFor returns the station's next order. The pointer is good until the next call.
func (e *Engine) orderFor(station int32) *wire.Order {
	l, box := &e.links[station], &e.outbox
	if l.order == 0 {
		box.orders = append(box.orders, wire.Order{Station: e.store.Inventory.Stations[station].Name})
		box.stations = append(box.stations, station)
		l.order = int32(len(box.orders))
	}
	return &box.orders[l.order-1]
}

func (box *outbox) add(route Route, session uint64, order wire.Order) {
	to := address{route, session}
	i, ok := box.byRoute[to]
	if !ok {
		if box.byRoute == nil {
			box.byRoute = map[address]int{}
		}
		i, box.byRoute[to] = len(box.parcels), len(box.parcels)
		box.parcels = append(box.parcels, parcel{address: to})
	}
	box.parcels[i].orders = append(box.parcels[i].orders, order)
}

func (e *Engine) flush(now clock.Time) {
	box := &e.outbox
	for i, station := range box.stations {
		if i%fetchBatch == 0 {
			e.fetchLeases(box.stations[i:min(i+fetchBatch, len(box.stations))])
		}
		l := &e.links[station]
		e.renewLease(now, station, &box.orders[i])
		box.add(l.route, l.session, box.orders[i])
		l.order = 0
	}
	for _, p := range box.parcels {
		for batch := range wire.Batches(p.orders) {
			e.Out.Orders(p.route, &wire.Down{Session: p.session, Sent: now, Orders: batch})
		}
		delete(box.byRoute, p.address)
	}
	clear(box.orders)
	clear(box.parcels)
	box.orders, box.stations, box.parcels = box.orders[:0], box.stations[:0], box.parcels[:0]
}
