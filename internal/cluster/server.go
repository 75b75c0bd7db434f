package cluster

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/base/mailbox"
	"halden.example/bracket/internal/cluster/disk"
	"halden.example/bracket/internal/cluster/lineage"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/peer"
)

const (
	tickInterval   = 5 * time.Millisecond
	statusInterval = 50 * time.Millisecond
	// maxQueued is several times what Raft and a snapshot can have in flight.
	maxQueued = 64 << 20
	// listenFirst gives a leader time to dial a starting server again and call it.
	listenFirst = 3 * seekMemory
	// With waitForWitness a majority waits almost 8 s, in which a field process finds that its links are dead, and dials again.
	waitForWitness = 2 * time.Second
)

// Options is what a Server is made of.
type Options struct {
	Self    int
	Servers map[int]string // peer addresses; once there is a log, it says which servers belong
	Dir     string
	Mesh    *peer.Mesh
	Events  Events       // called on the member's goroutine, so it must not block
	State   StateMachine // called on one other goroutine, and may be slow
	// Restate is as in Config.
	Restate func(asides [][]byte) [][]byte
	// NeedsPermit keeps an empty disk from founding a cluster until PermitFounding.
	NeedsPermit bool
	// Preview, if set, is given the disk's log before any peer is heard. That may be old, or end in entries that are not committed.
	Preview func(replay func(LogReader)) error
	// BeforeLeaving, if set, must return nil before another group's log replaces the disk's. replay is nil if it or Preview has had that log.
	BeforeLeaving func(replay func(LogReader)) error
	// BeforeDoingWithout, if set, must return nil before a full disk acknowledges a snapshot that it has not stored. It can replay the disk's log, and that snapshot.
	BeforeDoingWithout func(stored, next func(LogReader)) error
	// Salvage, if set, is given each log that has been set aside because the cluster lacks some of its changes, and the names for a backup of it.
	Salvage func(path string, clusters []string, replay func(LogReader)) error
	// Covers, if set, reports whether State has all that is in such a log. It is asked of one from before logs had histories, which is then deleted.
	Covers func(replay func(LogReader)) bool
	Log    *slog.Logger
}

// Server runs a Member on a real disk and network. Its methods are safe for concurrent use.
type Server struct {
	options       Options
	member        *Member
	disk          *disk.File
	control, bulk *peer.Stream
	faults        diskFaults

	calls    *mailbox.Box[func()] // for the member's goroutine
	jobs     *mailbox.Box[func()] // for the state machine's
	queued   atomic.Int64         // the bytes of the messages among the calls
	stopped  chan struct{}
	status   atomic.Pointer[Status]
	statusAt clock.Time
	applied  atomic.Pointer[Applied]
	diverged atomic.Pointer[[]string]
	// outranked does not wait for the next status.
	outranked atomic.Bool
}

// Open reads the disk. It sets a corrupt one aside, and refuses one of a newer format.
func Open(o Options) (*Server, error) {
	o.Log = cmp.Or(o.Log, slog.Default())
	file, err := disk.Open(o.Dir, o.Self, o.Log)
	if err != nil {
		return nil, err
	}
	s := &Server{options: o, disk: file, calls: mailbox.New[func()](), jobs: mailbox.New[func()](), stopped: make(chan struct{})}
	var seed [8]byte
	must(rand.Read(seed[:]))
	s.member, err = NewMember(clock.Now(), Config{
		Self: o.Self, Servers: o.Servers, Seed: binary.BigEndian.Uint64(seed[:]),
		Disk: file, Network: outputs{s}, Events: outputs{s}, State: o.State, Restate: o.Restate,
		ListenFirst: listenFirst, WaitForWitness: waitForWitness, NeedsPermit: o.NeedsPermit,
		UnixMs: func() int64 { return time.Now().UnixMilli() },
	})
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	s.member.background = func(job, then func()) {
		s.jobs.Put(func() {
			job()
			s.calls.Put(then)
		})
	}
	if o.Preview != nil {
		if err := o.Preview(replayOf(s.member.stored)); err != nil {
			return nil, errors.Join(err, file.Close())
		}
	}
	if shown := s.member.stored.Stamp(); o.BeforeLeaving != nil {
		file.BeforeLeaving = func(log disk.Stored) error {
			if log.Stamp() == shown {
				return o.BeforeLeaving(nil)
			}
			shown = log.Stamp()
			return o.BeforeLeaving(replayOf(log))
		}
	}
	if o.BeforeDoingWithout != nil {
		file.BeforeDoingWithout = func(log, next disk.Stored) error { return o.BeforeDoingWithout(replayOf(log), replayOf(next)) }
	}
	s.faults.open(o.Mesh)
	s.publish()
	s.control, s.bulk = o.Mesh.Stream("raft", s.receive), o.Mesh.Stream("raft-log", s.receive)
	s.control.OnStray(func(from int, msg []byte) { s.queue(msg, func() { s.member.ReceiveStray(clock.Now(), from, msg) }) })
	s.control.OnHangUp(func(from int) { s.calls.Put(func() { s.member.Lost(from) }) })
	return s, nil
}

func replayOf(log disk.Stored) func(LogReader) {
	return func(reader LogReader) { disk.Replay(log, reader) }
}

func (s *Server) receive(from int, msg []byte) {
	s.queue(msg, func() { s.member.Receive(clock.Now(), from, msg) })
}

// queue drops a message if too many wait for the member, as the network might have.
func (s *Server) queue(msg []byte, take func()) {
	size := int64(len(msg) + entryOverhead)
	if s.queued.Add(size) > maxQueued {
		s.queued.Add(-size)
		return
	}
	s.whileRunning(func() {
		s.queued.Add(-size)
		take()
	})
}

func (s *Server) whileRunning(call func()) {
	select {
	case <-s.stopped:
	default:
		s.calls.Put(call)
	}
}

// Run serves until ctx ends, and then returns nil. It returns an error if the member cannot go on.
func (s *Server) Run(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var helpers sync.WaitGroup
	helpers.Go(func() { s.disk.Run(ctx, func() { s.calls.Put(func() {}) }) })
	helpers.Go(func() { s.runJobs(ctx) })
	helpers.Go(func() { s.watchDiverged(ctx) })
	helpers.Go(func() { s.watchPermits(ctx) })
	s.runMember(ctx)
	s.member.leaveSeat()
	close(s.stopped)
	cancel()
	helpers.Wait()
	return errors.Join(s.member.Err(), s.disk.Close())
}

func (s *Server) runMember(ctx context.Context) {
	ticker := time.NewTicker(tickInterval)
	defer ticker.Stop()
	for s.member.Err() == nil {
		select {
		case <-ctx.Done():
			return
		case <-ticker.C:
		case <-s.calls.Ready():
		}
		for _, call := range s.calls.Take() {
			call()
		}
		if s.options.Mesh.Arriving() {
			s.member.KeepListening()
		}
		now := clock.Now()
		s.member.Tick(now)
		s.outranked.Store(s.member.outranked)
		if last, next := s.Applied(), s.member.Applied(); now >= s.statusAt || last.Ballot != next.Ballot || last.Index != next.Index {
			s.publish()
		}
	}
}

func (s *Server) runJobs(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.jobs.Ready():
		}
		for _, job := range s.jobs.Take() {
			if ctx.Err() != nil {
				return
			}
			job()
		}
	}
}

// publish copies the member's status out for other goroutines, and its addresses to the mesh.
func (s *Server) publish() {
	s.applied.Store(new(s.member.Applied()))
	status := s.member.Status()
	if fault := s.disk.Trouble(); fault != nil {
		status.DiskFault = fault.Error()
	}
	for server, addresses := range s.member.addresses() {
		s.options.Mesh.SetAddresses(server, addresses...)
	}
	for i := range status.Members {
		member := &status.Members[i]
		if member.Server == status.Self {
			member.Address = s.options.Servers[status.Self]
		} else {
			member.Address = cmp.Or(s.options.Mesh.Reached(member.Server), member.Address)
		}
	}
	s.faults.exchange(&status, s.divergence())
	old := s.status.Swap(&status)
	if old != nil && (old.Phase != status.Phase || old.Leader != status.Leader) {
		s.options.Log.Info("cluster", "phase", status.Phase, "leader", status.Leader, "epoch", status.Epoch, "cluster", status.Cluster, "ballot", status.Ballot)
	}
	if old != nil && status.Conflict != old.Conflict && status.Conflict != "" {
		if status.Phase == PhaseEmpty {
			s.options.Log.Warn("there is no cluster yet", "detail", status.Conflict)
		} else {
			s.options.Log.Error("disks are in conflict", "detail", status.Conflict)
		}
	}
	s.statusAt = clock.Now().Add(statusInterval)
}

// Status returns this server's view, as of the last change of leader or a moment ago.
func (s *Server) Status() Status { return *s.status.Load() }

// Applied is Member.Applied. It costs one atomic load.
func (s *Server) Applied() Applied { return *s.applied.Load() }

// Ready is Member.Ready.
func (s *Server) Ready() bool { return s.status.Load().Ready }

// Outranked reports whether this server has learned that its registry lacks changes, and has not caught up since.
func (s *Server) Outranked() bool { return s.outranked.Load() }

// Witness is Status.Witness.
func (s *Server) Witness() lineage.Witness { return s.status.Load().Witness }

// HearWitness returns once the status shows what Member.HearWitness has led to, or the server stops.
func (s *Server) HearWitness(ctx context.Context, w lineage.Witness) {
	_ = s.await(ctx, func(done func(error)) {
		s.member.HearWitness(w)
		s.member.heedWitnesses()
		s.outranked.Store(s.member.outranked)
		done(nil)
	})
}

// HearNoWitness is Member.HearNoWitness.
func (s *Server) HearNoWitness() { s.whileRunning(s.member.HearNoWitness) }

// Replay gives reader the whole log on this server's disk, which may be old, or end in entries that are not committed.
// It needs no leader.
func (s *Server) Replay(ctx context.Context, reader LogReader) error {
	var log disk.Stored
	err := s.await(ctx, func(done func(error)) {
		log = s.member.stored.Clone()
		done(nil)
	})
	if err != nil {
		return err
	}
	for step := range disk.ReplaySteps(log, reader) {
		if err := ctx.Err(); err != nil {
			return err
		}
		step()
	}
	return nil
}

// Renew is Member.Renew.
func (s *Server) Renew(above uint64) { s.calls.Put(func() { s.member.Renew(above) }) }

// Restore is Member.Restore. If ctx ends first, the change may still be made.
func (s *Server) Restore(ctx context.Context, data []byte, from Origin) error {
	return s.await(ctx, func(done func(error)) { s.member.Restore(data, from, done) })
}

// Propose is Member.Propose. If ctx ends first, the change may still be made.
func (s *Server) Propose(ctx context.Context, data []byte, everyMember bool) error {
	return s.await(ctx, func(done func(error)) { s.member.Propose(data, everyMember, done) })
}

// AddServer is Member.AddServerNoted.
func (s *Server) AddServer(ctx context.Context, server int, address string, note Note) error {
	return s.await(ctx, func(done func(error)) { s.member.AddServerNoted(server, address, note, done) })
}

// RemoveServer is Member.RemoveServerNoted.
func (s *Server) RemoveServer(ctx context.Context, server int, note Note) error {
	return s.await(ctx, func(done func(error)) { s.member.RemoveServerNoted(server, note, done) })
}

func (s *Server) await(ctx context.Context, start func(done func(error))) error {
	result := make(chan error, 1)
	s.calls.Put(func() {
		if s.missedTurn(ctx) {
			result <- ErrNotLeader
			return
		}
		start(func(err error) {
			s.publish()
			result <- err
		})
	})
	select {
	case err := <-result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	case <-s.stopped:
		return ErrStopped
	}
}

// outputs is the Server as its member sees it.
type outputs struct{ s *Server }

func (o outputs) Send(to int, msg []byte, bulk bool) {
	if bulk {
		o.s.bulk.Send(to, msg)
	} else {
		o.s.control.Send(to, msg)
	}
}

func (o outputs) Lead(epoch uint64) {
	o.s.publish()
	o.s.options.Events.Lead(epoch)
}

func (o outputs) Follow(leader int) {
	o.s.publish()
	o.s.options.Events.Follow(leader)
}
