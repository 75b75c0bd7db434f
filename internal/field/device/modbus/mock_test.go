package modbus

import (
	"context"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

// gateway plays the habits of real Modbus gateways, on a fake clock. It serves one request at a time, and like
// the worst of them, gives each reply to whichever connection is the newest.
type gateway struct {
	devicetest.OneHost
	network *line.Network
	rtu     bool
	// toAll gives each reply to every connection instead.
	toAll bool
	// serve returns the reply's PDU, or nil for silence. It may sleep.
	serve  func(query) []byte
	serial chan query
	ctx    context.Context

	mu       sync.Mutex
	refusing bool
	dials    int
	conns    []net.Conn
	// unsent stands for the socket buffer of each of conns.
	unsent  []chan []byte
	queries []query
}

type query struct {
	frame
	first, count int
	// connected is how long its connection had been open.
	connected time.Duration
}

// give replies with each register's address plus base.
func (q query) give(base int) []byte {
	pdu := []byte{q.pdu[0], byte(2 * q.count)}
	for i := range q.count {
		pdu = binary.BigEndian.AppendUint16(pdu, uint16(base+q.first+i))
	}
	return pdu
}

func (q query) refuse(e exception) []byte { return []byte{q.pdu[0] | exceptionFlag, byte(e)} }

func withGateway(t *testing.T, test func(*testing.T, *gateway)) {
	synctest.Test(t, func(t *testing.T) {
		g := &gateway{network: newNetwork(line.Options{}), serial: make(chan query, 1000), ctx: t.Context()}
		g.network.Dialer = g
		g.serve = func(q query) []byte { return q.give(0) }
		go g.run()
		t.Cleanup(func() { time.Sleep(time.Hour) }) // for serve to wake
		test(t, g)
	})
}

// open takes what follows /holding/ in each source, apart from the type.
func (g *gateway) open(t *testing.T, registers ...string) *devicetest.Site {
	for i, r := range registers {
		registers[i] = "modbus://gateway/holding/" + r + "&type=uint16"
		if g.rtu {
			registers[i] += "&framing=rtu"
		}
	}
	return devicetest.Open(t, g.network, registers...)
}

func (g *gateway) DialContext(context.Context, string, string) (net.Conn, error) {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.dials++; g.refusing {
		return nil, errors.New("refused")
	}
	near, far := net.Pipe()
	g.conns = append(g.conns, far)
	unsent := make(chan []byte, 1000)
	g.unsent = append(g.unsent, unsent)
	go g.receive(far)
	go func() {
		for {
			select {
			case raw := <-unsent:
				_, _ = far.Write(raw)
			case <-g.ctx.Done():
				return
			}
		}
	}()
	return near, nil
}

func (g *gateway) receive(conn net.Conn) {
	for opened := time.Now(); ; {
		raw := make([]byte, map[bool]int{false: 12, true: 8}[g.rtu])
		if _, err := io.ReadFull(conn, raw); err != nil {
			return
		}
		q := query{connected: time.Since(opened)}
		if !g.rtu {
			q.transaction, raw = binary.BigEndian.Uint16(raw), raw[6:]
		}
		q.unit, q.pdu = raw[0], raw[1:6]
		q.first, q.count = int(binary.BigEndian.Uint16(raw[2:])), int(binary.BigEndian.Uint16(raw[4:]))
		g.mu.Lock()
		g.queries = append(g.queries, q)
		g.mu.Unlock()
		g.serial <- q
	}
}

func (g *gateway) run() {
	for {
		select {
		case <-g.ctx.Done():
			return
		case q := <-g.serial:
			if q.pdu = g.serve(q); q.pdu != nil {
				g.send(q.frame)
			}
		}
	}
}

func (g *gateway) send(reply frame) {
	raw := (&tcpFraming{last: reply.transaction}).encode(&reply)
	if g.rtu {
		raw = rtuFraming{}.encode(&reply)
	}
	g.write(raw)
}

// write returns once the bytes are taken or wait to be, as with a socket's buffer.
func (g *gateway) write(raw []byte) {
	g.mu.Lock()
	for i, unsent := range g.unsent {
		if g.toAll || i == len(g.conns)-1 {
			unsent <- raw
		}
	}
	g.mu.Unlock()
	time.Sleep(time.Microsecond)
}

func (g *gateway) hangUp() {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.conns[len(g.conns)-1].Close()
}

// settleIn checks the first two reads of steady registers that are not adjacent, and leaves them out of later counts.
// They take more requests than later ones: one to confirm each first value, and a marker for each new unit.
func (g *gateway) settleIn(t *testing.T, s *devicetest.Site, want ...any) *devicetest.Site {
	t.Helper()
	devicetest.Expect(t, s.Read(), want...)
	units := map[uint8]bool{}
	g.locked(func() {
		for _, q := range g.queries {
			units[q.unit] = true
		}
	})
	devicetest.Expect(t, s.Read(), want...)
	g.expectCounts(t, 1, len(units)+3*len(want))
	g.locked(func() { g.queries = nil })
	return s
}

func (g *gateway) expectCounts(t *testing.T, dials, queries int) {
	t.Helper()
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.dials != dials || len(g.queries) != queries {
		t.Errorf("%d connections and %d requests, want %d and %d", g.dials, len(g.queries), dials, queries)
	}
}

func (g *gateway) locked(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}
