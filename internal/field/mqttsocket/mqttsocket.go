// Package mqttsocket makes a station's connections to brokers, and moves their bytes. What those mean is decided in package mqtt.
package mqttsocket

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"halden.example/bracket/internal/field/feedsocket"
	"halden.example/bracket/internal/field/mqtt"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// At most queuedEvents of chunkBytes each wait for the station. Then the brokers wait.
	chunkBytes, queuedEvents = 16 << 10, 64
	// queuedPackets is more than a client sends before it waits for an answer.
	queuedPackets = 1024
)

var (
	errClosed = errors.New("the broker closed the connection")
	errUnread = errors.New("the broker does not read what it is sent")
)

// Sockets implements mqtt.Outlet and mqtt.Memory, for one goroutine.
type Sockets struct {
	*memory
	dir         string
	wait        time.Duration
	dialer      socket.Dialer
	events      chan *mqtt.Event
	connections map[uint64]*connection
	running     sync.WaitGroup
}

type connection struct {
	id     uint64
	events chan<- *mqtt.Event
	queue  chan []byte
	// fail ends the connection with a Closed event, and forget with none.
	fail      context.CancelCauseFunc
	forget    context.CancelFunc
	forgotten <-chan struct{}
}

// New is given the device folder, and the longest that it may take to connect.
func New(dir string, wait time.Duration) *Sockets {
	return &Sockets{memory: newMemory(dir), dir: dir, wait: wait, events: make(chan *mqtt.Event, queuedEvents), connections: map[uint64]*connection{}}
}

// Events is for mqtt.Client.Take.
func (s *Sockets) Events() <-chan *mqtt.Event { return s.events }

// Open implements mqtt.Outlet.
func (s *Sockets) Open(id uint64, to source.Broker) {
	wanted, forget := context.WithCancel(context.Background())
	working, fail := context.WithCancelCause(wanted)
	c := &connection{id: id, events: s.events, queue: make(chan []byte, queuedPackets), fail: fail, forget: forget, forgotten: wanted.Done()}
	s.connections[id] = c
	s.running.Go(func() {
		fail(s.serve(working, c, to))
		c.tell(mqtt.Event{Kind: mqtt.Closed, Err: context.Cause(working)})
	})
}

// Send implements mqtt.Outlet.
func (s *Sockets) Send(id uint64, data []byte) {
	select {
	case s.connections[id].queue <- data:
	default:
		s.connections[id].fail(errUnread)
	}
}

// Close implements mqtt.Outlet.
func (s *Sockets) Close(id uint64) {
	s.connections[id].forget()
	delete(s.connections, id)
}

// CloseAll returns once every connection has ended, and all that was learnt has been saved.
func (s *Sockets) CloseAll() {
	for id := range s.connections {
		s.Close(id)
	}
	s.running.Wait()
	s.saving.Wait()
}

func (s *Sockets) serve(ctx context.Context, c *connection, to source.Broker) error {
	secrets, err := readSecrets(s.dir, to)
	if err != nil {
		return err
	}
	connecting, cancel := context.WithTimeout(ctx, s.wait)
	defer cancel()
	tcp, err := s.dialer.DialContext(connecting, "tcp", to.Address)
	if err != nil {
		return err
	}
	defer tcp.Close()
	defer context.AfterFunc(ctx, func() { tcp.Close() })()
	watched := &feedsocket.Watched{Conn: tcp}
	conn, err := secrets.secure(connecting, watched)
	if err != nil {
		return err
	}
	c.tell(mqtt.Event{Kind: mqtt.Opened, Data: []byte(secrets.password), Peer: tcp.RemoteAddr().String()})
	watched.Drained = func(at clock.Time) { c.tell(mqtt.Event{Kind: mqtt.Drained, At: at}) }
	s.running.Go(func() { c.write(ctx, conn) })
	spoke, err := c.read(conn)
	if !spoke {
		return fmt.Errorf("%w; %s", err, secrets.adviceOnSilence())
	}
	return err
}

func (c *connection) read(conn net.Conn) (spoke bool, err error) {
	for buffer := make([]byte, chunkBytes); err == nil; {
		var n int
		if n, err = conn.Read(buffer); n > 0 {
			spoke = true
			c.tell(mqtt.Event{Kind: mqtt.Received, At: clock.Now(), Wall: time.Now().Round(0), Data: slices.Clone(buffer[:n])})
		}
	}
	if errors.Is(err, io.EOF) {
		err = errClosed
	}
	return spoke, err
}

// write leaves a failure for read to find, which may yet learn its cause.
func (c *connection) write(ctx context.Context, conn net.Conn) {
	for {
		select {
		case <-ctx.Done():
			return
		case data := <-c.queue:
			_, _ = conn.Write(data)
		}
	}
}

func (c *connection) tell(e mqtt.Event) {
	e.Connection = c.id
	select {
	case c.events <- &e:
	case <-c.forgotten:
	}
}
