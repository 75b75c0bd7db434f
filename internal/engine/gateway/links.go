package gateway

import (
	"maps"
	"slices"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	// The processes of a lost server are looked for every lookEvery, and each is called again after callAgain.
	lookEvery, callAgain = 4 * time.Millisecond, 250 * time.Millisecond
	// longestHold is longer than a process keeps a link without hearing from it.
	longestHold = 365 * 24 * time.Hour
)

// link is a connection from a field process.
type link struct {
	number uint64
	// process is zero until its first message, and then fixed.
	process uint64
	// local says that the process runs on this server's machine.
	local                                    bool
	calledAt, contestedAt, countedAt, busyAt clock.Time
	// orderedAt is when it was last sent orders, and spoke says that a frame has been answered since.
	spoke     bool
	orderedAt clock.Time
	unlisted  int
	// servedIn is the generation in which it was last told that this server serves, or zero if told since that it does not.
	servedIn uint64
	// used says that its process may be using it.
	greeted, used, pinged, closed bool
	toldDistant, toldLocal        bool
	// It has been told that it is terse, and in its last message to keep a gap.
	terse, toldGap bool
	held           heldAcks
	// orders is those in the outbox that are ready for it.
	orders []wire.Order
	// move is the process's latest Move on this link. spare is the link that its orders took before this one, if any.
	move  uint64
	spare *link
}

type arrival struct {
	at clock.Time
	up *wire.Up
	// frames is those of up that are for the stream.
	frames []wire.Frame
}

// claim is a generation that a field process has seen.
type claim struct {
	generation uint64
	at         clock.Time
}

func newLink(number uint64) *link {
	return &link{number: number, calledAt: -clock.Never, contestedAt: -clock.Never, countedAt: -clock.Never, orderedAt: -clock.Never, busyAt: -clock.Never}
}

// LinkUp greets a new connection.
func (g *Gateway) LinkUp(now clock.Time, number uint64) {
	l := newLink(number)
	if g.links[number] = l; g.serving {
		g.send(now, l, g.status(now))
	} else {
		g.untold = append(g.untold, l)
		g.tell(now)
	}
}

// LinkDown may come after the process has connected again.
func (g *Gateway) LinkDown(number uint64) {
	l := g.links[number]
	if l == nil {
		return
	}
	l.closed = true
	delete(g.links, number)
	if g.byProcess[l.process] == l {
		if delete(g.byProcess, l.process); l.spare != nil && !l.spare.closed {
			g.byProcess[l.process] = l.spare
		}
	}
	l.spare = nil
	if l.unlisted > 0 {
		maps.DeleteFunc(g.unlisted, func(_ string, from *link) bool { return from == l })
	}
}

// Receive takes a field process's message, which reached this machine at the given time.
func (g *Gateway) Receive(now, arrived clock.Time, number uint64, up *wire.Up) {
	l := g.links[number]
	if l == nil && up.Ping && up.Partition != wire.SitePartition {
		l = newLink(number) // Only the site's gateway is told of every link.
		g.links[number] = l
	}
	if l == nil || up.Process == 0 || l.process != 0 && l.process != up.Process {
		return
	}
	g.route(l, up)
	l.local = up.Machine != 0 && up.Machine == g.machine
	g.readings.noteMachine(l)
	reports := 0
	for i := range up.Frames {
		reports += len(up.Frames[i].Reports)
	}
	g.crowd.count(now, l, reports)
	if up.Ping || len(up.Frames) == 0 {
		g.bare++
	}
	if up.Ping && !l.pinged {
		l.pinged, g.pinged = true, append(g.pinged, l)
	}
	g.answerPings(now)
	if up.Generation > g.generation && up.Generation > g.ahead.generation {
		g.ahead = claim{up.Generation, now}
		g.out.Confirm()
	}
	timely := up.Held >= 0 && up.Held < longestHold && arrived.Add(-longestHold) < up.Echo && up.Echo <= arrived
	if timely {
		g.compareClocks(now, arrived, l, up)
	}

	if up.Generation != g.generation || up.Move == 0 || !g.accepting || !timely {
		return
	}
	g.arrivals = append(g.arrivals, arrival{arrived, up, g.sift(now, l, up.Frames)})
}

// sift hears the hellos among some frames, and returns those that are for the stream. That is nearly always all, which are then not copied.
func (g *Gateway) sift(now clock.Time, l *link, frames []wire.Frame) (passed []wire.Frame) {
	passed = frames[:0:0]
	for i := range frames {
		f := &frames[i]
		switch _, listed := g.store.Find(f.Station); {
		case g.implausible(f): // No server gave it that, and it would shut out every later start of the station.
		case f.Hello || !listed:
			g.hear(now, hello{station: f.Station, link: l, digest: f.Digest, floor: f.Incarnation, knocked: f.Hello, displaced: f.Displaced})
		case len(passed) == i:
			passed = frames[: i+1 : i+1]
		default:
			passed = append(passed, *f)
		}
	}
	return passed
}

// route sends a process's orders down the link that it uses. It may have several to this server, and any may have gone silent.
// A new link is also taken, since it may replace one whose loss this server has yet to notice.
func (g *Gateway) route(l *link, up *wire.Up) {
	first := l.process == 0
	l.process, l.used, l.move = up.Process, up.Move != 0, max(l.move, up.Move)
	if other := g.byProcess[l.process]; other == nil || other != l && (first && other.number < l.number || up.Move > other.move) {
		g.byProcess[l.process], l.spare = l, other
	}
}

// Arrivals returns what has come since the last call, for a batch that is sealed now.
func (g *Gateway) Arrivals(now clock.Time) (all []evidence.Arrival) {
	all = slices.Grow(all, len(g.arrivals))
	for _, a := range g.arrivals {
		all = append(all, evidence.Arrival{
			Process: a.up.Process, Move: a.up.Move, Frames: a.frames, Age: now.Sub(a.at), EchoAge: now.Sub(a.up.Echo), Held: a.up.Held,
			DeviceRequests: a.up.Devices.Requests, DeviceBytes: a.up.Devices.Bytes, Rationed: a.up.Rationed,
		})
	}
	clear(g.arrivals)
	g.arrivals = g.arrivals[:0]
	return all
}

// TakeBare returns how many pings and checks of the clock there have been since the last call.
func (g *Gateway) TakeBare() (exchanges uint32) {
	exchanges, g.bare = g.bare, 0
	return exchanges
}

// Call brings over the processes whose gateway no longer serves, if this is the first of their choices that does.
// One that is late to answer is called too, but only once. Its link may be cut, which an idle process cannot notice.
// Only a barrier shows that it is late. A server that is cut off, or is catching up, would find the whole field so.
func (g *Gateway) Call(now, confirmed clock.Time, serving []int) {
	if now < g.nextCall || !g.serving {
		return
	}
	g.nextCall = now.Add(lookEvery)
	for _, p := range g.store.Processes {
		served := slices.Contains(serving, p.Gateway)
		if served && now < p.AnswerDue || p.Gateway == g.self {
			continue
		}
		due := p.AnswerDue.Add(2*p.Gap + g.store.Lateness(now, p)) // A move would send everything again, into the same queue.
		if served && now < due || now >= p.OverdueAt() {
			continue
		}
		next := !slices.ContainsFunc(serving, func(server int) bool {
			return server != p.Gateway && wire.Rank(p.Key, server) > wire.Rank(p.Key, g.self)
		})
		switch l := g.byProcess[p.Key]; {
		case !next || l == nil || now.Sub(l.calledAt) < callAgain || served && l.calledAt >= p.HeardAt:
		case served && confirmed < due:
			g.out.Confirm()
		default:
			l.calledAt = now
			call := g.status(now)
			call.Call = true
			g.send(now, l, call)
		}
	}
}
