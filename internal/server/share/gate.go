package share

import (
	"container/list"
	"maps"
	"math"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// For troubleLasts after a query was slow, a window grows at one part in caution of its usual pace.
	// After one was turned away, its queue is as much shorter, since a queue that never drains only uses up the time of those that pass.
	troubleLasts, caution = 500 * time.Millisecond, 8
	// Slowness that has had no break of slowBreak for troubleLasts is a flood. Until then it may be a crowd, which holding back would only delay.
	slowBreak = 100 * time.Millisecond
	// Each time that is measured counts for one part in tookMemory of the mean.
	tookMemory = 8
	// A query waits for about turnsInside of the engine's turns, whatever its round.
	turnsInside = 2
	// The owners' shares are compared each balanceEvery. One that has too much aims at as little as leastAim of the target.
	balanceEvery, leastAim = 100 * time.Millisecond, 0.5
)

// The first window lets a crowd through. A new question may cost a thousand times as much as a known one, whose queries share their rounds.
var (
	knownWindows = windows{first: 128, least: 64, manyNames: 8}
	newWindows   = windows{first: 32, least: 2, manyNames: 32}
)

type windows struct {
	first, least float64
	// Many names of one owner may together hold up to manyNames windows, so there is room beside one that floods.
	// That is about a thousand places at first. With more, a slow engine would be busy with them for longer than others can wait.
	manyNames int
}

// Gate bounds the queries that each owner has inside a server, and that the server has yet to begin on. The rest wait outside, where they cost nothing.
//
// It has no price for work. Each query that leaves tells how long it took, whether in the scheduler, in the search for its sensors or in the engine's queue.
// The owner's window moves towards the number that would have taken the query's target (Little's law). So it follows what the work really costs.
// That alone would let the first of two floods keep all that it had, so owners who wait with known questions are also brought to shares by their weights.
// New questions differ too much in cost for places to be a fair measure. The engine orders those by the time that their callers have used.
//
// A round costs the same however many share it, so an engine that is behind catches up by letting known queries wait. A smaller window would
// only make each answer dearer. So that wait counts against the window only as it nears the deadline, or makes the engine's turns long.
//
// The zero value is ready. It is not safe for concurrent use.
type Gate struct {
	entrances map[entranceKey]*entrance
	balanceAt clock.Time
	// The engine's last turn ended at turnedAt, when its inputs had to wait for turn.
	turnedAt clock.Time
	turn     time.Duration
}

// Place is one query's at a Gate. Its caller fills in the exported fields.
type Place struct {
	Caller
	// New says that the query's text has not been seen lately. Those have their own window, so they do not hold up even their caller's others.
	New bool
	// Until is how long it may wait outside.
	Until clock.Time
	// ForRound is how long it may be inside while it waits for a round that others share.
	ForRound time.Duration
	// Called ends that wait, with the query inside or turned away. It must not call the gate.
	Called func()

	// entrance is nil until it has entered. party is nil unless it is inside, or else is queued.
	entrance  *entrance
	party     *party
	queued    *list.Element
	enteredAt clock.Time
}

// Inside reports whether it holds a part of the window.
func (p *Place) Inside() bool { return p.party != nil && p.queued == nil }

type entranceKey struct {
	owner string
	isNew bool
}

// entrance is one owner's, for one kind of query.
type entrance struct {
	windows
	window float64
	// weight is its owner's, and aim the part of a query's target that it goes by.
	weight, aim    float64
	inside, queued int
	parties        map[string]*party
	turns          rota
	// took is the mean time inside. Those that are there now have taken at least since movedAt, when one was last let in.
	movedAt           clock.Time
	took              time.Duration
	usedAt, shedAt    clock.Time
	slowSince, slowAt clock.Time
}

// party is a name's queries.
type party struct {
	name   string
	inside int
	queue  list.List
}

// limit is how many a name may have inside, with the others as they are.
func (e *entrance) limit() int {
	free := int(math.Ceil(float64(e.manyNames)*e.window)) - e.inside
	return (free + e.manyNames - 2) / (e.manyNames - 1)
}

func (e *entrance) hasRoom(ofName int) bool { return ofName < e.limit() }

func (e *entrance) flooded(now clock.Time) bool {
	return lately(e.slowAt, now) && !lately(e.slowSince, e.slowAt)
}

func lately(at, now clock.Time) bool { return now < at.Add(troubleLasts) }

// Accepts reports whether a query could be inside in time. Unless the server is pressed, the pace so far says little of that.
//
// If not, it also turns away the last in that queue, unless that one can still get in. A queue that was taken on at a pace
// which did not last then shrinks while there is time to refuse it, and not all at once when its patience ends.
func (g *Gate) Accepts(now clock.Time, p *Place, pressed bool) bool {
	e := g.entrances[entranceKey{p.Owner, p.New}]
	if e == nil {
		return true
	}
	own, inside, queued, patience := e.parties[p.Name], 0, 0, p.Until.Sub(now)
	if own != nil {
		inside, queued = own.inside, own.queue.Len()
	}
	if lately(e.shedAt, now) {
		patience /= caution
	} else if !pressed && !lately(e.slowAt, now) {
		return true
	}
	ahead := min((queued+1)*len(e.turns.parties), e.queued) // The names take turns.
	fits := func(patience time.Duration) bool {
		return time.Duration(ahead)*max(e.took, now.Sub(e.movedAt)) <= time.Duration(e.inside)*patience
	}
	if e.hasRoom(inside) || fits(patience) {
		return true
	}
	if e.shedAt = now; queued > 0 {
		if last := own.queue.Back().Value.(*Place); !fits(last.Until.Sub(now)) {
			g.TurnAway(now, last)
		}
	}
	return false
}

// Enter lets a query in, or queues it. Leave must follow either.
func (g *Gate) Enter(now clock.Time, p *Place) {
	e := g.entrance(now, entranceKey{p.Owner, p.New})
	e.weight = float64(p.weight())
	if p.entrance, p.party = e, e.parties[p.Name]; p.party == nil {
		p.party = &party{name: p.Name}
		e.parties[p.Name] = p.party
	}
	if p.party.queue.Len() == 0 && e.hasRoom(p.party.inside) {
		e.letIn(now, p)
		return
	}
	if p.queued, e.queued = p.party.queue.PushBack(p), e.queued+1; p.party.queue.Len() == 1 {
		e.turns.join(p.party)
	}
}

func (g *Gate) entrance(now clock.Time, key entranceKey) *entrance {
	if g.entrances == nil {
		g.entrances, g.balanceAt = map[entranceKey]*entrance{}, now
	} else if now >= g.balanceAt {
		g.balanceAt = now.Add(balanceEvery)
		g.balance(now)
		maps.DeleteFunc(g.entrances, func(_ entranceKey, e *entrance) bool { return len(e.parties) == 0 && !lately(e.usedAt, now) })
	}
	e := g.entrances[key]
	if e == nil {
		e = &entrance{windows: knownWindows, aim: 1, parties: map[string]*party{}, slowSince: -clock.Never, slowAt: -clock.Never, shedAt: -clock.Never}
		if key.isNew {
			e.windows = newWindows
		}
		e.window, g.entrances[key] = e.first, e
	}
	e.usedAt = now
	return e
}

func (g *Gate) balance(now clock.Time) {
	// The sums are of whole numbers, so the order of the map cannot change them.
	var places, weights float64
	wants := func(key entranceKey, e *entrance) bool { return !key.isNew && (e.queued > 0 || lately(e.shedAt, now)) }
	for key, e := range g.entrances {
		if wants(key, e) {
			places, weights = places+float64(e.inside), weights+e.weight
		}
	}
	for key, e := range g.entrances {
		if e.aim = 1; wants(key, e) && e.inside > 0 {
			e.aim = min(max(places*e.weight/weights/float64(e.inside), leastAim), 1)
		}
	}
}

func (e *entrance) letIn(now clock.Time, p *Place) {
	p.queued, p.enteredAt, e.movedAt = nil, now, now
	p.party.inside++
	e.inside++
}

// Turned says how long the engine keeps its inputs waiting, as of the end of a turn.
func (g *Gate) Turned(now clock.Time, turn time.Duration) { g.turnedAt, g.turn = now, turn }

// Done is Leave for a query that no longer needed a core from the given time on. It should have taken no longer than target.
func (g *Gate) Done(now clock.Time, p *Place, at clock.Time, target time.Duration) {
	if !p.Inside() {
		return
	}
	e, took := p.entrance, max(1, at.Sub(p.enteredAt))
	e.took += (now.Sub(p.enteredAt) - e.took) / tookMemory
	turns := turnsInside * max(1, g.turn, now.Sub(g.turnedAt))
	spare := max(float64(target)/float64(took), min(float64(p.ForRound)/float64(took), float64(target)/float64(turns)))
	change := min(e.aim*spare-1, 1)
	switch {
	case change < 0:
		change *= e.blame(now, p)
	case e.queued == 0 && e.window >= e.first:
		change = 0
	case lately(e.slowAt, now) || took > target || !p.New && at < now: // Its reply has yet to show what it costs.
		change /= caution
	}
	e.resize(change)
	g.Leave(now, p)
}

// Wasted is Leave for a query that was let in, but that the engine had no time for. It may have left already.
func (g *Gate) Wasted(now clock.Time, p *Place) {
	if e := p.entrance; e != nil {
		e.resize(-e.blame(now, p))
	}
	g.Leave(now, p)
}

// blame notes a slow query, and returns 1 if the window is to shrink for that, or else 0. One name that fills it is no crowd.
func (e *entrance) blame(now clock.Time, p *Place) float64 {
	if p.enteredAt > e.slowAt.Add(slowBreak) && !e.flooded(now) {
		e.slowSince = now
	}
	if e.slowAt = now; e.flooded(now) || p.party != nil && float64(p.party.inside) > e.window/2 {
		return 1
	}
	return 0
}

// resize has one query's effect, which is less where many names hold more than one window.
func (e *entrance) resize(change float64) {
	e.window = max(e.least, e.window+change*e.window/max(e.window, float64(e.inside)))
}

// TurnAway is Leave for a query that waits outside.
func (g *Gate) TurnAway(now clock.Time, p *Place) {
	g.Leave(now, p)
	p.Called()
}

// Leave takes a query out of the gate, if it is there, and lets others in.
func (g *Gate) Leave(now clock.Time, p *Place) {
	own := p.party
	if own == nil {
		return
	}
	e := p.entrance
	if p.queued == nil {
		own.inside--
		e.inside--
	} else if own.queue.Remove(p.queued); own.queue.Len() == 0 {
		e.turns.drop(own)
	}
	if p.queued != nil {
		e.queued, e.shedAt = e.queued-1, now
	}
	if p.party, p.queued = nil, nil; own.inside+own.queue.Len() == 0 {
		delete(e.parties, own.name)
	}
	e.open(now)
}

// open serves the names in turn.
func (e *entrance) open(now clock.Time) {
	for e.hasRoom(0) {
		next := e.turns.take(e.limit())
		if next == nil {
			return
		}
		p := next.queue.Remove(next.queue.Front()).(*Place)
		if e.queued--; next.queue.Len() == 0 {
			e.turns.drop(next)
		}
		e.letIn(now, p)
		p.Called()
	}
}
