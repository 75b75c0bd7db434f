package device

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/inventory/source"
)

// retryPauses come between the tries of a unit that is busy, or whose reply was damaged.
var retryPauses = []time.Duration{25 * time.Millisecond, 100 * time.Millisecond, 400 * time.Millisecond}

// modbus is the connection to one gateway, shared by all its units.
//
// A timeout does not close the connection: the other units need it, some devices ignore the first second of a new one,
// and a gateway would hand the late reply to the next anyway. Replies that are not ours are skipped instead.
type modbus struct {
	network *Network
	gateway source.Gateway
	framing framing
	units   *units

	conn net.Conn
	in   *bufio.Reader
	// sent and heard say whether this connection has carried a request, and a reply.
	sent, heard bool
	quietSince  time.Time
}

func newModbus(n *Network, gateway source.Gateway) *modbus {
	m := &modbus{network: n, gateway: gateway, framing: newTCPFraming(), units: newUnits(n.options.Wait)}
	if gateway.RTU {
		m.framing = rtuFraming{}
	}
	return m
}

func (m *modbus) connect(ctx context.Context) (err error) {
	m.conn, err = m.network.dialCounted(ctx, m.gateway.Address)
	m.in, m.sent, m.heard, m.quietSince = bufio.NewReader(m.conn), false, false, time.Now()
	return err
}

func (m *modbus) hangUp() { m.conn.Close() }

// read returns one word for each address of the span.
func (m *modbus) read(ctx context.Context, id uint8, table source.Table, span source.Span) ([]uint16, error) {
	u, began := m.units.get(id), time.Now()
	if began.Before(u.restUntil) {
		return nil, u.failure
	}
	words, err := m.readOnce(ctx, id, table, span)
	for _, pause := range retryPauses {
		if mayPass(err) && clock.Sleep(ctx, pause) {
			words, err = m.readOnce(ctx, id, table, span)
		}
	}
	if _, lost := errors.AsType[broken](err); err == nil || concernsSpan(err) {
		m.units.answered(u, began, time.Now())
	} else if !lost {
		m.units.failed(u, err, began, time.Now())
	}
	return words, err
}

func (m *modbus) readOnce(ctx context.Context, id uint8, table source.Table, span source.Span) ([]uint16, error) {
	conn := m.conn
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	if m.gateway.RTU {
		if err := m.skipWaitingFrames(); err != nil {
			return nil, broken{err}
		}
	}
	longest := m.network.options.Wait
	wait, first, sentAt := longest, !m.sent, time.Now()
	if m.heard {
		wait = m.units.waitFor(m.units.get(id))
	}
	reply, err := m.roundTrip(frame{unit: id, pdu: readPDU(table, span)}, sentAt.Add(wait))
	if err == nil {
		return wordsOf(reply, table, span)
	}
	late := errors.Is(err, os.ErrDeadlineExceeded)
	if late {
		err = errLate
	}
	if m.gateway.RTU {
		// Nothing would tell this request's late reply from the reply to the unit's next.
		m.units.get(id).rest(err, sentAt.Add(2*longest))
	} else if late && !m.heard {
		err = fmt.Errorf("%w%s", err, rtuHint)
	}
	switch {
	case !late || time.Since(m.quietSince) > 2*longest:
		return nil, broken{err}
	case first:
		return nil, askAgain{error: err}
	}
	return nil, err
}

func (m *modbus) roundTrip(request frame, deadline time.Time) (frame, error) {
	if err := m.conn.SetDeadline(deadline); err != nil {
		return frame{}, err
	}
	if _, err := m.conn.Write(m.framing.encode(&request)); err != nil {
		return frame{}, err
	}
	m.network.requests.Add(1)
	m.sent = true
	for {
		reply, err := m.receive()
		if err != nil || reply.answers(request) {
			return reply, err
		}
		m.units.get(reply.unit).repliedLate()
	}
}

// skipWaitingFrames drops what arrived before a request, and so cannot be its reply.
func (m *modbus) skipWaitingFrames() error {
	// A deadline that has already passed would not even look at the socket.
	err := m.conn.SetDeadline(time.Now().Add(5 * time.Millisecond))
	for err == nil {
		var stray frame
		if stray, err = m.receive(); err == nil {
			m.units.get(stray.unit).repliedLate()
		}
	}
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		return err
	}
	_, err = m.in.Discard(m.in.Buffered())
	return err
}

func (m *modbus) receive() (frame, error) {
	reply, err := m.framing.decode(m.in)
	if err == nil {
		m.heard, m.quietSince = true, time.Now()
	}
	return reply, err
}
