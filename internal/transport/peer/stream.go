package peer

import (
	"net"
	"sync"
)

// Stream is one kind of traffic between servers.
type Stream struct {
	mesh    *Mesh
	name    string
	receive func(from int, msg []byte)

	mu       sync.Mutex
	senders  map[int]*sender
	incoming map[caller]net.Conn
	hungUp   func(from int)
	stray    func(from int, msg []byte)
}

type caller struct {
	server  int
	process uint64
}

// Stream opens the stream of that name. receive runs on one goroutine per peer, and owns msg.
func (m *Mesh) Stream(name string, receive func(from int, msg []byte)) *Stream {
	s := &Stream{mesh: m, name: name, receive: receive, senders: map[int]*sender{}, incoming: map[caller]net.Conn{}}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.streams[name] = s
	return s
}

// OnHangUp asks for a call when a peer closes its connection, as its kernel does when it dies.
func (s *Stream) OnHangUp(f func(from int)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.hungUp = f
}

// OnStray asks for the messages of a process that has a peer's number, while Send reaches another. They are otherwise dropped.
func (s *Stream) OnStray(f func(from int, msg []byte)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stray = f
}

func (s *Stream) receiveStray(from int, msg []byte) {
	s.mu.Lock()
	stray := s.stray
	s.mu.Unlock()
	if stray != nil {
		stray(from, msg)
	}
}

// Send queues a message and keeps it. It never blocks: the message is lost if the peer cannot be
// reached, its queue is full, or it is longer than MaxMessage.
func (s *Stream) Send(to int, msg []byte) {
	if s.mesh.isolated.Load() {
		return
	}
	if len(msg) > MaxMessage {
		s.mesh.config.Log.Error("message to peer is too large", "stream", s.name, "bytes", len(msg), "limit", MaxMessage)
		return
	}
	s.mu.Lock()
	out := s.senders[to]
	if out == nil {
		out = &sender{stream: s, to: to, queue: make(chan []byte, queueMessages), dialed: make(chan dialed)}
		s.senders[to] = out
		s.mesh.start(out.run)
	}
	s.mu.Unlock()
	out.enqueue(msg)
}

// attach makes conn the peer's connection. The one before may be dead without knowing it.
func (s *Stream) attach(from caller, conn net.Conn) {
	s.mu.Lock()
	old := s.incoming[from]
	s.incoming[from] = conn
	s.mu.Unlock()
	if old != nil {
		_ = old.Close()
	}
}

func (s *Stream) detach(from caller, c *contact, conn net.Conn) {
	s.mu.Lock()
	current, hungUp := s.incoming[from] == conn, s.hungUp
	if current {
		delete(s.incoming, from)
	}
	s.mu.Unlock()
	if current && hungUp != nil && !s.mesh.isolated.Load() && !c.isStray(from.process) {
		hungUp(from.server)
	}
}
