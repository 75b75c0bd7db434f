package cluster

import (
	"container/heap"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
)

const ms = time.Millisecond

// world runs members on a simulated clock, network and disks, and checks their safety as it goes.
type world struct {
	t        testing.TB
	random   *rand.Rand
	now      clock.Time
	dueQueue dueQueue
	serial   uint64
	hosts    []*host // server n is hosts[n-1]

	loss, repeats float64
	delay         time.Duration
	cut           map[[2]int]bool // from, to

	leaders   map[uint64]int // by epoch
	committed uint64         // the highest epoch in which a proposal has succeeded
	kept      []uint64       // proposals that must be in every later leader's state
	// forgetful is set once disks lose data, after which only proposals to every member are kept.
	forgetful bool
	keptByAll []uint64
	// forked is set once so many disks are put back that two groups may lead at once. Only the outcome can then be judged.
	forked  bool
	applied map[Start][]Seated // by ballot and index
	quiet   bool               // leaders propose nothing by themselves

	needsPermit bool
	// unasked has the servers make changes by themselves, and not for an operator.
	unasked bool
}

// host is one server: its process, if it has one, and its disk.
type host struct {
	w          *world
	server     int
	member     *Member
	disk       *disk.Memory
	fsync      time.Duration
	clockError time.Duration
	syncing    bool
	damaged    bool // its disk lost data, and it has not caught up since
	paused     bool
	backlog    []func()

	state     []uint64 // the ids of the proposals applied
	epoch     uint64   // zero unless it leads
	following int
	applied   Applied
	succeeded int // proposals in this epoch
	owed      int // how many proposals had to be kept when its process started
}

func newWorld(t testing.TB, seed uint64, servers int) *world {
	w := &world{
		t: t, random: rand.New(rand.NewPCG(seed, 0)), delay: ms,
		cut: map[[2]int]bool{}, leaders: map[uint64]int{}, applied: map[Start][]Seated{},
	}
	for range servers {
		w.addHost()
	}
	for _, h := range w.hosts {
		h.start()
	}
	return w
}

func (w *world) addHost() *host {
	h := &host{w: w, server: len(w.hosts) + 1, disk: disk.NewMemory(), fsync: 2 * ms}
	w.hosts = append(w.hosts, h)
	var beat func()
	beat = func() {
		if !h.paused {
			h.do(h.work)
		}
		w.after(4*ms+w.upTo(ms), beat)
	}
	w.after(w.upTo(5*ms), beat)
	return h
}

func (w *world) upTo(d time.Duration) time.Duration { return time.Duration(w.random.Int64N(int64(d))) }

func (w *world) after(d time.Duration, f func()) {
	w.serial++
	heap.Push(&w.dueQueue, event{w.now.Add(d), w.serial, f})
}

func (w *world) run(d time.Duration) { w.until(d, func() bool { return false }) }

// until runs the world until done is true, and reports whether that took at most limit.
func (w *world) until(limit time.Duration, done func() bool) bool {
	for end := w.now.Add(limit); !done(); {
		if w.dueQueue[0].at > end {
			w.now = end
			return false
		}
		next := heap.Pop(&w.dueQueue).(event)
		w.now = next.at
		next.do()
	}
	return true
}

// expect fails unless done becomes true within limit, and returns how long that took.
func (w *world) expect(what string, limit time.Duration, done func() bool) time.Duration {
	w.t.Helper()
	start := w.now
	if !w.until(limit, done) {
		w.fail("after %v there is still not %s", limit, what)
	}
	return w.now.Sub(start)
}

func (w *world) fail(format string, args ...any) {
	w.t.Helper()
	for _, h := range w.hosts {
		if h.member != nil {
			w.t.Logf("%+v %+v", h.member.Status(), h.member.ownSeek())
		}
	}
	w.t.Fatalf("at %v: %s", time.Duration(w.now), fmt.Sprintf(format, args...))
}

// leader returns the host that leads in the highest epoch, or nil.
func (w *world) leader() (best *host) {
	for _, h := range w.hosts {
		if h.epoch != 0 && (best == nil || h.epoch > best.epoch) {
			best = h
		}
	}
	return best
}

func (w *world) follower() *host { return w.hosts[w.leader().server%len(w.hosts)] }

// settled reports whether every running server follows one leader.
func (w *world) settled() bool {
	leader := w.leader()
	return leader != nil && !slices.ContainsFunc(w.hosts, func(h *host) bool {
		return h.member != nil && h.following != leader.server
	})
}

func (w *world) settle(limit time.Duration) {
	w.t.Helper()
	w.expect("one leader that all follow", limit, w.settled)
}

// call starts an operation, and runs the world until it ends.
func (w *world) call(limit time.Duration, start func(done func(error))) (err error) {
	w.t.Helper()
	ended := false
	start(func(result error) { ended, err = true, result })
	w.expect("a result", limit, func() bool { return ended })
	return err
}

func (w *world) isolate(h *host, in, out bool) {
	for _, other := range w.hosts {
		w.cut[[2]int{other.server, h.server}], w.cut[[2]int{h.server, other.server}] = in, out
	}
}

func (h *host) start() { h.startAmong(h.w.hosts...) }

// startAmong gives the server a list of only these.
func (h *host) startAmong(listed ...*host) {
	if h.member != nil {
		return
	}
	servers := map[int]string{}
	for _, other := range listed {
		servers[other.server] = ""
	}
	h.member = must(NewMember(h.w.now, Config{
		Self: h.server, Servers: servers, Seed: h.w.random.Uint64(),
		Disk: h.disk, Network: h, Events: h, State: h, CompactBytes: 4 << 10, NeedsPermit: h.w.needsPermit,
		ListenFirst: 2 * seekMemory, // This network has no dialling to wait for.
		UnixMs:      func() int64 { return 1_800_000_000_000 + (time.Duration(h.w.now) + h.clockError).Milliseconds() },
	}))
	h.slowStateMachine()
	h.owed = len(h.w.mustKeep())
}

// slowStateMachine runs the member's jobs a while later, as the real server's other goroutine does.
func (h *host) slowStateMachine() {
	m, w, idleAt := h.member, h.w, h.w.now
	m.background = func(job, then func()) {
		idleAt = max(idleAt, w.now).Add(w.upTo(w.delay/4 + 1))
		w.after(idleAt.Sub(w.now), func() {
			if h.member == m {
				h.do(func() { job(); then() })
			}
		})
	}
}

func (h *host) kill() {
	h.disk.Crash()
	*h = host{w: h.w, server: h.server, disk: h.disk, fsync: h.fsync, syncing: h.syncing, damaged: h.damaged, clockError: h.clockError}
}

func (h *host) resume() {
	backlog := h.backlog
	h.paused, h.backlog = false, nil
	h.do(h.work) // It may well act before it reads what came meanwhile.
	for _, f := range backlog {
		h.do(f)
	}
}

// do gives the member an input, and lets it act.
func (h *host) do(input func()) {
	switch {
	case h.member == nil:
	case h.paused:
		h.backlog = append(h.backlog, input)
	default:
		input()
		h.member.Tick(h.w.now)
		h.checkApplied()
		if h.disk.Dirty() && !h.syncing {
			h.syncing = true
			h.w.after(h.fsync, func() {
				h.syncing = false
				h.disk.Sync()
				h.damaged = h.damaged && h.following == 0
				h.do(func() {})
			})
		}
	}
}

func (h *host) work() {
	if h.epoch == 0 {
		return
	}
	if h.w.random.IntN(8) == 0 && !h.w.quiet {
		size := 16
		if h.w.random.IntN(300) == 0 {
			size = 2*disk.PartBytes + 1
		}
		h.propose(size, h.w.random.IntN(4) == 0, func(error) {})
	}
}

// propose sends its id and its size, then padding.
func (h *host) propose(size int, everyMember bool, done func(error)) {
	w, data := h.w, make([]byte, size)
	w.serial++
	id, epoch, floor := w.serial, h.epoch, w.committed
	binary.BigEndian.PutUint64(data, id)
	binary.BigEndian.PutUint64(data[8:], uint64(size))
	propose := func(data []byte, done func(error)) { h.member.Propose(data, everyMember, done) }
	if w.unasked && !everyMember {
		propose = h.member.ProposeUnasked
	}
	propose(data, func(err error) {
		if err == nil {
			if epoch < floor && !w.forked {
				w.fail("server %d commits in epoch %d what was proposed after a commit in %d", h.server, epoch, floor)
			}
			w.committed, h.succeeded = max(w.committed, epoch), h.succeeded+1
			if w.kept = append(w.kept, id); everyMember {
				w.keptByAll = append(w.keptByAll, id)
			}
		}
		done(err)
	})
}

func (h *host) Send(to int, msg []byte, _ bool) {
	w := h.w
	if w.cut[[2]int{h.server, to}] || to > len(w.hosts) {
		return
	}
	for again := w.random.Float64() >= w.loss; again; again = w.random.Float64() < w.repeats {
		delay := w.delay/2 + w.upTo(w.delay)
		if w.random.Float64() < w.repeats {
			delay = w.upTo(3 * time.Second)
		}
		receiver := w.hosts[to-1]
		w.after(delay, func() { receiver.do(func() { receiver.member.Receive(w.now, h.server, msg) }) })
	}
}

func (h *host) Lead(epoch uint64) {
	if h.w.forked {
		h.epoch, h.following, h.succeeded = epoch, h.server, 0
		return
	}
	if other, used := h.w.leaders[epoch]; used {
		h.w.fail("server %d leads epoch %d, as server %d did", h.server, epoch, other)
	}
	h.w.leaders[epoch] = h.server
	h.epoch, h.following, h.succeeded = epoch, h.server, 0
	if epoch > h.w.committed && !h.w.superseded(epoch) {
		h.checkNothingLost()
	}
}

func (w *world) superseded(epoch uint64) bool {
	for other := range w.leaders {
		if other > epoch {
			return true
		}
	}
	return false
}

func (h *host) checkNothingLost() {
	has := map[uint64]bool{}
	for _, id := range h.state {
		if has[id] {
			h.w.fail("server %d applied proposal %d twice", h.server, id)
		}
		has[id] = true
	}
	for _, id := range h.w.mustKeep() {
		if !has[id] {
			h.w.fail("server %d leads epoch %d without proposal %d", h.server, h.epoch, id)
		}
	}
}

func (h *host) Follow(leader int) {
	if leader == h.server {
		h.w.fail("server %d follows itself", leader)
	}
	h.epoch, h.following = 0, leader
}

type event struct {
	at     clock.Time
	serial uint64
	do     func()
}

type dueQueue []event

func (a *dueQueue) Len() int      { return len(*a) }
func (a *dueQueue) Swap(i, j int) { (*a)[i], (*a)[j] = (*a)[j], (*a)[i] }
func (a *dueQueue) Push(e any)    { *a = append(*a, e.(event)) }

func (a *dueQueue) Less(i, j int) bool {
	x, y := (*a)[i], (*a)[j]
	return x.at < y.at || x.at == y.at && x.serial < y.serial
}

func (a *dueQueue) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
