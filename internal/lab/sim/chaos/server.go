package chaos

import (
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/lab/sim"
)

// server is a machine: a disk and a clock that outlast the starts of its process.
type server struct {
	world  *World
	number int
	disk   *cluster.MemDisk
	clock  sim.DriftingClock
	// life is nil while the process is dead.
	life *life
	// killed and paused count the faults that hold it so.
	killed, paused int
	// syncedAt is when the write in progress becomes durable, or zero if there is none.
	syncedAt time.Duration
	// networkFreeAt is when the last message that has queued here is through.
	networkFreeAt time.Duration
}

func newServer(w *World, number int) *server {
	s := &server{world: w, number: number, disk: cluster.NewMemDisk()}
	s.start()
	return s
}

func (s *server) start() {
	w := s.world
	s.clock = sim.NewDriftingClock(w.now, w.random)
	s.clock.SetDrift(w.now, driftPPM(w.random))
	var err error
	if s.life, err = newLife(s); err != nil {
		w.breachf("server %d cannot start: %v", s.number, err)
	}
	s.setWallClock(0)
}

func (s *server) setWallClock(wrongBy time.Duration) {
	const timeZeroMs = 1_800_000_000_000
	if l := s.life; l != nil {
		l.take(func(now clock.Time) { l.node.SetWallClock(now, timeZeroMs+(s.world.Now()+wrongBy).Milliseconds()) })
	}
}

// kill loses the process and whatever it had not synced.
func (s *server) kill() {
	s.killed++
	s.life, s.syncedAt = nil, 0
	s.disk.Crash()
}

func (s *server) wipe() {
	s.kill()
	s.disk = cluster.NewMemDisk()
}

func (s *server) revive() {
	if s.killed--; s.killed == 0 {
		s.start()
	}
}

func (s *server) running() bool { return s.life != nil && s.paused == 0 }

func (s *server) now() clock.Time { return s.clock.Read(s.world.now) }

func (s *server) tick() {
	if !s.running() {
		return
	}
	w := s.world
	if s.syncedAt != 0 && s.syncedAt <= w.Now() {
		s.disk.Sync()
		s.syncedAt = 0
	}
	s.life.tick(s.now())
	if s.syncedAt == 0 && s.disk.Dirty() {
		s.syncedAt = w.Now() + w.upTo(w.Weather.Sync)
	}
}
