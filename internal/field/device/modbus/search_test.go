package modbus

import (
	"flag"
	"fmt"
	"hash/maphash"
	"maps"
	"slices"
	"testing"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

var (
	searchDepth   = flag.Int("search-depth", 3, "how many requests deep the decisions are searched")
	searchRetries = flag.Int("search-retries", 1, "how often the searched gateway may repeat a request")
)

func holding(first, count int) block {
	return block{source.HoldingRegisters, source.Span{First: first, End: first + count}}
}

var (
	// Two are alike, one is longer, and one differs only in its table.
	stationBlocks = []block{holding(10, 1), holding(20, 1), holding(30, 2), {source.InputRegisters, source.Span{First: 40, End: 41}}}
	// One is like the station's blocks, and one like its marker.
	checkBlocks = []block{holding(50, 1), holding(60, 3)}
)

// world is one state of the model in the package's comment: the real decisions, and the truth that they cannot see.
type world struct {
	rtu bool
	// reorders breaks the model's assumption of order.
	reorders bool
	// retries is how often the gateway may repeat a request, and declared is what the sources say of that.
	retries, declared int
	stored            account
	station           *unit
	// read is nil between reads. Its unit is the station's or a check's.
	read *read
	// queue has the requests that the unit may yet answer. One that it loses or ignores is simply never answered.
	queue []pending
	trail *trail
}

type pending struct {
	block
	// current says that the read under way sent it, and aside that the unit has acknowledged it.
	current, aside bool
}

type trail struct {
	before *trail
	event  string
	of     block
}

func (t *trail) String() string {
	if t == nil {
		return ""
	}
	return fmt.Sprintf("%v\n%s %v", t.before, t.event, t.of)
}

func cloneUnit(u unit) *unit {
	u.Owed, u.blocks, u.shapes = u.Owed.Clone(), maps.Clone(u.blocks), maps.Clone(u.shapes)
	u.surprises = maps.Clone(u.surprises)
	return &u
}

// after returns a copy in which the event is about to happen.
func (w world) after(event string, of block) *world {
	station := cloneUnit(*w.station)
	if w.read != nil {
		r := *w.read
		if r.unit, r.seen = station, slices.Clip(r.seen); w.read.unit != w.station {
			r.unit = cloneUnit(*w.read.unit)
		}
		w.read = &r
	}
	w.station, w.stored.Owed, w.queue, w.trail = station, w.stored.Owed.Clone(), slices.Clone(w.queue), &trail{w.trail, event, of}
	return &w
}

func (w *world) key(seed maphash.Seed) uint64 {
	station := *w.station
	station.account = account{} // It is loaded for each read.
	text := fmt.Append(nil, station, w.queue)
	if w.read == nil {
		return maphash.Bytes(seed, fmt.Append(text, renumbered(w.stored)))
	}
	r, u := *w.read, *w.read.unit
	r.unit, r.first, u.account = nil, r.first-min(r.first, u.Owed.Oldest()), renumbered(u.account)
	return maphash.Bytes(seed, fmt.Append(text, r, u, w.read.unit == w.station))
}

// renumbered counts from the oldest debt, since serial numbers are only ever compared.
func renumbered(a account) account {
	a.Working, a.Owed.Next = a.Working-min(a.Working, a.Owed.Oldest()), a.Owed.Len()
	return a
}

func (w *world) begin(u *unit, want block) *world {
	u.account = w.stored
	// Confirming could hide a fault of the ledger's, so only one block does.
	strays := map[block]int{stationBlocks[0]: 1}[want]
	w.read, w.stored = u.begin(want, source.Path{Retries: w.declared}, func([][]uint16, bool) int { return strays }), account{}
	return w
}

func (w *world) send() block {
	asked := w.read.next()
	w.queue, w.trail = append(w.queue, pending{block: asked, current: true}), &trail{w.trail, "it asks for", asked}
	return asked
}

func (w *world) endRead() {
	w.stored, w.read = w.read.account, nil
	for i := range w.queue {
		w.queue[i].current = false
	}
}

// replyTo has data unless there is a code.
func replyTo(b block, table source.Table, code exception) frame {
	if code != 0 {
		return frame{unit: 1, pdu: []byte{byte(table) | exceptionFlag, byte(code)}}
	}
	return frame{unit: 1, pdu: append([]byte{byte(table), byte(b.bytes())}, make([]byte, b.bytes())...)}
}

// eachBeginning visits every way in which a read can begin.
func (w *world) eachBeginning(visit func(*world)) {
	restarted := w.after("the station restarts", block{})
	restarted.station = newUnit(1, w.rtu)
	counted := restarted.after("on a full disk", block{})
	counted.stored = account{Marker: firstMarker(w.rtu)}
	counted.stored.oweUnknown(w.stored.Owed.Len())
	for _, from := range []*world{w, restarted, counted} {
		for _, b := range stationBlocks {
			next := from.after("the station reads", b)
			visit(next.begin(next.station, b))
		}
	}
	for _, b := range checkBlocks {
		visit(w.after("a check reads", b).begin(newUnit(1, w.rtu), b))
	}
}

// eachFrame visits every frame that the unit can send next, with the request that it is truly to.
func (w *world) eachFrame(visit func(next *world, reply frame, to pending)) {
	for i, p := range w.queue {
		tables := []source.Table{p.table}
		if asked := w.read.asked.table; !w.rtu && asked != p.table {
			tables = append(tables, asked)
		}
		for _, table := range tables {
			for _, code := range []exception{0, illegalAddress, deviceFailure, deviceBusy, acknowledge} {
				next := w.after(fmt.Sprintf("a frame comes with function %d and exception %d, for", table, code), p.block)
				working := slices.ContainsFunc(w.queue[:i], func(p pending) bool { return p.aside })
				switch {
				case code == acknowledge && p.aside:
					continue
				case code == acknowledge:
					next.queue[i].aside = true
				case code == deviceBusy && !w.rtu && w.read.ignored == 0: // The gateway has passed it on all the same.
				case code == deviceBusy, code != 0 && working, w.reorders:
					next.queue = slices.Delete(next.queue, i, i+1)
				default:
					next.queue = next.queue[i+1:]
				}
				visit(next, replyTo(p.block, table, code), p)
			}
		}
	}
}

// eachOutcome sends a request, and visits every way in which it can end. It returns a world with a wrong value, if any.
func (w *world) eachOutcome(visit func(*world)) (wrong *world) {
	asked := w.send()
	finish := func(next *world) {
		if next.read.done {
			next.endRead()
		}
		visit(next)
	}
	for timeouts := range max(1, w.retries) + 1 {
		if timeouts > 0 {
			if w = w.after("the gateway's time is up for", asked); timeouts <= w.retries {
				w.queue = append(w.queue, pending{block: asked, current: true})
			}
		}
		told := []exception{noPathToUnit, unitIsSilent, deviceFailure}
		if timeouts == 0 {
			told = told[:2]
		}
		for _, code := range told {
			next := w.after(code.Error(), asked)
			next.read.replied(timeouts, replyTo(asked, asked.table, code))
			finish(next)
		}
		w.eachFrame(func(next *world, reply frame, to pending) {
			if next.read.replied(timeouts, reply); next.read.replies != nil && (!to.current || to.block != next.read.want) {
				wrong = next
			}
			finish(next)
		})
	}
	// The gateway has by now sent every copy, and goes on to do so when nobody waits for it.
	for _, cause := range []error{line.ErrLate, errDropped, errDamaged} {
		next := w.after(cause.Error(), asked)
		next.read.failed(cause)
		finish(next)
	}
	cut := w.after("the read is cut short", asked)
	cut.endRead()
	visit(cut)
	return wrong
}

// search goes through every state within that many requests of a unit that owes nothing, and visits those between reads.
func search(start world, depth int, visit func(*world)) (states int, wrong *world) {
	start.station, start.stored = newUnit(1, start.rtu), account{Marker: firstMarker(start.rtu)}
	seen, seed, level := map[uint64]bool{}, maphash.MakeSeed(), []*world{&start}
	isNew := func(w *world) bool {
		before := len(seen)
		seen[w.key(seed)] = true
		return len(seen) > before
	}
	for ; depth > 0 && wrong == nil; depth-- {
		var deeper []*world
		keep := func(w *world) {
			if depth > 1 && isNew(w) {
				deeper = append(deeper, w)
			}
		}
		// What takes no request stays at this depth.
		extend := func(w *world) {
			if isNew(w) {
				level = append(level, w)
			}
		}
		for len(level) > 0 && wrong == nil {
			w := level[len(level)-1]
			level = slices.Delete(level, len(level)-1, len(level))
			if w.read == nil {
				visit(w)
				w.eachBeginning(extend)
				continue
			}
			cut := w.after("the read is given up", block{})
			cut.endRead()
			keep(cut)
			if w.rtu { // A serial server also passes on what comes between requests.
				w.eachFrame(func(next *world, reply frame, _ pending) {
					next.read.settle(reply)
					extend(next)
				})
			}
			wrong = w.eachOutcome(keep)
		}
		level = deeper
	}
	return len(seen), wrong
}

// healthy is a kind of unit that gives its listed block at once. It differs in what it does about any other request.
type healthy struct {
	name  string
	other func(*read)
	// proves says that this ends a debt.
	proves bool
}

func answering(code exception, timeouts int) func(*read) {
	return func(r *read) { r.replied(timeouts, replyTo(r.asked, r.asked.table, code)) }
}

func failing(cause error) func(*read) { return func(r *read) { r.failed(cause) } }

var healthyUnits = []healthy{
	{"data", answering(0, 0), true},
	{"exception 2", answering(illegalAddress, 0), true},
	{"exception 4", answering(deviceFailure, 0), true},
	{"a gateway's exception 4", answering(deviceFailure, 1), false},
	{"exception 5", answering(acknowledge, 0), false},
	{"exception 6", answering(deviceBusy, 0), false},
	{"exception 11", answering(unitIsSilent, 1), false},
	{"silence", failing(line.ErrLate), false},
	{"a wrong checksum", failing(errDamaged), false},
	{"a closed connection", failing(errDropped), false},
}

func (h healthy) gives(w *world, want block) bool {
	r := w.begin(w.station, want).read
	for !r.done {
		if r.next() == stationBlocks[0] {
			answering(0, 0)(r)
		} else {
			h.other(r)
		}
	}
	w.endRead()
	return r.replies != nil
}

// outage loses all that is owed, and says what is wrong unless the unit is then read within that many reads, and stays so.
func (h healthy) outage(w *world, most int) string {
	if w = w.after("the line is mended", block{}); h.proves {
		most = 1
	}
	for reads := 1; !h.gives(w, stationBlocks[0]); reads++ {
		if reads == most {
			return fmt.Sprintf("%d reads give no value", reads)
		}
	}
	before := w.stored.Owed.Len()
	if h.proves {
		h.gives(w, stationBlocks[1]) // It may be a mistyped address.
	}
	if !h.gives(w, stationBlocks[0]) {
		return "it is read only once"
	}
	if h.proves && w.stored.Owed.Len() > before {
		return "its debts grow"
	}
	return ""
}

func TestNoBehaviourInTheModelCrossesAReplyOrLastsForEver(t *testing.T) {
	for name, start := range map[string]world{
		"rtu=false": {}, "rtu=true": {rtu: true}, "retrying": {retries: *searchRetries, declared: *searchRetries},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			states, wrong := search(start, *searchDepth, func(w *world) {
				for _, h := range healthyUnits {
					if fault := h.outage(w, 2**searchDepth); fault != "" {
						t.Fatalf("if other requests get %s, %s after:%v", h.name, fault, w.trail)
					}
				}
			})
			if t.Logf("%d states", states); wrong != nil {
				t.Errorf("another request's reply is taken after:%v", wrong.trail)
			}
		})
	}
}

func TestSearchFindsTheFaultOfAGatewayThatRetriesMoreThanDeclared(t *testing.T) {
	for declared := range 2 {
		if _, wrong := search(world{retries: declared + 1, declared: declared}, 3, func(*world) {}); wrong == nil {
			t.Errorf("with retries=%d, it finds nothing", declared)
		}
	}
}

func TestSearchFindsTheFaultOfAUnitThatRepliesOutOfOrder(t *testing.T) {
	for _, rtu := range []bool{false, true} {
		if _, wrong := search(world{rtu: rtu, reorders: true}, 3, func(*world) {}); wrong == nil {
			t.Errorf("with rtu=%v, it finds nothing", rtu)
		}
	}
}
