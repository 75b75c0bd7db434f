package cluster

import (
	"bytes"
	"context"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/transport/peer"
)

var noLog = slog.New(slog.DiscardHandler)

// process is a Server on real sockets and files, whose state is all the data applied, joined.
type process struct {
	*Server
	mesh  *peer.Mesh
	stop  func()
	epoch atomic.Uint64

	mu    sync.Mutex
	state [][]byte
}

func (p *process) Lead(epoch uint64) { p.epoch.Store(epoch) }
func (p *process) Follow(int)        { p.epoch.Store(0) }

func (p *process) Apply(data []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state = append(p.state, data)
}

func (p *process) Scratch() StateMachine { return new(process) }

func (p *process) Snapshot() []byte {
	p.mu.Lock()
	defer p.mu.Unlock()
	return disk.Join(p.state...)
}

func (p *process) Restore(snapshot []byte) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.state = [][]byte{snapshot}
}

type site struct {
	t         testing.TB
	dirs      map[int]string
	processes map[int]*process
}

func emptySite(t testing.TB, servers int) *site {
	s := &site{t: t, dirs: map[int]string{}, processes: map[int]*process{}}
	for server := 1; server <= servers; server++ {
		s.dirs[server] = t.TempDir()
	}
	return s
}

func threeServers(t testing.TB) *site {
	s := emptySite(t, 3)
	for server := range s.dirs {
		s.start(server)
	}
	s.settle()
	return s
}

// start runs a server on a free port, and tells all the running ones of each other's.
func (s *site) start(server int) {
	p := &process{}
	p.mesh = must(peer.Listen(peer.Config{Self: server, Listen: "127.0.0.1:0", Log: noLog}))
	servers := map[int]string{}
	for other := range s.dirs {
		servers[other] = ""
	}
	p.Server = must(Open(Options{Self: server, Servers: servers, Dir: s.dirs[server], Mesh: p.mesh, Events: p, State: p, Log: noLog}))
	s.processes[server] = p
	for number, other := range s.processes {
		other.mesh.SetAddresses(server, p.mesh.Addr())
		if s.dirs[number] != "" {
			p.mesh.SetAddresses(number, other.mesh.Addr())
		}
	}
	ctx, cancel := context.WithCancel(s.t.Context())
	result := make(chan error)
	go func() { result <- p.Run(ctx) }()
	p.stop = sync.OnceFunc(func() {
		cancel()
		p.mesh.Close()
		delete(s.processes, server)
		if err := <-result; err != nil {
			s.t.Errorf("server %d: %v", server, err)
		}
	})
	s.t.Cleanup(p.stop)
}

func (s *site) await(what string, done func() bool) {
	s.t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(ms) {
		if time.Now().After(deadline) {
			s.t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// leaderAfter waits for a leader of an epoch above the one given.
func (s *site) leaderAfter(epoch uint64) (leader *process) {
	s.t.Helper()
	s.await("a leader", func() bool {
		for _, leader = range s.processes {
			if leader.epoch.Load() > epoch {
				return true
			}
		}
		return false
	})
	return leader
}

func (s *site) settle() *process {
	s.t.Helper()
	for _, p := range s.processes {
		s.await("a server to be ready", p.Ready)
	}
	return s.leaderAfter(0)
}

// store proposes until it succeeds, since a starved test machine may change leaders at any time.
func (s *site) store(data []byte) {
	s.t.Helper()
	s.await("a proposal to succeed", func() bool { return s.leaderAfter(0).Propose(s.t.Context(), data, true) == nil })
}

func (s *site) expectEverywhere(data []byte) {
	s.t.Helper()
	for _, p := range s.processes {
		s.await("the data on every server", func() bool { return p.Ready() && bytes.Contains(p.Snapshot(), data) })
	}
}

func TestServerFindsALeaderAddedAfterItsListWasMade(t *testing.T) {
	s := threeServers(t)
	s.store([]byte("early"))
	s.dirs[4] = t.TempDir()
	s.start(4)
	added := s.processes[4]
	s.await("the server to be added", func() bool { return s.leaderAfter(0).AddServer(t.Context(), 4, added.mesh.Addr(), nil) == nil })
	s.settle()
	for leader := s.settle(); leader != added; leader = s.settle() {
		epoch := leader.Status().Epoch
		leader.mesh.Isolate(true)
		s.leaderAfter(epoch)
		leader.mesh.Isolate(false)
		s.await("the old leader to follow", func() bool { return leader.Status().Epoch > epoch })
	}

	s.processes[2].stop()
	delete(s.dirs, 4)
	s.dirs[2] = t.TempDir()
	s.start(2)
	s.expectEverywhere([]byte("early"))
}

func TestRealClusterSurvivesEachFaultInTurn(t *testing.T) {
	s := threeServers(t)
	long := bytes.Repeat([]byte("0123456789"), 300_000)
	s.store(long)

	leader := s.settle()
	epoch := leader.epoch.Load()
	leader.mesh.Isolate(true)
	next := s.leaderAfter(epoch)
	s.await("the isolated leader to step down", func() bool { return !leader.Ready() })
	if err := leader.Propose(t.Context(), []byte("x"), false); !errors.Is(err, ErrNotLeader) {
		t.Errorf("a proposal to an isolated server: %v", err)
	}
	leader.mesh.Isolate(false)

	wiped := next.Status().Self
	next.stop()
	check(os.WriteFile(filepath.Join(s.dirs[wiped], disk.LogName), long, 0o600))
	s.start(wiped)
	s.store([]byte("after the damage"))
	s.expectEverywhere(long)

	epoch = s.settle().Status().Epoch
	for server := range s.dirs {
		s.processes[server].stop()
	}
	for server := range s.dirs {
		s.start(server)
	}
	s.leaderAfter(epoch)
	s.expectEverywhere([]byte("after the damage"))
}
