package dnp3

import (
	"bufio"
	"context"
	"errors"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/field/device/dnp3/link"
	"halden.example/bracket/internal/model/inventory/source"
)

// The bits of a fragment's first byte.
const first, final, wantsConfirm, unsolicited, sequence = 0x80, 0x40, 0x20, 0x10, 0x0f

// The functions of fragments. A master sends only the first two.
const confirm, read, response, unsolicitedResponse = 0, 1, 0x81, 0x82

// fragmentsHeld is how many may wait to be looked at. Any more end the connection.
const fragmentsHeld = 64

var (
	errClosed  = errors.New("the outstation closed the connection, as it does when another master has the same address")
	errFlooded = errors.New("the outstation keeps sending replies that were not asked for")
)

// fragment is a response, or a part of one.
type fragment struct {
	from    source.Association
	control byte
	// errors is the second byte of its internal indications.
	errors  byte
	objects []byte
}

// connection does the link layer's work at any time, since an idle outstation asks whether its master is still there.
type connection struct {
	conn net.Conn
	wait time.Duration
	// open ends with the connection, and has the cause.
	open      context.Context
	fragments chan fragment

	// garbled says that bytes have been passed over since the last request.
	garbled atomic.Bool
	listed  *associations

	// mu guards ends, writing and the timer, which asks for a link's status after testAfter of quiet, unless that is zero.
	mu        sync.Mutex
	ends      map[source.Association]*end
	testAfter time.Duration
	quiet     *time.Timer
}

// end is the master's, of one association.
type end struct {
	link.Splitter
	link.Joiner
	// Once the link has been reset, a confirmed frame that is not a repeat has this count bit.
	wasReset bool
	countBit byte
}

// newConnection calls ended once, with the cause, before open ends.
func newConnection(conn net.Conn, wait, testAfter time.Duration, listed *associations, ended func(cause error)) *connection {
	open, lose := context.WithCancelCause(context.Background())
	c := &connection{conn: conn, wait: wait, open: open, fragments: make(chan fragment, fragmentsHeld), ends: map[source.Association]*end{}, listed: listed, testAfter: testAfter}
	c.quiet = time.AfterFunc(math.MaxInt64, c.test)
	go func() {
		cause := c.listen()
		c.quiet.Stop()
		ended(cause)
		_ = conn.Close()
		lose(cause)
	}()
	return c
}

func (c *connection) close() {
	_ = c.conn.Close()
	<-c.open.Done()
}

func (c *connection) listen() error {
	for from := bufio.NewReader(c.conn); ; {
		f, err := link.Find(from)
		switch {
		case errors.Is(err, link.ErrGarbled):
			c.garbled.Store(true)
			continue
		case errors.Is(err, net.ErrClosed):
			return err
		case err != nil:
			return errClosed
		}
		a := source.Association{Outstation: f.From, Master: f.To}
		data, err := c.takeFrame(a, f)
		if err == nil && len(data) >= 4 {
			err = c.takeFragment(data[1], fragment{a, data[0], data[3], data[4:]})
		}
		if err != nil {
			return err
		}
	}
}

// takeFrame returns the fragment that a frame completes, if any. It ignores other masters' frames, and the replies to them.
func (c *connection) takeFrame(a source.Association, f *link.Frame) ([]byte, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.listed.has(a) || f.Control&(link.FromMaster|link.Primary) != link.Primary {
		return nil, nil
	}
	e := c.endOf(a)
	answer, data := byte(link.Ack), []byte(nil)
	switch f.Function() {
	case link.Data:
		return e.Take(f.Data), nil
	case link.RequestStatus:
		answer = link.Status
	case link.Reset:
		e.wasReset, e.countBit = true, link.CountBit
	case link.Test, link.ConfirmedData:
		if !e.wasReset || f.Control&link.CountBit == e.countBit {
			e.countBit, data = e.countBit^link.CountBit, e.Take(f.Data)
		}
	default:
		return nil, nil
	}
	return data, c.write((&link.Frame{Control: link.FromMaster | answer, To: a.Outstation, From: a.Master}).Append(nil))
}

func (c *connection) takeFragment(function byte, f fragment) error {
	switch {
	// An outstation that has started may serve no read until its empty report is confirmed. Confirming events would erase them.
	case function == unsolicitedResponse && len(f.objects) == 0 && f.control&wantsConfirm != 0:
		return c.send(f.from, first|final|unsolicited|f.control&sequence, confirm, nil)
	case function != response || f.control&unsolicited != 0:
		return nil
	}
	select {
	case c.fragments <- f:
		return nil
	default:
		return errFlooded
	}
}

func (c *connection) send(to source.Association, control, function byte, objects []byte) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	like := link.Frame{Control: link.FromMaster | link.Primary | link.Data, To: to.Outstation, From: to.Master}
	return c.write(c.endOf(to).Append(nil, like, append([]byte{control, function}, objects...)))
}

func (c *connection) endOf(a source.Association) *end {
	if c.ends[a] == nil {
		c.ends[a] = new(end)
	}
	return c.ends[a]
}

// test keeps the connection from seeming idle. Hanging up first would do too, but would hide another master that keeps taking it.
func (c *connection) test() {
	c.mu.Lock()
	defer c.mu.Unlock()
	for a := range c.ends {
		// A failure ends the connection, which listen tells of.
		_ = c.write((&link.Frame{Control: link.FromMaster | link.Primary | link.RequestStatus, To: a.Outstation, From: a.Master}).Append(nil))
		return
	}
}

func (c *connection) write(frames []byte) error {
	_ = c.conn.SetWriteDeadline(time.Now().Add(c.wait)) // It fails only if the write will.
	_, err := c.conn.Write(frames)
	if err == nil && c.testAfter > 0 {
		c.quiet.Reset(c.testAfter)
	}
	return err
}
