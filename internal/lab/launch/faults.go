package launch

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
)

const (
	rewindBy = 10 * time.Second
	// leaderPatience is how long a fault waits for an election before it strikes another server.
	leaderPatience = 2 * time.Second
)

// scheduleFaults plays the faults of servers. The field's processes play their own.
func (s *System) scheduleFaults() {
	for i, f := range s.config.Faults {
		if !f.Kind.InField() && time.Since(s.zero) <= f.At+f.For {
			s.schedule(f, s.path("rewind-%d", i))
		}
	}
}

func (s *System) schedule(f workload.Fault, copies string) {
	s.tasks.Go(func() {
		if err := s.play(f, copies); err != nil {
			s.exits.report(fmt.Errorf("the %s fault at %v failed: %w", f.Kind, f.At, err))
		}
	})
}

// play waits for a fault's time, strikes, and mends. A rewind keeps its copies of disks in the folder copies.
func (s *System) play(f workload.Fault, copies string) error {
	if f.Kind == workload.Rewind {
		defer func() { _ = os.RemoveAll(copies) }()
		if !s.sleepUntil(f.At - rewindBy) {
			return nil
		}
		if err := s.copyDisks(f.Server, copies); err != nil {
			return err
		}
	}
	if !s.sleepUntil(f.At) {
		return nil
	}
	victims := s.servers
	if f.Kind != workload.Blackout {
		if f.Server < 1 {
			f.Server = s.find(f.Server)
		}
		victims = s.servers[f.Server-1 : f.Server]
	}
	f.At = time.Since(s.zero)
	if f.Kind == workload.Drain {
		victims[0].drain()
	}
	for _, v := range victims[1:] {
		// Killing takes a moment, in which the others must not run on.
		v.hold(&v.paused, 1)
	}
	for _, v := range victims {
		v.hold(v.count(f.Kind), 1)
	}
	for _, v := range victims[1:] {
		v.hold(&v.paused, -1)
	}
	s.noteStruck(f)
	if err := victims[0].damageDisk(f.Kind, copies); err != nil {
		return err
	}
	if s.sleepUntil(f.At + f.For) {
		for _, v := range victims {
			v.hold(v.count(f.Kind), -1)
		}
	}
	return nil
}

func (v *server) count(kind workload.Kind) *int {
	switch kind {
	case workload.Pause:
		return &v.paused
	case workload.Isolate:
		return &v.isolated
	default:
		return &v.down
	}
}

func (s *System) noteStruck(f workload.Fault) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.struck = append(s.struck, f)
	victim := "every server"
	if f.Kind != workload.Blackout {
		victim = fmt.Sprintf("server %d", f.Server)
	}
	fmt.Fprintf(s.config.Log, "%6.1f s  fault: %s, %s, for %v\n", f.At.Seconds(), f.Kind, victim, f.For)
}

// Struck lists the faults of servers as they really happened, with "leader" resolved.
func (s *System) Struck() []workload.Fault {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return slices.SortedFunc(slices.Values(s.struck), func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
}

// find resolves workload.Leader or RaftLeader among the servers that no fault holds. It asks only those,
// since a held one may be out of date.
func (s *System) find(role int) int {
	ctx, cancel := context.WithTimeout(s.ctx, leaderPatience)
	defer cancel()
	free := func(n int) bool { return n >= 1 && n <= len(s.servers) && !s.servers[n-1].struck() }
	for ctx.Err() == nil {
		for _, v := range s.servers {
			if v.struck() {
				continue
			}
			if n := v.names(ctx, role); free(n) {
				return n
			}
		}
		clock.Sleep(s.ctx, 10*time.Millisecond)
	}
	return 1 + max(0, slices.IndexFunc(s.servers, func(v *server) bool { return !v.struck() }))
}

// names returns the server that has the role as far as v knows, or 0.
func (v *server) names(ctx context.Context, role int) (server int) {
	status, err := decodeStatus(v.call(ctx, http.MethodGet, "/v1/status"))
	if err != nil {
		return 0
	}
	if role == workload.RaftLeader {
		return status.Leader
	}
	most := 0
	for _, m := range status.Servers {
		if m.Stations > most {
			server, most = m.Server, m.Stations
		}
	}
	return server
}

// sleepUntil reports false if the system was stopped meanwhile.
func (s *System) sleepUntil(at time.Duration) bool { return clock.Sleep(s.ctx, at-time.Since(s.zero)) }
