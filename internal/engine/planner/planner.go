package planner

import (
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/budget"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/planner/ondemand"
	"halden.example/bracket/internal/engine/stills"
	"halden.example/bracket/internal/engine/tally"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/query"
)

const (
	// maxPending bounds the queries in hand.
	maxPending = 200_000
	// idleLife is how long a lane or a layout is kept without use. It bounds memory by the rate of queries.
	idleLife     = 3 * time.Second
	cleanupEvery = 100 * time.Millisecond
	// endedLife is how long a coordinator's round is remembered. A repeat that comes later begins it again, which only wastes work.
	endedLife = 200 * time.Millisecond
	// A server that has been out of touch for cutOffAfter has had no evidence since, so its refusals must not blame the field.
	// Their callers would take them as final, while another server is about to answer.
	cutOffAfter = 60 * time.Millisecond
)

// Replies is where a query's outcome goes.
type Replies interface {
	// Reply comes at most once for a ticket. instant is what the reply speaks of, or Never if it rests on no evidence.
	Reply(ticket uint64, r *api.Reply, instant clock.Time)
	// Fallback is a refusal to send if Reply does not come in time. A later one replaces it.
	Fallback(ticket uint64, r *api.Reply, instant clock.Time)
}

// Outputs is where a planner's work goes.
type Outputs interface {
	Replies
	// Confirm asks for a barrier.
	Confirm()
	// Resolve asks for a question to be put in the catalog's memory, away from the planner's goroutine.
	Resolve(query string, skipOutOfService bool)
}

// Witness is told what a round's bounds are computed from, so that a simulation can check that.
type Witness interface {
	// Tallied replaces what these sensors gave before.
	Tallied(view evidence.View, sensors []int32)
	Replied(reply *api.Reply)
	// Repeated says that a reply is a copy of an earlier one.
	Repeated(reply, earlier *api.Reply)
}

// ShortCutWitness is a Witness that is also told what some sensors' terms came to, whenever they were not read one by one.
type ShortCutWitness interface {
	Joined(a tally.Arithmetic, view evidence.View, sensors []int32, joined interval.Interval)
}

// Config describes a Planner.
type Config struct {
	// Witness, unless it is nil, makes one for each round.
	Witness func(*evidence.Store) Witness
	Out     Outputs
	// Requests is added to. Underway has been told of them already.
	Requests *evidence.Requests
	// Stretched is the sensors that the store has as out of range. Without it there are none.
	Stretched func() *query.Stretched
	// NeedsNoCheck, unless it is nil, picks the stations whose evidence may be used before this server's clock is checked.
	NeedsNoCheck func(station int32) bool
	// Stopwatch times the planner's own work, to share it out. Without one, work takes no time.
	Stopwatch func() clock.Time
	// Piece, unless it is zero, is how many sensors a large round reads between two chances to pause. Simulations make it tiny.
	Piece int
	// Crowd, unless it is zero, replaces UsualCrowd. Simulations make it tiny.
	Crowd int
}

// shared is what all the parts of a planner work on.
type shared struct {
	// store is nil until the server has a replica.
	store *evidence.Store
	// confirmed is the latest instant that a round may take.
	confirmed evidence.Instant
	requests  *evidence.Requests
	// tickedAt is the time of this tick. The now of a step that has paused is earlier.
	tickedAt clock.Time
	// still is the latest that this server knows of.
	still clock.Time
	crowd crowd
	pieces
}

// Planner keeps the queries in hand. It decides when each round is worked on, and when it replies.
// The work itself is done by its parts, none of which knows the planner. It is not safe for concurrent use.
type Planner struct {
	Config
	*shared
	catalog *query.Catalog
	// checked is the latest check of this server's clock that was not part of a barrier.
	checked     evidence.Instant
	wantedCheck clock.Time
	// sparedCheck says that the last round needed none, so that the next query asks for none before its round begins.
	sparedCheck bool
	// steadyHidden is what both of the last two checks found. A link that has slowed looks like a loss each time.
	steadyHidden time.Duration
	// peakHidden is about the most that any has found lately.
	peakHidden time.Duration
	// inTouch says that a majority of the servers has answered lately. cutOff is set sooner, while it may yet be a brief stall.
	inTouch, cutOff bool
	// apart says that the servers are far from each other.
	apart bool
	// Since steadySince there has been a store to read, and the clock has not stood still. clockLosses is that store's.
	steadySince clock.Time
	clockLosses int
	edit        edit

	// lookingBack is the pace of findOrSendOn.
	lookingBack clock.Pace

	backlog backlog
	// longest has a busy lane of each question, if it has one.
	longest map[string]*lane
	lanes   map[laneKey]*lane
	queued  []*lane
	rounds  []*round
	tasks   agenda
	spares  spares
	pending int
	// behind says that the last tick left some work undone.
	behind bool
	// opened is the coordinators' rounds. One that has ended is kept a while, so that a repeated message does not begin it again.
	opened map[deal.Round]*waiter
	pins   map[pinName]pin
	// wholes is the queries in hand that came whole in a Letter.
	wholes map[deal.Round]*whole
	// unfound is the waiters whose sensors are being found elsewhere.
	unfound []*waiter
	// deserted is what is left of rounds whose callers had all gone. It is let go of a little at a time.
	deserted    []*waiter
	findingLeft time.Duration
	shares      shares
	cleanups    clock.Time
	sweep       waiting.Sweep

	reader    *reader
	mover     *mover
	notes     *notes
	tightener *tightener
	// Budgets pay for the queries that do not come in a Letter.
	Budgets *budget.Accounts
	// Prober also sends the probes that no query is waiting for.
	Prober *Prober
	// Ahead must be told of every server's recurring questions, and be run by one server.
	Ahead *ondemand.Ahead
}

// New returns a planner that has no evidence.
func New(config Config, catalog *query.Catalog) *Planner {
	if config.Stopwatch == nil {
		config.Stopwatch = func() clock.Time { return 0 }
	}
	if config.Stretched == nil {
		config.Stretched = func() *query.Stretched { return nil }
	}
	s := &shared{tickedAt: -clock.Never, still: stills.None, requests: config.Requests, crowd: newCrowd(config.Crowd), confirmed: evidence.Instant{At: -clock.Never}}
	rd, prober := &reader{shared: s, layouts: map[string]*layout{}}, &Prober{shared: s}
	tg := &tightener{
		shared: s, reader: rd, prober: prober, mover: &mover{s, rd}, chooser: &chooser{shared: s, reader: rd, prober: prober},
		notes: &notes{s},
	}
	p := &Planner{
		shared: s, reader: rd, mover: tg.mover, notes: tg.notes, Budgets: new(budget.Accounts), tightener: tg, Prober: prober, Ahead: ondemand.NewAhead(tg),
		Config: config, catalog: catalog, findingLeft: findingTime, checked: evidence.Instant{At: clock.Never},
		cleanups: -clock.Never, lookingBack: clock.Rested, backlog: backlog{screenAllAt: -clock.Never}, edit: edit{at: -clock.Never},
		lanes: map[laneKey]*lane{}, longest: map[string]*lane{}, opened: map[deal.Round]*waiter{}, pins: map[pinName]pin{}, wholes: map[deal.Round]*whole{}, shares: shares{used: map[caller]*share{}},
	}
	s.endPiece, s.pieceSize = p.pauseIfDue, p.piece()
	return p
}

// Pending is the number of queries in hand.
func (p *Planner) Pending() int { return p.pending }

// SetApart says whether the distance between the servers takes a real share of a short deadline.
func (p *Planner) SetApart(apart bool) { p.apart = apart }

// Tick does what is due, for about one slice of time, and reports whether it left any of that undone.
// Rounds may speak of the confirmed instant. A majority last answered at touchedAt, which is -Never if none is expected to soon.
func (p *Planner) Tick(now clock.Time, confirmed evidence.Instant, touchedAt clock.Time) (behind bool) {
	p.tickedAt, p.confirmed, p.inTouch = now, confirmed, touchedAt != -clock.Never
	p.Prober.views.known = false
	p.cutOff = !p.inTouch || now.Sub(touchedAt) > cutOffAfter
	if p.store != nil && (p.store.ClockLosses != p.clockLosses || confirmed.At == -clock.Never) {
		p.steadySince, p.clockLosses = now, p.store.ClockLosses
	}
	p.dropGone(now)
	p.takeFound(now)
	p.weighCrowd(now)
	p.behind = p.work(now, touchedAt)
	if now >= p.cleanups {
		p.cleanups = now.Add(cleanupEvery)
		p.forgetIdle(now)
	}
	return p.behind
}
