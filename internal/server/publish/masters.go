package publish

import (
	"encoding/binary"
	"errors"
	"io"
	"log/slog"
	"net"
	"sync"
	"time"

	"golang.org/x/time/rate"
)

const (
	maxMasters = 1000
	masterIdle = 5 * time.Minute
)

type responder func(master string, unit byte, request []byte) []byte

// masters is the open Modbus connections. A library's server can only turn a newcomer away, so one master that leaks would shut out the rest.
type masters struct {
	most    int
	respond responder

	mutex sync.Mutex
	// byHost has when each connection was last used.
	byHost     map[string]map[net.Conn]time.Time
	open       int
	complaints rate.Sometimes
}

func newMasters(most int, respond responder) *masters {
	return &masters{most: most, respond: respond, byHost: map[string]map[net.Conn]time.Time{}, complaints: rate.Sometimes{Interval: complainEvery}}
}

// serve closes every connection once the listener is closed.
func (m *masters) serve(listener net.Listener) {
	const retryAfter = 100 * time.Millisecond
	for {
		conn, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			break
		} else if err != nil {
			m.complaints.Do(func() { slog.Warn("cannot take a Modbus master's connection", "cause", err) })
			time.Sleep(retryAfter)
			continue
		}
		host, _, _ := net.SplitHostPort(conn.RemoteAddr().String()) // Every TCP connection has both.
		m.add(host, conn)
		go m.converse(host, conn)
	}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for host, conns := range m.byHost {
		for conn := range conns {
			m.close(host, conn)
		}
	}
}

// add makes room by closing the idlest connection of the host that has most.
func (m *masters) add(host string, conn net.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.byHost[host] == nil {
		m.byHost[host] = map[net.Conn]time.Time{}
	}
	if m.byHost[host][conn], m.open = time.Now(), m.open+1; m.open <= m.most {
		return
	}
	for other, conns := range m.byHost {
		if len(conns) > len(m.byHost[host]) {
			host = other
		}
	}
	conns := m.byHost[host]
	var idlest net.Conn
	for c, usedAt := range conns {
		if idlest == nil || usedAt.Before(conns[idlest]) {
			idlest = c
		}
	}
	m.complaints.Do(func() {
		slog.Warn("closing a Modbus master's idle connections, to make room for new ones", "master", host, "connections", len(conns))
	})
	m.close(host, idlest)
}

func (m *masters) close(host string, conn net.Conn) {
	if _, open := m.byHost[host][conn]; !open {
		return
	}
	if delete(m.byHost[host], conn); len(m.byHost[host]) == 0 {
		delete(m.byHost, host)
	}
	m.open--
	_ = conn.Close() // Nothing more is owed on it.
}

func (m *masters) noteUse(host string, conn net.Conn) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if _, open := m.byHost[host][conn]; open {
		m.byHost[host][conn] = time.Now()
	}
}

// converse ends at anything that is not a frame of Modbus TCP.
func (m *masters) converse(host string, conn net.Conn) {
	defer func() {
		m.mutex.Lock()
		defer m.mutex.Unlock()
		m.close(host, conn)
	}()
	const longestRequest = 253
	master := conn.RemoteAddr().String()
	var header struct {
		Transaction, Protocol, Length uint16
		Unit                          byte
	}
	for conn.SetDeadline(time.Now().Add(masterIdle)) == nil && binary.Read(conn, binary.BigEndian, &header) == nil {
		if header.Protocol != 0 || header.Length < 2 || header.Length > 1+longestRequest {
			return
		}
		request := make([]byte, header.Length-1)
		if _, err := io.ReadFull(conn, request); err != nil {
			return
		}
		m.noteUse(host, conn)
		response := m.respond(master, header.Unit, request)
		header.Length = uint16(1 + len(response))
		frame, _ := binary.Append(nil, binary.BigEndian, header) // Its fields have fixed sizes.
		if _, err := conn.Write(append(frame, response...)); err != nil {
			return
		}
	}
}
