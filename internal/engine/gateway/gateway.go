// Package gateway holds one server's share of the field's links: it passes on what they bring, and sends their orders.
//
// The invariant: a frame is acknowledged only after it has been applied from a stable position, so no loss of a minority
// can undo it. All else that a gateway knows, every server knows, so any can take a link over. It does no I/O.
package gateway

import (
	"time"

	"halden.example/bracket/internal/engine/demand"
	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// Outputs is where a gateway's work goes.
type Outputs interface {
	ToField(link uint64, d *wire.Down)
	// Confirm asks for a barrier.
	Confirm()
	// FieldAhead says that a field process has seen this generation, which the cluster, confirmed since, knows nothing of.
	FieldAhead(generation uint64)
	Alarm(name, text string)
}

// Gateway is not safe for concurrent use.
type Gateway struct {
	// Level, unless it is nil, gives the level in force.
	Level func() uint32

	self    int
	machine uint64
	out     Outputs
	// generation is zero, and there is no store, until the server has a replica.
	generation uint64
	original   bool
	store      *evidence.Store
	policy     demand.Policy
	// unacknowledged is the latest push of each sensor whose reading waits for the log.
	unacknowledged map[int32]*wire.Report
	// accepting says that frames can become stable, and serving that links are wanted too.
	accepting, serving bool
	// distant says that links are better off elsewhere.
	distant bool
	// While it is cutOff, the links that have pinged wait.
	cutOff bool
	pinged []*link

	links     map[uint64]*link
	byProcess map[uint64]*link
	// local has the processes on this server's machine. It outlasts their links, as their samples do.
	local    map[uint64]bool
	arrivals []arrival
	bare     uint32
	hellos   []hello
	ahead    claim
	// topmost is the highest incarnation as of the first welcome that needed it from this store.
	topmost uint64
	// unlisted is the stations that have asked for sensors, but that the inventory does not name.
	unlisted  map[string]*link
	toldFacts map[int32]toldFacts
	// moved says that some process has come to this server since the last flush.
	moved                       map[*evidence.Process]bool
	needs                       []vouchNeed
	outbox                      outbox
	offering                    offering
	promptOffers                int
	departures                  departures
	requests                    *evidence.Requests
	nextCall, cleanups, askedAt clock.Time
	// missedAt is when some station was last found to have a silent process.
	missedAt clock.Time
	// The untold links have their turns at the pace of telling.
	untold  []*link
	telling clock.Pace
	// From manyLinks on, links are terse. releases is when their held acknowledgements are due.
	manyLinks int
	releases  clock.Queue[*link]
	crowd     crowd
	time      timekeepers
	readings  readings
	neighbour neighbour
	partitions
}

// New returns a gateway that turns the field away. It adds what other servers should know of its orders to requests.
func New(self int, machine uint64, requests *evidence.Requests, witnesses *clock.Witnesses, out Outputs) *Gateway {
	return &Gateway{
		self: self, machine: machine, out: out, requests: requests, links: map[uint64]*link{}, byProcess: map[uint64]*link{}, local: map[uint64]bool{},
		unlisted: map[string]*link{}, moved: map[*evidence.Process]bool{}, nextCall: -clock.Never, cleanups: -clock.Never, askedAt: -clock.Never,
		missedAt: -clock.Never, crowd: crowd{load: clock.Rested, since: -clock.Never}, telling: clock.Rested,
		time: newTimekeepers(witnesses, true), manyLinks: manyLinks, promptOffers: usualPrompt,
	}
}

// Use moves to a generation's evidence, or to that of a new inventory. from gives each sample group's index in the last store, or -1.
func (g *Gateway) Use(now clock.Time, generation uint64, store *evidence.Store, policy demand.Policy, from []int32) {
	if generation != g.generation {
		g.generation, g.accepting, g.serving, g.arrivals, g.hellos = generation, false, false, nil, nil
	}
	g.policy = policy
	if store == g.store {
		return
	}
	old := g.needs
	g.dropHeldAcks()
	for _, l := range g.outbox.links {
		l.orders = nil
	}
	g.offering, g.toldFacts, g.topmost = offering{}, map[int32]toldFacts{}, 0
	g.departures, g.unacknowledged = nil, map[int32]*wire.Report{}
	g.store, g.needs, g.outbox = store, make([]vouchNeed, store.NumSampleGroups()), outbox{slots: make([]int32, store.NumStations())}
	for sampleGroup, was := range from {
		if was >= 0 {
			g.needs[sampleGroup] = old[was]
		}
	}
	g.welcomeChanged(now)
}

// Holds reports whether a station's orders go through this server.
func (g *Gateway) Holds(station int32) bool {
	return g.linkOf(g.store.Station(station).Process) != nil
}

// MayHold is a quicker Holds, which ignores a link that has just closed.
func (g *Gateway) MayHold(station int32) bool {
	p := g.store.Station(station).Process
	return p != nil && p.Gateway == g.self
}

func (g *Gateway) linkOf(p *evidence.Process) *link {
	if p == nil || p.Gateway != g.self {
		return nil
	}
	return g.byProcess[p.Key]
}

// Flush does what is due, and sends the orders. Barriers have passed up to confirmed.
func (g *Gateway) Flush(now, confirmed clock.Time) {
	if g.ahead.generation > g.generation && g.ahead.at <= confirmed {
		g.out.FieldAhead(g.ahead.generation)
		g.ahead = claim{}
	} else if g.ahead.generation > g.generation {
		g.out.Confirm() // There may have been no replica to ask when the claim came.
	}
	if g.tell(now); g.store == nil {
		return
	}
	g.welcome(now, confirmed)
	g.turnOffers()
	g.repeatOrders(now)
	g.depart(now)
	if now >= g.cleanups && g.accepting {
		g.cleanups = now.Add(cleanupEvery)
		g.mendStations(now)
		g.forgetKeepers(now)
	}
	g.sendOrders(now)
}

const cleanupEvery = 500 * time.Millisecond
