package station

import (
	"slices"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const (
	none = -1
	// gatherFor is how long a host waits for the other servers' greetings, so that it starts on its own choice of them.
	// Servers that start together become ready some way apart, and the first would get the whole field.
	gatherFor = 250 * time.Millisecond
	// A host that is away from its first choice tries that after firstReturn. Each try doubles the wait, up to lastReturn,
	// since a link that is still poor may answer one ping well.
	firstReturn, lastReturn = 4 * time.Second, 10 * time.Minute
	// Servers that can pass a host's generation do so within passWithin. If they have not, that is said once in aheadEvery.
	passWithin, aheadEvery = 10 * time.Second, time.Minute
)

// link is what a host knows of its connection to one server.
type link struct {
	// last is the latest message, which came at heardAt. It is zero until the link has been greeted.
	last    wire.Down
	heardAt clock.Time
	// pingedAt is when the first unanswered ping left, or Never.
	pingedAt clock.Time
	// quickest is the least that the answer to a ping has taken, or zero.
	quickest time.Duration
	// stops outlasts a connection, which a long stop ends. It is by the clock of the server witness.
	// That begins again from zero when the server does, which can only hide a stop.
	stops   clock.Stops
	witness int
	// local says that the witness has said that it is on this machine.
	local bool
	terse bool
}

// route is a host's choice of link for one partition. A wrong move costs a resend, and nothing else.
type route struct {
	host      *Host
	partition uint64
	// riders is the stations that speak to this partition.
	riders []int

	generation uint64
	links      []link
	inUse      int
	moves      uint64
	// recalled says that only an earlier start, or another route, was served in the generation.
	recalled bool
	// aheadAt is when next to say that only a lower generation is served, or Never.
	aheadAt clock.Time
	// inquireAt is when next to ask the site whether the riders still belong here. It is zero while the partition serves.
	inquireAt clock.Time
	// chooseAt is when to take a link into use although not all have been heard.
	chooseAt clock.Time

	turns
	ration ration
	// answeredAt is when the link in use last showed that the host is heard. pings counts the rounds of them since.
	answeredAt, pingAt clock.Time
	pings              int
	// lateAt is when a frame was last acknowledged that had grown too old to send again.
	lateAt   clock.Time
	waits    waits
	receipts receipts
	// noneServes says that no server that serves has been heard since the last search.
	noneServes bool
	// While no link is usable, those that answer are next dialled afresh at elsewhereAt, which is elsewhereGap after the last time.
	elsewhereAt  clock.Time
	elsewhereGap time.Duration
	// The first choice is next tried at homeAt. It is taken if it answers by homeBy.
	homeAt, homeBy clock.Time
	homeGap        time.Duration
	// Until settledAt the generation is new, and a better choice that begins to serve is taken at once.
	settledAt clock.Time
}

func newRoute(h *Host, partition, generation uint64) *route {
	return &route{
		host: h, partition: partition, generation: generation, recalled: generation != 0, aheadAt: clock.Never,
		links: slices.Repeat([]link{{pingedAt: clock.Never}}, h.Servers), inUse: none, chooseAt: clock.Never,
		turns: turns{sentAt: -clock.Never, heardThrough: -clock.Never}, answeredAt: -clock.Never, lateAt: -clock.Never, pingAt: clock.Never, waits: newWaits(), receipts: receipts{checkAt: clock.Never},
		homeAt: clock.Never, homeBy: -clock.Never, homeGap: firstReturn,
	}
}

func (r *route) usable(l *link) bool { return l.last.Serving && l.last.Generation == r.generation }

// best is the highest ranked of the links that pass a test, or none.
func (r *route) best(test func(*link) bool) int {
	best := none
	for i := range r.links {
		if l := &r.links[i]; test(l) && (best == none || r.prefers(i, best)) {
			best = i
		}
	}
	return best
}

func (r *route) prefers(index, otherIndex int) bool {
	server, other := &r.links[index].last, &r.links[otherIndex].last
	if server.Distant != other.Distant {
		return other.Distant
	}
	if near := slices.Contains(r.host.Near, index); near != slices.Contains(r.host.Near, otherIndex) {
		return near
	}
	return wire.Rank(r.host.key, server.Server) > wire.Rank(r.host.key, other.Server)
}

func (r *route) forget(index int) {
	l := &r.links[index]
	if l.local { // It may return on another machine, and says anew if not.
		l.stops.Unseen = clock.Unseen{}
	}
	*l = link{pingedAt: clock.Never, stops: l.stops, witness: l.witness}
}

func (l *link) stopsSeenBy(down *wire.Down) *clock.Stops {
	if l.witness != down.Server {
		l.stops, l.witness, l.local = clock.Stops{}, down.Server, false
	}
	l.local = l.local || down.Local
	return &l.stops
}

func (r *route) hear(now clock.Time, index int, down *wire.Down) {
	l, bare := &r.links[index], len(down.Orders) == 0
	greets := (l.last.Server == 0 || l.last.Absent != 0) && down.Absent == 0
	wasPinged, wasUsable := l.pingedAt != clock.Never, r.usable(l)
	took := now.Sub(l.pingedAt)
	if bare && wasPinged && !down.Call && index == r.inUse {
		r.heard(l.pingedAt)
	}
	if bare && wasPinged && !down.Call && (l.quickest == 0 || took < l.quickest) {
		l.quickest = max(took, 1)
	}
	if index == r.inUse && down.Distant && !l.last.Distant {
		r.homeAt = now
	}
	l.last, l.heardAt, l.terse = *down, now, l.terse || down.Terse
	if l.last.Orders = nil; bare {
		l.pingedAt = clock.Never
	}
	if down.Serving && (down.Generation > r.generation || down.Generation == r.generation && r.recalled) {
		r.generation, r.inUse, r.chooseAt, r.homeGap = down.Generation, none, now.Add(gatherFor), firstReturn
		r.settledAt, r.recalled = now.Add(firstReturn), false
	}
	if r.noteAhead(now, down); r.noneServes && r.usable(l) {
		r.noneServes = false
		defer r.pingSilent(now)
	}
	switch {
	case index == r.inUse && r.usable(l) && !wasUsable:
		r.move(now, index) // The server has dropped what came while it did not serve, or the connection is new.
	case index == r.inUse:
		// Probes may still come when nothing gets back.
		if r.usable(l) && (bare || slices.ContainsFunc(down.Orders, func(o wire.Order) bool { return o.Ack != 0 || o.Incarnation != 0 || o.Unlisted })) {
			heardAt := now
			if l.terse && !bare && r.waits.since == clock.Never {
				heardAt = max(r.answeredAt, r.sentAt) // The acknowledgement was held, and the next ping must not be.
			}
			r.answeredAt, r.pingAt, r.pings, l.pingedAt, r.receipts.checkAt = heardAt, clock.Never, 0, clock.Never, clock.Never
			r.waits.end(now, !bare)
		}
		if r.usable(l) && bare && wasPinged && !down.Call {
			r.checkStations(now, down.Stations)
		}
	case r.inUse != none && r.usable(l) && down.Call && r.mayBeQueued(now):
		r.pings = max(r.pings, 2) // It moves, as after a search, if this ping is answered quickly.
		r.send(now, index, nil)
	case r.inUse != none && r.usable(l) && (down.Call || bare && wasPinged && r.isBetter(now, index, took)):
		r.move(now, index)
	case r.inUse != none && now < r.settledAt && !wasUsable && index == r.best(r.usable):
		r.move(now, index)
	case greets || down.Generation < r.generation && down.Serving && !wasPinged:
		r.send(now, index, nil) // The server learns whose link this is, and of a generation that it has lost.
	}
}

// isBetter reports whether to move to a spare that has answered a ping in that time.
func (r *route) isBetter(now clock.Time, spare int, took time.Duration) bool {
	waited := r.waited(now)
	if r.isDraining(now) || waited > resendFor && took > r.links[spare].quickest+queuedAbove {
		return false // A move would add snapshots to a link that is full.
	}
	// The first wave of a generation fills a link before any server can say that it is narrow.
	if r.stillBringsOrders() && (r.isNarrow() && waited < resendFor || now < r.settledAt && r.hasManyReplies()) {
		return false // A new connection spells everything out anew, which a narrow link cannot afford.
	}
	// A spare that is hardly quicker shares a slow way out with the link in use.
	return r.pings > 1 && 2*took < waited || now <= r.homeBy && r.prefers(spare, r.inUse)
}

func (r *route) noteAhead(now clock.Time, down *wire.Down) {
	switch {
	case !down.Serving || r.host.Ahead == nil:
	case down.Generation == r.generation || r.best(r.usable) != none:
		r.aheadAt = clock.Never
	case r.aheadAt == clock.Never:
		r.aheadAt = now.Add(passWithin)
	case now >= r.aheadAt:
		r.aheadAt = now.Add(aheadEvery)
		r.host.Ahead(r.generation, down.Generation)
	}
}

// waited is how long the link in use has owed an answer.
func (r *route) waited(now clock.Time) time.Duration {
	return now.Sub(min(r.waits.since, r.links[r.inUse].pingedAt))
}

// chooseLink leaves a link that no longer serves, if another does.
func (r *route) chooseLink(now clock.Time) {
	if r.inUse != none && r.usable(&r.links[r.inUse]) {
		return
	}
	if r.inUse == none && now < r.chooseAt && r.best(func(l *link) bool { return !r.usable(l) && l.last.Absent == 0 }) != none {
		return
	}
	if best := r.best(r.usable); best != none {
		r.move(now, best)
	}
}

func (r *route) move(now clock.Time, index int) {
	afresh := r.inUse == none
	r.inUse, r.moves, r.chooseAt, r.pings, r.homeBy = index, r.moves+1, clock.Never, 0, -clock.Never
	r.answeredAt, r.pingAt, r.receipts = now, clock.Never, receipts{checkAt: clock.Never}
	r.homeAt = now.Add(r.homeGap + time.Duration(r.host.random.Int64N(int64(r.homeGap))))
	r.waits.end(now, false)
	r.heard(r.sentAt)
	r.send(now, index, nil)
	r.moved(now, afresh)
}

// message begins one for a link.
func (r *route) message(now clock.Time, index int) *wire.Up {
	l, up := &r.links[index], &wire.Up{Partition: r.partition, Generation: r.generation, Process: r.host.key, Machine: r.host.Machine, Clock: now}
	if l.last.Server != 0 {
		up.Echo, up.Held = l.last.Sent, now.Sub(l.heardAt)
	}
	if index == r.inUse && l.last.Server != 0 {
		up.Move, up.Devices, up.Rationed = r.moves, r.trafficNews(now), r.ration.news(now)
	}
	return up
}

// tellTheTime answers a lone server that is checking its clock.
func (r *route) tellTheTime(now clock.Time, index int, ask *wire.Down) {
	if l := &r.links[index]; l.last.Server != 0 {
		l.last.Sent, l.heardAt = ask.Sent, now
		r.host.Uplink.Send(index, r.message(now, index))
	}
}

// send sends frames, or a ping if there are none.
func (r *route) send(now clock.Time, index int, frames []wire.Frame) {
	up := r.message(now, index)
	if up.Ping, up.Frames = frames == nil, frames; !r.awaitReceipt(now, up) {
		r.awaitAnswer(now, index, up.Ping)
	}
	r.host.Uplink.Send(index, up)
}

func (r *route) awaitAnswer(now clock.Time, index int, ping bool) {
	if l := &r.links[index]; ping {
		l.pingedAt = min(l.pingedAt, now)
	} else {
		r.waits.begin(now)
	}
	if index == r.inUse && r.pingAt == clock.Never {
		r.pingAt = now.Add(r.waits.patience())
	}
}
