package shortcut

import (
	"bufio"
	"bytes"
	"context"
	"net/http"
	"sync/atomic"
	"time"
)

const (
	// A request that is not whole within wholeWithin goes back, since its handler must see how long it took to come.
	wholeWithin = 2 * time.Millisecond
	// The context of a request whose caller has gone ends after goneWithin at the latest.
	goneWithin = time.Second
)

const (
	busy int32 = iota
	idle
	closed
)

// conn is a connection while it is on the shortcut.
type conn struct {
	server *Server
	origin *origin
	// first gives each request its address and TLS.
	first  *http.Request
	ctx    context.Context
	cancel context.CancelFunc
	state  atomic.Int32

	head     head
	body     body
	response response
}

func newConn(s *Server, o *origin, first *http.Request) *conn {
	c := &conn{server: s, origin: o, first: first, response: response{conn: o.Conn, stopping: &s.stopping, header: http.Header{}}}
	c.ctx, c.cancel = context.WithCancel(first.Context())
	return c
}

func (c *conn) closeIfIdle() {
	if c.state.CompareAndSwap(idle, closed) {
		_ = c.origin.Close()
	}
}

// serve reports whether it has come to a request for net/http. Otherwise the connection is to be closed.
func (c *conn) serve(in *bufio.Reader) (goesBack bool) {
	// While a request lasts long, another goroutine awaits the next, and so sees if the connection ends.
	watched := make(chan error, 1)
	watch := time.AfterFunc(c.server.IdleTimeout, func() {
		err := awaitRequest(in)
		if err != nil {
			c.cancel()
		}
		watched <- err
	})
	watch.Stop()
	defer watch.Stop()
	c.renew()
	for watching := false; ; watching = !watch.Stop() {
		if c.state.Store(idle); c.server.stopping.Load() {
			return false
		}
		var err error
		if watching {
			err = <-watched
		} else {
			err = awaitRequest(in)
		}
		if err != nil || !c.state.CompareAndSwap(idle, busy) {
			return false
		}
		r := c.read(in)
		if r == nil {
			return true
		}
		c.renew()
		watch.Reset(goneWithin)
		if c.server.handler.ServeHTTP(&c.response, r); !c.response.finish() {
			return false
		}
	}
}

// awaitRequest passes over the newlines that some callers send after a body, as net/http does.
func awaitRequest(in *bufio.Reader) error {
	const mostNewlines = 4
	for passed := 0; ; passed++ {
		if next, err := in.Peek(1); err != nil || next[0] != '\r' && next[0] != '\n' || passed == mostNewlines {
			return err
		}
		_, _ = in.Discard(1) // It is buffered.
	}
}

func (c *conn) renew() {
	_ = c.origin.SetReadDeadline(time.Now().Add(c.server.IdleTimeout)) // The next read reports a closed connection.
}

// read takes a whole request that suits the shortcut, or else takes nothing and returns nil.
func (c *conn) read(in *bufio.Reader) *http.Request {
	for hurried := false; ; hurried = true {
		data, _ := in.Peek(in.Buffered()) // That reads nothing.
		headBytes, bodyBytes, ok := c.head.match(data)
		if !ok {
			if headBytes, bodyBytes, ok = c.parse(data); !ok {
				return nil
			}
		}
		if end := headBytes + bodyBytes; headBytes > 0 && end <= len(data) {
			c.body.text = append(c.body.text[:0], data[headBytes:end]...)
			c.body.Reset(c.body.text)
			_, _ = in.Discard(end) // Those are buffered.
			c.head.request.Body, c.head.request.ContentLength = &c.body, int64(bodyBytes)
			return c.head.request
		}
		if !hurried {
			_ = c.origin.SetReadDeadline(time.Now().Add(wholeWithin)) // Peek reports a closed connection.
		}
		if _, err := in.Peek(len(data) + 1); err != nil {
			return nil
		}
	}
}

type body struct {
	bytes.Reader
	text []byte
}

func (*body) Close() error { return nil }
