package peer

import (
	"context"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
)

// Two processes can have one number: a machine that was replaced and is still on, or a wrong --id. A server talks to
// one of them on all streams, the one at the likeliest address. The other is a stray.

// lookAgain is the rest between two looks for a server's likeliest address.
const lookAgain = time.Second

// contact is the process that answers for one server.
type contact struct {
	// current is zero once a connection to it has ended, until the next is made.
	current atomic.Uint64
	looking atomic.Bool

	process uint64
	hangUps map[*sender]context.CancelFunc
}

func (m *Mesh) contact(server int) *contact {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.contacts[server] == nil {
		m.contacts[server] = &contact{hangUps: map[*sender]context.CancelFunc{}}
	}
	return m.contacts[server]
}

func (c *contact) isStray(process uint64) bool {
	current := c.current.Load()
	return current != 0 && current != process
}

// turnTo ends the connections to any other process. The mesh must be locked.
func (c *contact) turnTo(process uint64) {
	if c.process != process {
		for _, hangUp := range c.hangUps {
			hangUp()
		}
	}
	c.process = process
	c.current.Store(process)
}

// connected notes a sender's new connection, and returns what to call when that ends.
func (s *sender) connected(process uint64, hangUp context.CancelFunc) (ended func()) {
	mesh := s.stream.mesh
	c := mesh.contact(s.to)
	mesh.mu.Lock()
	defer mesh.mu.Unlock()
	c.turnTo(process)
	c.hangUps[s] = hangUp
	return func() {
		mesh.mu.Lock()
		defer mesh.mu.Unlock()
		delete(c.hangUps, s)
		c.current.CompareAndSwap(process, 0)
	}
}

// lookFor turns to the first of a server's addresses that answers. A stray may be the process that is wanted.
func (m *Mesh) lookFor(server int, c *contact) {
	if c.looking.Swap(true) {
		return
	}
	m.start(func() {
		defer c.looking.Store(false)
		process := m.firstToAnswer(server)
		m.mu.Lock()
		if process != 0 || len(c.hangUps) == 0 {
			c.turnTo(process)
		}
		m.mu.Unlock()
		clock.Sleep(m.ctx, lookAgain)
	})
}

// firstToAnswer returns zero if none does.
func (m *Mesh) firstToAnswer(server int) (process uint64) {
	for _, address := range m.allAddresses(server) {
		if process, err := m.whoAnswers(server, address); err == nil {
			m.tried(server, address, nil)
			return process
		}
	}
	return 0
}

func (m *Mesh) whoAnswers(server int, address string) (process uint64, err error) {
	ctx, cancel := context.WithTimeout(m.ctx, 2*longestTrip)
	defer cancel()
	conn, err := m.dial(ctx, address)
	if err != nil {
		return 0, err
	}
	context.AfterFunc(ctx, func() { _ = conn.Close() })
	return m.greet(conn, server, "")
}
