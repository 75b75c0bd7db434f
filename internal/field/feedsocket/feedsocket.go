// Package feedsocket is the Unix socket behind a station's feed. It moves bytes and notes when its pipes were empty.
// What those mean is decided in package feed.
package feedsocket

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
)

const (
	maxPrograms = 64
	// longestBurst is how long samples may be held up by programs that are waiting for room.
	longestBurst = 500 * time.Millisecond
	// At most queuedEvents of chunkBytes each wait for the station. Then the programs wait.
	chunkBytes, queuedEvents = 16 << 10, 16
	// maxPathBytes is what every system allows.
	maxPathBytes = 103
)

// Socket implements feed.Outlet.
type Socket struct {
	// Since is before any program connected.
	Since    clock.Time
	listener *net.UnixListener
	events   chan feed.Event
	// programs has a *program for each id.
	programs  sync.Map
	connected atomic.Int32
	// fullSince is when a program first found no room, since one last did, or Never.
	fullSince clock.Time
}

// Listen makes a socket that its owner and its group may use. It replaces one that a dead process has left.
func Listen(path string) (*Socket, error) {
	if errUnsupported != nil {
		return nil, errUnsupported
	} else if path[0] == '@' {
		return nil, errors.New("a socket that is no file is open to every user; give a path")
	}
	if err := removeDead(path); err != nil {
		return nil, err
	}
	s := &Socket{Since: clock.Now(), fullSince: clock.Never, events: make(chan feed.Event, queuedEvents)}
	var err error
	if s.listener, err = net.ListenUnix("unix", &net.UnixAddr{Name: path}); err != nil && len(path) > maxPathBytes {
		return nil, fmt.Errorf("%w; keep the path to %d bytes", err, maxPathBytes)
	} else if err != nil {
		return nil, err
	}
	if err := os.Chmod(path, 0o660); err != nil {
		return nil, errors.Join(err, s.listener.Close())
	}
	return s, nil
}

func removeDead(path string) error {
	info, err := os.Lstat(path)
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return nil
	case err != nil:
		return err
	case info.Mode().Type() != fs.ModeSocket:
		return errors.New("something that is not a socket is there; give another path")
	}
	conn, err := net.DialUnix("unix", nil, &net.UnixAddr{Name: path})
	if errors.Is(err, syscall.ECONNREFUSED) {
		return os.Remove(path)
	} else if err != nil {
		return err
	}
	return errors.Join(errors.New("another process is listening there; give each its own socket"), conn.Close())
}

// Events must be received until Run's context ends.
func (s *Socket) Events() <-chan feed.Event { return s.events }

// Run serves programs until ctx ends, and then removes the socket.
func (s *Socket) Run(ctx context.Context) {
	var serving sync.WaitGroup
	defer serving.Wait()
	defer func() { _ = s.listener.Close() }()
	for id := uint64(1); ctx.Err() == nil; {
		// No more than the system's queue holds can have been waiting, so programs that keep connecting hold up no samples.
		const longestQueue = 4096
		at := clock.Now()
		for n := 0; n < longestQueue && ctx.Err() == nil && awaitInput(s.listener, 0); n++ {
			if p := s.accept(ctx, id, at.Add(longestBurst)); p != nil {
				id++
				serving.Go(func() { s.serve(ctx, p) })
			}
		}
		s.tell(ctx, feed.Event{Kind: feed.Listened, At: at})
		awaitInput(s.listener, feed.LookEvery)
	}
}

func (s *Socket) accept(ctx context.Context, id uint64, waitUntil clock.Time) *program {
	_ = s.listener.SetDeadline(time.Now().Add(feed.LookEvery))
	conn, err := s.listener.AcceptUnix()
	if err != nil {
		clock.Sleep(ctx, feed.LookEvery) // The process may be out of descriptors.
		return nil
	}
	if !s.awaitRoom(ctx, waitUntil) {
		_, _ = conn.Write(feed.Refusal(fmt.Sprintf("%d programs are connected, which is the most", maxPrograms))) // An empty pipe has room.
		_ = conn.Close()
		return nil
	}
	p := &program{id: id, conn: conn, wake: make(chan struct{}, 1)}
	s.connected.Add(1)
	s.programs.Store(id, p)
	s.tell(ctx, feed.Event{Kind: feed.Opened, Program: id})
	return p
}

// awaitRoom lets through a burst of programs that each write a line and leave. Once nobody leaves, it waits no more.
func (s *Socket) awaitRoom(ctx context.Context, until clock.Time) bool {
	for s.connected.Load() >= maxPrograms {
		now := clock.Now()
		if s.fullSince = min(s.fullSince, now); now >= min(until, s.fullSince.Add(feed.LookEvery)) {
			return false
		}
		clock.Sleep(ctx, time.Millisecond)
	}
	s.fullSince = clock.Never
	return true
}

func (s *Socket) serve(ctx context.Context, p *program) {
	defer s.connected.Add(-1)
	defer s.programs.Delete(p.id)
	defer func() { _ = p.conn.Close() }()
	defer context.AfterFunc(ctx, func() { _ = p.conn.Close() })()
	var writing sync.WaitGroup
	defer writing.Wait()
	writing.Go(func() { p.write(ctx) })
	read(p.conn, func(kind feed.EventKind, at clock.Time, data []byte) {
		s.tell(ctx, feed.Event{Kind: kind, Program: p.id, At: at, Data: data})
	})
}

func (s *Socket) tell(ctx context.Context, e feed.Event) {
	select {
	case s.events <- e:
	case <-ctx.Done():
	}
}

func (s *Socket) with(id uint64, do func(*program)) {
	if found, ok := s.programs.Load(id); ok {
		p := found.(*program)
		p.mutex.Lock()
		defer p.mutex.Unlock()
		do(p)
	}
}

// Queued implements feed.Outlet.
func (s *Socket) Queued(id uint64) (bytes int) {
	s.with(id, func(p *program) { bytes = len(p.queue) + p.writing })
	return bytes
}

// Send implements feed.Outlet.
func (s *Socket) Send(id uint64, line []byte) {
	s.with(id, func(p *program) {
		p.queue = append(p.queue, line...)
		p.wakeWriter()
	})
}

// Close implements feed.Outlet.
func (s *Socket) Close(id uint64) {
	s.with(id, func(p *program) {
		p.closing, _ = true, p.conn.SetWriteDeadline(time.Now().Add(lastWords))
		p.wakeWriter()
	})
}
