package modbus

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
)

// echoesKept is more requests than one connection leaves unanswered before it is replaced.
const echoesKept = 16

var errDropped = errors.New("the device closed the connection")

// connection carries the frames of one gateway's units.
//
// A timeout does not close it: the other units need it, some devices ignore the first second of a new one,
// and a gateway would hand the late reply to the next anyway.
type connection struct {
	network *line.Network
	gateway source.Gateway
	framing framing
	// drops says that the device has closed a working connection, as some do after each reply or when idle.
	drops bool
	// dropsAtSecond counts the connections in a row that it closed at their second request.
	dropsAtSecond int

	conn net.Conn
	in   *bufio.Reader
	// sent counts this connection's requests, and heard says that it has carried a reply.
	sent  int
	heard bool
	// followed says that another process has had the line since it was made, and spoilt that it must be replaced.
	followed, spoilt bool
	// answeredAt is when it was made, or last gave the reply that was waited for.
	answeredAt, sentAt time.Time
	// echoes are the RTU requests that a two-wire adapter may yet pass back.
	echoes [][]byte
}

func newConnection(n *line.Network, gateway source.Gateway) connection {
	if gateway.RTU {
		return connection{network: n, gateway: gateway, framing: rtuFraming{}}
	}
	return connection{network: n, gateway: gateway, framing: newTCPFraming()}
}

func (c *connection) Connect(ctx context.Context) error {
	conn, err := c.network.DialCounted(ctx, c.gateway.Address)
	if err != nil {
		return err
	}
	// Otherwise the kernel could deliver a closed connection's request after those of the next.
	conn.(line.CountedConn).AbortOnClose()
	c.conn, c.in, c.answeredAt = conn, bufio.NewReader(conn), time.Now()
	c.sent, c.heard, c.followed, c.spoilt = 0, false, false, false
	return nil
}

func (c *connection) HangUp() { c.conn.Close() }

// listensFirst reports whether something may be waiting before a request: a frame with no number, or the connection's end.
func (c *connection) listensFirst() bool { return c.gateway.RTU || c.drops }

// isUsedUp reports whether the device serves one request on each connection, so that another would only make debts.
func (c *connection) isUsedUp() bool { return c.sent > 0 && c.dropsAtSecond >= 3 }

func (c *connection) replace(ctx context.Context) error {
	c.HangUp()
	ctx, cancel := context.WithTimeout(ctx, c.network.Options.Wait)
	defer cancel()
	if err := c.Connect(ctx); err != nil {
		return line.Broken{Cause: err}
	}
	return nil
}

func (c *connection) send(request *frame, wait time.Duration) error {
	raw := c.framing.encode(request)
	if c.gateway.RTU {
		c.echoes = append(c.echoes[max(0, len(c.echoes)+1-echoesKept):], raw)
	}
	c.sent, c.sentAt = c.sent+1, time.Now()
	if err := c.conn.SetDeadline(c.sentAt.Add(wait)); err != nil {
		return err
	}
	if _, err := c.conn.Write(raw); err != nil {
		return err
	}
	c.network.Requests.Add(1)
	return nil
}

// receive returns the next frame, of whichever unit.
func (c *connection) receive(awaited uint8) (frame, error) {
	if c.gateway.RTU {
		if err := c.skipNoise(awaited); err != nil {
			return frame{}, err
		}
	}
	reply, err := c.framing.decode(c.in)
	if c.heard = c.heard || err == nil; err == nil && c.sent > 1 {
		c.dropsAtSecond = 0
	}
	return reply, err
}

// skipNoise drops echoes, of which some would pass for a sound reply, and the zeros of a line that nobody drives.
func (c *connection) skipNoise(awaited uint8) error {
	for n := 1; ; n++ {
		next, err := c.in.Peek(n)
		if err != nil {
			return err
		}
		at := slices.IndexFunc(c.echoes, func(echo []byte) bool { return bytes.HasPrefix(echo, next) })
		switch {
		case at >= 0 && n == len(c.echoes[at]), at < 0 && n == 1 && next[0] == 0 && awaited != 0:
			_, _ = c.in.Discard(n) // It was peeked at.
			n = 0
		case at < 0:
			return nil
		}
	}
}

// forgetEchoes is for a unit that owes nothing. A reply could begin like one of its old requests.
func (c *connection) forgetEchoes(id uint8) {
	c.echoes = slices.DeleteFunc(c.echoes, func(echo []byte) bool { return echo[0] == id })
}

// explain says what an error of send or receive means for the request and the connection.
func (c *connection) explain(err error) error {
	if !errors.Is(err, os.ErrDeadlineExceeded) {
		if c.spoilt = true; !c.heard && !c.isUsedUp() {
			return err
		}
		if c.drops, c.dropsAtSecond = true, c.dropsAtSecond+1; c.sent != 2 {
			c.dropsAtSecond = 0
		}
		return fmt.Errorf("%w: %w", errDropped, err)
	}
	if err = line.ErrLate; !c.heard && !c.gateway.RTU {
		err = fmt.Errorf("%w%s", err, rtuHint)
	}
	switch {
	case time.Since(c.answeredAt) > 2*c.network.Options.Wait:
		return line.Broken{Cause: err}
	case c.sent == 1:
		return line.AskAgain{Cause: err}
	}
	return err
}
