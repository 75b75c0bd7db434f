package host

import (
	"hash/crc32"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/span"
	"halden.example/bracket/internal/engine/waiting"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// FrontConfig describes a Front. Any loop may call its functions at any time. None of them may wait.
type FrontConfig struct {
	Self int
	// Start is different for each start of this server, in its low 48 bits.
	Start uint64
	Now   func() clock.Time
	// Servers hold a partition's replicas. There may be none.
	Servers func(partition uint64) []int
	// Stretched is the sensors of a slice that the site knows to be out of range. It should give the same pointer until they change.
	Stretched func(slice *query.Catalog) *query.Stretched
	// Offer queues an input for the node of a partition, and reports false if that has no room or is not here.
	Offer func(partition uint64, input Input) bool
	// Send may lose a message.
	Send func(server int, m *deal.Message)
	// Resolve asks for a question to be put in the catalog's memory, away from all the loops.
	Resolve func(catalog *query.Catalog, text string, skipOutOfService bool)
	// Reply and Fallback are the desk's. A reply is nil if there is nothing to say from the evidence.
	Reply, Fallback func(ticket uint64, r *api.Reply)
	// Coordinators is how many loops call Turn, from 1 to 255. Wake asks one of them for a turn.
	Coordinators int
	Wake         func(coordinator int)
	// The partitions here share so many Cores, which is zero where work takes no time. Lag is how long work waits for one just now.
	Cores int
	Lag   func() time.Duration
	// Witness is nil except in a simulation. It is that of a span.Coordinator.
	Witness func(reply, repeats *api.Reply, reports []*deal.Report)
}

// Front takes the queries that reach one server of a split site, and passes its own replicas the queries of others.
//
// A query that lies within one partition goes straight to a replica, and its reply straight back, so most cross no further loop.
// The others go to a coordinator, which is chosen by the question, so that those who ask the same share its rounds.
// It is safe for concurrent use.
type Front struct {
	FrontConfig
	// site is nil until the site's node has had a turn.
	site         atomic.Pointer[siteState]
	coordinators []*coordinator
	queue        span.Queue
	allowance    *node.Allowance
	voices       span.Voices
	stills       frontStills
	replies      atomic.Uint64
	// missed is as in a deal.Vantage, and belongs to the site's loop.
	missed []uint64
	// barrierAt is when a barrier was last asked for, or Never while the site's node has yet to hear of that.
	barrierAt atomic.Int64

	relayMutex sync.Mutex
	relay      *span.Relay
	relayed    *frontServer
}

type siteState struct {
	*deal.Vantage
	budgets   *node.Budgets
	hasStills bool
}

// relayIndex takes the place of a coordinator's in the low byte of an id.
const relayIndex = 255

// NewFront returns one that takes no query until SiteTurned has been called.
func NewFront(config FrontConfig) *Front {
	f := &Front{FrontConfig: config}
	f.barrierAt.Store(int64(-clock.Never))
	id := config.Start<<16 | uint64(uint8(config.Self))<<8
	for i := range config.Coordinators {
		f.coordinators = append(f.coordinators, newCoordinator(f, id|uint64(i)))
	}
	f.relayed = &frontServer{front: f}
	f.relay = span.NewRelay(id|relayIndex, config.Self, f.relayed)
	f.relay.Voices = &f.voices
	return f
}

// SiteTurned is for the site's loop, after each turn of its node. The catalog is of the whole site, in the version that the node is using.
func (f *Front) SiteTurned(now clock.Time, n *node.Node, catalog *query.Catalog) {
	site := &siteState{n.Vantage(now), n.Budgets(), n.HasStills()}
	var last *deal.Vantage
	if before := f.site.Load(); before != nil {
		last = before.Vantage
	}
	site.Succeed(last, catalog)
	site.Missed = f.missed
	f.withRelay(func() {
		f.site.Store(site)
		f.relayed.startFinding(site.Vantage)
		f.relay.Tick(now, site.Vantage)
	})
	f.passStill(now, site)
}

// withRelay gives the desk its replies only once the relay is free again, since that may take long.
func (f *Front) withRelay(use func()) {
	f.relayMutex.Lock()
	use()
	outcomes := f.relayed.outcomes
	f.relayed.outcomes = nil
	f.relayMutex.Unlock()
	f.deliver(outcomes)
}

// Ask takes a client's query, and reports false if there is no room for it. A ticket is never used twice.
func (f *Front) Ask(ticket uint64, ask node.Ask) bool {
	site := f.site.Load() // It must be from before the query's instant.
	if site == nil || !site.InTouch {
		return false
	}
	now := f.Now()
	q := newQuery(now, site, ticket, ask)
	if f.aged(now, site, q); q.Question == nil || len(q.Question.Parts) > 1 {
		return f.coordinate(q)
	}
	f.withRelay(func() { f.relay.Ask(now, q) })
	return true
}

func newQuery(now clock.Time, site *siteState, ticket uint64, ask node.Ask) *span.Query {
	q := &span.Query{
		Ticket: ticket, Request: ask.Request, Caller: deal.Caller{Client: ask.Client, Name: ask.Request.Client, Priority: ask.Priority, Budget: ask.Budget},
		Arrived: now, Deadline: waiting.In(now, ask.Left, ask.Overtime), Met: site.Vantage, Floor: clock.Never, Gone: ask.Gone,
	}
	q.Request.AgeMs += int(ask.Waited.Milliseconds())
	if id := ask.Request.SampledAfter; id != "" {
		q.Floor = min(now, site.MadeAt(id))
	}
	if question := site.Catalog.Remembered(ask.Request.Query, ask.Request.SkipOutOfService); question != nil {
		q.Follow(site.Vantage, question, nil)
	}
	return q
}

// coordinate keeps the last of three or more coordinators for queries with explain, since one of those can take a long turn.
func (f *Front) coordinate(q *span.Query) bool {
	shared, key := len(f.coordinators), q.Request.Query
	if shared > 2 {
		if shared--; q.Request.Explain {
			return f.post(shared, letter{query: q})
		}
	}
	if q.Question != nil {
		key = q.Question.Key
	}
	return f.post(int(crc32.ChecksumIEEE([]byte(key))%uint32(shared)), letter{query: q})
}

func (f *Front) post(coordinator int, l letter) bool {
	queued, first := f.coordinators[coordinator].put(l)
	if first {
		f.Wake(coordinator)
	}
	return queued
}

// Turn is for the loop of one coordinator. It is due when that is woken, and every millisecond or two for as long as it reports true.
func (f *Front) Turn(coordinator int) (busy bool) { return f.coordinators[coordinator].turn() }

// Holding is for the same loop. It reports whether queries wait there because the partitions have no time for them.
func (f *Front) Holding(coordinator int) bool { return f.coordinators[coordinator].rounds.Holding() }

// FromPeer takes another server's message. If no replica here can take it, the sender is told, and need not wait to find that out.
func (f *Front) FromPeer(arrived clock.Time, from int, m *deal.Message) {
	site := f.site.Load()
	// An instant that was dated from an earlier start of this server cannot be found on this one's clock.
	usable := site != nil && (m.Open == nil || site.Origin != 0 && m.Open.Instant.EchoOf == site.Origin)
	if taken := usable && f.take(arrived, from, m); !taken && !m.FromReplica && m.Close == nil {
		f.Send(from, &deal.Message{Partition: m.Partition, Round: m.Round, FromReplica: true, Unready: true})
	}
}

func (f *Front) send(to int, m *deal.Message) bool {
	if to == f.Self {
		return f.take(f.Now(), to, m)
	}
	f.Send(to, m)
	return true
}

func (f *Front) take(arrived clock.Time, from int, m *deal.Message) bool {
	switch index := int(uint8(m.Round.Coordinator)); {
	case !m.FromReplica:
		return f.Offer(m.Partition, func(n *node.Node, now clock.Time) {
			n.FromFront(now, arrived, m, f.site.Load().budgets, func(answer *deal.Message) { f.send(from, answer) })
		})
	case index == relayIndex:
		f.withRelay(func() { f.relay.Take(arrived, from, m) })
		return true
	default:
		return index < len(f.coordinators) && f.post(index, letter{message: m, from: from})
	}
}
