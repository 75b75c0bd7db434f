package node

import (
	"slices"
	"sort"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/engine"
	"halden.example/bracket/internal/wire"
)

// maxRoutes bounds what ended sessions leave behind. A route that is dropped returns with its process's next message.
const maxRoutes = 1 << 20

// routing sends each session's orders the way that its process has taken, and again if the process moves.
type routing struct {
	routes map[uint64]takenRoute
	// ordered is the messages of the last wire.ResendFor, by number.
	ordered    []sentOrders
	lastNumber uint64
}

type takenRoute struct {
	engine.Route
	way uint32
}

type sentOrders struct {
	at              clock.Time
	session, number uint64
	orders          []wire.Order
}

// follow notes the route of a message, unless the process has since left it or is only trying it.
func (l *leadership) follow(now clock.Time, from engine.Route, up *wire.Up) {
	last, known := l.routes[up.Session]
	if up.Way < last.way {
		return
	}
	if len(l.routes) >= maxRoutes {
		clear(l.routes)
	}
	l.routes[up.Session] = takenRoute{from, up.Way}
	if moved := from != last.Route && up.Way > 0 && (known || up.Heard > 0); !moved {
		return
	}
	unheard := sort.Search(len(l.ordered), func(i int) bool { return l.ordered[i].number > up.Heard })
	for _, o := range l.ordered[unheard:] {
		if o.session == up.Session {
			l.send(from, &wire.Down{Session: o.session, Sent: now, Orders: o.orders, Number: o.number})
			l.engine.Resent(now, o.orders)
		}
	}
}

func (l *leadership) Orders(to engine.Route, down *wire.Down) {
	if latest, ok := l.routes[down.Session]; ok {
		to = latest.Route
	}
	// The clock that the field is shown never goes back, so an heir's numbers carry on from these.
	l.lastNumber = max(l.lastNumber+1, uint64(max(0, down.Sent.Add(l.shift))))
	down.Number = l.lastNumber
	l.ordered = append(l.ordered, sentOrders{l.now, down.Session, down.Number, down.Orders})
	l.send(to, down)
}

func (r *routing) forgetOrders(now clock.Time) {
	kept := slices.IndexFunc(r.ordered, func(o sentOrders) bool { return now.Sub(o.at) < wire.ResendFor })
	if kept < 0 {
		kept = len(r.ordered)
	}
	clear(r.ordered[:kept])
	r.ordered = r.ordered[kept:]
}
