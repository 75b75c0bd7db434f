// Package feeding simulates feeders, a process of two stations and a server from a seed. The feeders do all that package feed allows them.
//
// They write late, twice, out of order and among rubbish, through pipes that fill up. Meanwhile either end restarts, the process pauses,
// its machine's clock stands still, and the inventory is edited. Every sample and every reply is checked against what was measured,
// and when. Once all has healed, questions that are only just within reach must be answered.
//
// Some tests have a broker, plain publishers and two Sparkplug nodes in place of the feeders. The broker pauses, restarts and loses
// messages. The nodes die, queue and repeat messages, lose their devices, and take other aliases at each birth.
package feeding

import (
	"cmp"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

const (
	ms        = time.Millisecond
	step      = 2 * ms
	linkDelay = 6 * ms
	// Every sensor's limits begin as 0 and top.
	top = 1000
)

var stations = [...]string{"north", "south"}

// quantity is what one key measures. It rises and falls at exactly its rate, whether or not that is declared.
type quantity struct {
	id                string
	period, heartbeat time.Duration
	deadband, rate    float64
	level             float64
	rated, onDemand   bool
	listed            bool
	station           int
	// These are what edits have added to its row. All rows have the first one's unit.
	overTop, extraCost int
	spareRate          float64
	label, unit        string
	assume             string
	// lowest is its lower limit. It leaps by half of top at jumpedAt, unless that is zero.
	lowest      int
	jumpedAt    clock.Time
	foundBroken bool
	// unwitnessed is the end of a stop of the station's clock that no server ran through, until a later sample has been shown.
	// Nothing can tell its move across that from a jump.
	unwitnessed clock.Time
	// told is its measurements, by the numbers that feeders gave for them.
	told map[float64]clock.Time
	// come is the lines that the station's present process has been given since it listed the key.
	come []delivery
	// put is the numbers that its topic has given that process since then, with NaN for a bad one.
	put     []float64
	samples []sample
	// newest is the latest time at which one of those was measured.
	newest clock.Time
}

type delivery struct{ measured, at clock.Time }

type sample struct {
	measured, taken clock.Time
	bad             bool
}

func (q *quantity) at(t clock.Time) float64 {
	level := q.level
	if q.jumpedAt != 0 && t >= q.jumpedAt {
		level += top / 2
	}
	return level + q.rate*math.Abs(math.Mod(t.Sub(0).Seconds()+400, 40)-20)
}

// world has one server. Its clock tells the true time.
type world struct {
	// slowDown is added to the delay towards the station. sharedMachine is the Machine of both ends.
	slowDown      time.Duration
	sharedMachine uint64
	// factsWait keeps them in a label, as level 1 does.
	factsWait bool
	// maxAgeMs is given to the queries under faults that can take one.
	maxAgeMs int
	*rand.Rand
	now        clock.Time
	events     []event
	quantities []*quantity
	feeders    []*feeder
	machine    machine
	process    *process
	healed     bool
	faults     []string
	trace      io.Writer

	serverRestarts bool
	// lastRestart is the latest time for which one has been arranged.
	lastRestart clock.Time
	// idleAt is the last time at which the process was paused or stopped.
	idleAt clock.Time
	// device, unless it is nil, measures every quantity in place of the feeders.
	device *device
	// broker, unless it is nil, brings every quantity in place of the feeders.
	broker *broker

	node    *node.Node
	starts  uint64
	link    uint64
	grid    *node.Grid
	version uint64
	ledger  *breach.Ledger
	asked   []*asking
}

type event struct {
	at clock.Time
	do func()
}

type asking struct {
	api.Request
	sent  clock.Time
	reply *api.Reply
	// start is that of the server which it was sent to.
	start uint64
}

// opens is the earliest instant that its reply may speak of. With no desk here, the reply's age is that at the query's arrival.
func (a *asking) opens() clock.Time {
	return a.sent.Add(-time.Duration(min(int64(a.MaxAgeMs), a.reply.InstantAgeMs)) * ms)
}

func oneOf[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

// between draws evenly on a log scale.
func (w *world) between(lo, hi time.Duration) time.Duration {
	return time.Duration(float64(lo) * math.Pow(float64(hi)/float64(lo), w.Float64()))
}

func (w *world) failf(format string, args ...any) {
	w.tracef("FAULT: "+format, args...)
	w.faults = append(w.faults, fmt.Sprintf("at %v: ", w.now.Sub(0))+fmt.Sprintf(format, args...))
}

func (w *world) tracef(format string, args ...any) {
	if w.trace != nil {
		fmt.Fprintf(w.trace, "%v: %s\n", w.now.Sub(0), fmt.Sprintf(format, args...))
	}
}

func newWorld(seed uint64) *world {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), ledger: &breach.Ledger{}}
	for i := range 2 + w.IntN(6) {
		q := &quantity{
			id: fmt.Sprint("k", i), period: oneOf(w, 200*ms, 1000*ms), heartbeat: oneOf(w, 1500*ms, 3000*ms, 8000*ms),
			deadband: oneOf(w, 0, 0.3, 4), rate: oneOf(w, 0.1, 5), level: 100 + 10*float64(w.IntN(3)), rated: w.IntN(2) == 0, listed: true,
			told: map[float64]clock.Time{}, newest: -clock.Never,
		}
		q.onDemand = q.rated && w.IntN(2) == 0
		w.quantities = append(w.quantities, q)
	}
	w.nextGrid()
	w.startServer()
	w.startProcess()
	for range 1 + w.IntN(3) {
		w.feeders = append(w.feeders, &feeder{world: w, gap: w.between(10*ms, 500*ms)})
	}
	return w
}

// startServer begins a new generation, with no memory of the station's clock.
func (w *world) startServer() {
	w.starts++
	for i := 0; i < len(w.quantities) && w.device != nil && w.now <= w.machine.stoppedUntil; i++ {
		w.quantities[i].unwitnessed = w.machine.stoppedUntil
	}
	w.grid = node.Prepare(w.grid.Catalog, w.version, nil)
	w.node = testtool.MustGet(node.New(w.now, node.Config{Self: 1, Machine: w.sharedMachine, Grid: w.grid, Out: w, Level: w.level}))
	self, list := replica.Identity{Server: 1, Start: w.starts}, replica.List{Index: 1, Servers: []int{1}}
	if w.now > 0 {
		list.Index = w.starts // Only a site that is founded on empty disks begins at the log's first entry.
	}
	w.node.SetMembers(w.now, node.Members{Generation: w.starts, Founders: list, Voters: list, Starts: []replica.Identity{self}, Self: self, Founder: true})
	if w.process != nil {
		w.reconnect()
	}
}

func (w *world) reconnect() {
	w.node.LinkDown(w.now, w.link)
	w.link++
	w.process.link, w.process.inbox = w.link, append(w.process.inbox, nil)
	w.node.LinkUp(w.now, w.link)
}

func (w *world) nextGrid() *node.Grid {
	var csv strings.Builder
	csv.WriteString("station,min,cost,feeder,unit,assume,id,quantity,max,period_ms,max_rate,read,source\n")
	for _, q := range w.quantities {
		rate, read, heartbeat := "", "on_demand", ""
		if q.rated {
			rate = fmt.Sprint(q.rate + q.spareRate)
		}
		if !q.onDemand {
			read, heartbeat = "", fmt.Sprint("&heartbeat_ms=", q.heartbeat.Milliseconds())
		}
		if q.heartbeat == 3*q.period && w.broker == nil {
			heartbeat = "" // That is the default, with which an edit of the read column can leave the source as it is.
		}
		if q.listed {
			fmt.Fprintf(&csv, "%s,%d,%d,%s,%s,%s,", stations[q.station], q.lowest, 1+q.extraCost, q.label, w.quantities[0].unit, q.assume)
		}
		switch {
		case !q.listed:
		case w.device != nil:
			fmt.Fprintf(&csv, "%s,level,%d,%d,%s,,sensor://d/%[1]s?heartbeat_ms=1&signals=%[5]s\n", q.id, top+q.overTop, q.period.Milliseconds(), rate, w.device.signals)
		case w.broker != nil:
			fmt.Fprintf(&csv, "%s,level,%d,%d,%s,,%sdeadband=%v%s\n", q.id, top+q.overTop, q.period.Milliseconds(), rate, w.broker.sources[q], q.deadband, heartbeat)
		default:
			fmt.Fprintf(&csv, "%s,level,%d,%d,%s,%s,feed://%[1]s?deadband=%[6]v%s\n", q.id, top+q.overTop, q.period.Milliseconds(), rate, read, q.deadband, heartbeat)
		}
	}
	w.version++
	rows := testtool.MustGet(sheet.Read(strings.NewReader(csv.String())))
	if w.factsWait {
		rows = testtool.MustGet(rows.WithFactsWaiting())
	}
	w.grid = node.Prepare(query.NewCatalog(rows), w.version, w.grid)
	return w.grid
}

func (w *world) quantity(id string) *quantity {
	return w.quantities[slices.IndexFunc(w.quantities, func(q *quantity) bool { return q.id == id })]
}

func (w *world) after(d time.Duration, do func()) {
	at := w.now.Add(d)
	i, _ := slices.BinarySearchFunc(w.events, at+1, func(e event, at clock.Time) int { return cmp.Compare(e.at, at) })
	w.events = slices.Insert(w.events, i, event{at, do})
}

func (w *world) pass(d time.Duration) {
	for end := w.now.Add(d); w.now < end; {
		w.now = w.now.Add(step)
		for len(w.events) > 0 && w.events[0].at <= w.now {
			e := w.events[0]
			w.events = w.events[1:]
			e.do()
		}
		if w.device != nil {
			w.device.turn()
		}
		if w.broker != nil {
			w.broker.turn()
		}
		if w.now <= max(w.machine.stoppedUntil, w.process.pausedUntil) {
			w.idleAt = w.now
		}
		if w.machine.runs(w.now) {
			for _, f := range w.feeders {
				f.turn()
			}
			w.process.turn()
		}
		w.node.Tick(w.now)
	}
}

func (w *world) ask(request api.Request) *asking {
	request.Explain = true
	w.asked = append(w.asked, &asking{Request: request, sent: w.now, start: w.starts})
	a := w.asked[len(w.asked)-1]
	w.after(time.Duration(request.DeadlineMs)*ms, func() { w.checkReplied(a) })
	w.node.Ask(w.now, uint64(len(w.asked)), node.Ask{Request: request, Left: time.Duration(request.DeadlineMs) * ms * 9 / 10})
	return a
}

func (w *world) Reply(ticket uint64, reply *api.Reply) {
	w.asked[ticket-1].reply = reply
	w.checkReply(w.asked[ticket-1])
}

// Fallback is what the desk would send if no reply followed. It does not wait for a read, so it cannot know of a jump that only a read would show.
func (w *world) Fallback(ticket uint64, refusal *api.Reply) {
	a := w.asked[ticket-1]
	if a.reply = refusal; !slices.ContainsFunc(w.quantities, func(q *quantity) bool { return q.jumpedAt != 0 && !q.foundBroken }) {
		w.checkReply(a)
	}
}

func (w *world) ToField(link uint64, down *wire.Down) {
	if p := w.process; link == p.link {
		w.after(linkDelay+w.slowDown, func() {
			if link == p.link {
				p.inbox = append(p.inbox, down)
			}
		})
	}
}

func (w *world) Amend(a *breach.Amendment) bool {
	for _, b := range a.Breaches {
		q := w.quantity(b.ID)
		excused := q.unwitnessed != 0 && b.Rate != nil && b.Stretch == nil
		if q.foundBroken = true; q.jumpedAt == 0 && !excused {
			w.failf("a sensor that keeps to its rate and its limits was found not to: %+v", b)
		}
	}
	w.ledger = w.ledger.Amended(a)
	w.node.SetLedger(w.ledger)
	return true
}

func (*world) ToPeer(int, *node.Message)  {}
func (*world) Renew(uint64)               {}
func (*world) Using(*node.Grid)           {}
func (*world) Alarm(_, _ string)          {}
func (*world) LinksChanged(_, _ []string) {}

func (*world) Resolve(grid *node.Grid, text string, skip bool) {
	_, _ = grid.Catalog.Resolve(text, skip)
}

// level is 2 if queries have an age, so that they have stills.
func (w *world) level() uint32 {
	if w.maxAgeMs > 0 {
		return wire.Level2
	}
	return 1
}
