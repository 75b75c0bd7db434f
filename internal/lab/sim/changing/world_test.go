// Package changing runs the real registry, its Raft members and its administration on a simulated clock, network and disks.
// A seed fixes the requests and the faults. Administration has goroutines, so two runs of a seed may still differ in detail.
package changing

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

const servers, step = 3, 5 * time.Millisecond

// world's mutex covers itself, and every member and disk.
type world struct {
	t      *testing.T
	mutex  sync.Mutex
	random *rand.Rand
	now    clock.Time
	disks  [servers + 1]*disk.Memory
	// processes has nil for a server that is down.
	processes [servers + 1]*process
	cutOff    [servers + 1]bool
	loss      float64
	inFlight  []func()
	// trial says that the servers have no credentials.
	trial      atomic.Bool
	firstLevel atomic.Uint32
	// clocksAheadMs is how fast the clocks are that epochs go by.
	clocksAheadMs atomic.Int64
}

// process is one run of a server. It is the Cluster and the Host of its own Admin.
type process struct {
	admin.Cluster
	w        *world
	server   int
	ctx      context.Context
	end      context.CancelFunc
	member   *cluster.Member
	registry *registry.Registry
	admin    *admin.Admin
	leader   atomic.Int64
}

func (w *world) locked(do func()) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	do()
}

// run moves the world on until ctx ends. A message takes a step or more, and so does a write.
func (w *world) run(ctx context.Context) {
	for clock.Sleep(ctx, step) {
		w.locked(func() {
			due := w.inFlight
			w.now, w.inFlight = w.now.Add(step), nil
			for _, deliver := range due {
				if w.random.IntN(4) == 0 {
					w.inFlight = append(w.inFlight, deliver)
				} else {
					deliver()
				}
			}
			for n, p := range w.processes {
				if p == nil {
					continue
				}
				if w.disks[n].Dirty() && w.random.IntN(2) == 0 {
					w.disks[n].Sync()
				}
				p.member.Tick(w.now)
			}
		})
	}
}

func (w *world) start(n int) {
	if w.processes[n] != nil {
		return
	}
	p := &process{w: w, server: n}
	p.ctx, p.end = context.WithCancel(w.t.Context())
	p.registry = testtool.MustGet(registry.New(func(*inventory.Site, uint64) {}, func(err error) { w.t.Error(err) }))
	p.member = testtool.MustGet(cluster.NewMember(w.now, cluster.Config{
		Self: n, Servers: map[int]string{1: "one:1", 2: "two:1", 3: "three:1"}, Seed: w.random.Uint64(),
		Disk: w.disks[n], Network: p, Events: p, State: p.registry, CompactBytes: 4 << 10, ListenFirst: 300 * time.Millisecond,
		UnixMs: func() int64 { return time.Now().UnixMilli() + w.clocksAheadMs.Load() },
	}))
	p.admin = admin.New(&admin.Parts{
		Self: n, Cluster: p, Registry: p.registry, CallPeer: p.call, FirstLevel: w.firstLevel.Load, OwnLevels: ownLevels, StandingStatus: p.holding,
	}, p)
	w.processes[n] = p
}

func (w *world) kill(n int) {
	if p := w.processes[n]; p != nil {
		p.end()
		w.disks[n].Crash()
		w.processes[n] = nil
	}
}

// passes reports whether one message gets through.
func (w *world) passes(from *process, to int) bool {
	return to <= servers && from.ctx.Err() == nil && !w.cutOff[from.server] && !w.cutOff[to] && w.random.Float64() >= w.loss
}

func (p *process) Send(to int, msg []byte, _ bool) {
	if w := p.w; w.passes(p, to) {
		w.inFlight = append(w.inFlight, func() {
			if receiver := w.processes[to]; receiver != nil {
				receiver.member.Receive(w.now, p.server, msg)
			}
		})
	}
}

var errLost = errors.New("the link was lost")

// call may lose the request, or only its outcome.
func (p *process) call(ctx context.Context, to int, call *rpc.Call) (outcome *rpc.Outcome, err error) {
	var peer *process
	p.w.locked(func() {
		if p.w.passes(p, to) {
			peer = p.w.processes[to]
		}
	})
	if !clock.Sleep(ctx, step) || peer == nil {
		return nil, errLost
	}
	received := new(rpc.Call)
	testtool.MustGet(received.UnmarshalMsg(testtool.MustGet(call.MarshalMsg(nil))))
	outcome = peer.admin.Peers.Perform(peer.until(ctx), received)
	p.w.locked(func() {
		if !p.w.passes(peer, p.server) {
			outcome, err = nil, errLost
		}
	})
	return outcome, err
}

// until ends with its parent, or with the process.
func (p *process) until(parent context.Context) context.Context {
	ctx, cancel := context.WithCancel(parent)
	context.AfterFunc(p.ctx, cancel)
	return ctx
}

func (p *process) await(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	p.w.locked(func() {
		if p.ctx.Err() == nil {
			start(func(err error) { result <- err })
		}
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-p.ctx.Done():
		return cluster.ErrStopped
	}
}

func (p *process) Propose(ctx context.Context, data []byte, everyMember bool) error {
	return p.await(ctx, func(done func(error)) { p.member.Propose(data, everyMember, done) })
}

func (p *process) ProposeUnasked(ctx context.Context, data []byte) error {
	return p.Propose(ctx, data, false)
}

// InTurn need not wait, since nothing here amends the ledger.
func (p *process) InTurn(ctx context.Context, propose func(context.Context) error) error {
	return propose(ctx)
}

func (p *process) Restore(ctx context.Context, data []byte, from cluster.Origin) error {
	return p.await(ctx, func(done func(error)) { p.member.Restore(data, from, done) })
}

func (p *process) PassEpoch(ctx context.Context, epoch uint64) error {
	return p.await(ctx, func(done func(error)) { done(p.member.PassEpoch(epoch)) })
}

func (p *process) AddServer(ctx context.Context, n int, address string, note cluster.Note) error {
	return p.await(ctx, func(done func(error)) { p.member.AddServerNoted(n, address, note, done) })
}

func (p *process) RemoveServer(ctx context.Context, n int, note cluster.Note) error {
	return p.await(ctx, func(done func(error)) { p.member.RemoveServerNoted(n, note, done) })
}

func (p *process) Status() (status cluster.Status) {
	p.w.locked(func() { status = p.member.Status() })
	return status
}

func (p *process) Lead(uint64)       { p.leader.Store(int64(p.server)) }
func (p *process) Follow(leader int) { p.leader.Store(int64(leader)) }
func (p *process) Leader() int       { return int(p.leader.Load()) }
func (p *process) Ready() bool       { return p.Leader() != 0 }
func (p *process) Secured() bool     { return !p.w.trial.Load() }

func (p *process) Catalog() *query.Catalog {
	return query.NewSiteCatalog(p.registry.State().Site, math.MaxUint64, nil)
}

func (p *process) Check(request api.Request) (*query.Question, error) {
	return p.Catalog().Check(&request)
}

func ownLevels(context.Context) (*admin.ServerLevels, error) {
	return &admin.ServerLevels{Highest: wire.Supported().Highest}, nil
}

// holding has every question's alarm on.
func (p *process) holding(name string) (api.StandingStatus, bool) {
	_, found := p.registry.State().Question(name)
	return api.StandingStatus{Parts: []api.Part{{Hold: 1}}}, found
}

// strike makes one fault, or ends some. Half of those that hit one server hit the leader.
func (w *world) strike(random *rand.Rand) {
	n := 1 + random.IntN(servers)
	if p := w.processes[n]; random.IntN(2) == 0 && p != nil && p.Leader() != 0 {
		n = p.Leader()
	}
	switch random.IntN(12) {
	case 0, 1:
		w.kill(n)
	case 2:
		w.cutOff[n] = true
	case 3:
		w.loss = 0.1
	case 4:
		for n := range w.processes {
			w.kill(n)
		}
	default:
		w.heal()
	}
}

func (w *world) heal() {
	w.cutOff, w.loss = [servers + 1]bool{}, 0
	for n := 1; n <= servers; n++ {
		w.start(n)
	}
}

// rebuild gives every server an empty disk.
func (w *world) rebuild() {
	for n := range w.disks {
		w.kill(n)
		w.disks[n] = disk.NewMemory()
	}
	w.inFlight = nil
	w.heal()
}
