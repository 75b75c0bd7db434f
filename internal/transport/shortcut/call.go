package shortcut

import (
	"bytes"
	"context"
	"crypto/tls"
	"errors"
	"net/http"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/socket"
)

const (
	// mostNewlines are passed over after a body, as net/http does.
	mostNewlines = 4
	// writeTimeout frees a response whose caller has stopped reading.
	writeTimeout = 30 * time.Second
)

type state uint8

const (
	idle state = iota
	inHand
	left
)

// Call is a connection while it is on the shortcut, and each of its requests in turn.
type Call struct {
	// Request has no body, and must not be changed. Its context ends when the caller has gone, which takes Patience.
	Request *http.Request
	// Body lasts only until Take returns.
	Body []byte
	// The request was first read at Began, and was whole at Received. Its last bytes had been in the socket for at most Waited.
	Began, Received clock.Time
	Waited          time.Duration

	loop   *loop
	key    int32
	origin *origin
	socket *socket.Conn
	tls    *tls.ConnectionState
	ctx    context.Context
	cancel context.CancelFunc

	state state
	// since is when it became idle, or when its pending bytes began to come.
	since clock.Time
	// pending has been read and not served.
	pending []byte
	// stirred says that there may be more to read, and hungUp that no more will come. unwatched says that it may have been there for long.
	stirred, hungUp, unwatched bool
	// served says that it has had a request. So many newlines may still follow the last.
	served   bool
	newlines int
	// head is that of Request, unless that is nil.
	head *head
}

func newCall(o *origin, secure *tls.ConnectionState) *Call {
	c := &Call{origin: o, socket: socketOf(o.Conn), tls: secure}
	c.ctx, c.cancel = context.WithCancel(o.ctx)
	return c
}

// Later runs a task of the request in hand on its loop. Any goroutine may call it, and it never waits.
func (c *Call) Later(lane Lane, task func()) { c.loop.doIn(lane, c, task) }

// Respond sends status 200 with the route's header. It is for Take, or a task.
func (c *Call) Respond(body []byte) {
	last := c.loop.server.stopping.Load()
	if _, err := c.origin.Write(c.loop.out.text(c.loop.quietAt, body, last)); err != nil || !c.socket.Unsent() {
		c.finish(err == nil && !last)
		return
	}
	c.aside(func() bool { return !last })
}

// Serve has a goroutine write any other response. It must not flush or hijack.
func (c *Call) Serve(write func(http.ResponseWriter)) {
	c.aside(func() bool {
		w := response{conn: c.origin.Conn, stopping: &c.loop.server.stopping, header: http.Header{}}
		write(&w)
		return w.finish()
	})
}

// aside lends the socket to a goroutine, which may wait for it.
func (c *Call) aside(work func() (goesOn bool)) {
	go func() {
		goesOn := false
		defer func() {
			report(recover(), c)
			_ = c.socket.SetWriteDeadline(time.Time{}) // The next read reports a closed connection.
			c.loop.do(c, func() { c.finish(goesOn) })
		}()
		_ = c.socket.SetWriteDeadline(time.Now().Add(writeTimeout)) // As above.
		goesOn = c.socket.Relax() == nil && work()
	}()
}

func (c *Call) finish(goesOn bool) {
	if !goesOn || c.loop.server.stopping.Load() {
		c.close()
	} else if c.state == inHand {
		c.state, c.since, c.newlines = idle, clock.Now(), mostNewlines
		c.unwatched = c.stirred || len(c.pending) > 0
	}
}

func (c *Call) close() {
	if c.loop.release(c) {
		c.loop.server.end(c.origin)
	}
}

func (c *Call) giveBack() {
	c.loop.release(c)
	c.loop.poller.Forget(c.socket)
	if bytes.HasPrefix(c.pending, c.loop.server.line) {
		c.origin.began.Store(int64(c.since))
	}
	if c.socket.Unsent() || c.socket.Relax() != nil || !c.loop.server.giveBack(c.origin, c.pending) {
		c.loop.server.end(c.origin)
	}
}

func (c *Call) stir(hungUp bool) {
	if c.stirred = true; hungUp && !c.hungUp {
		c.hungUp = true
		time.AfterFunc(Patience, c.cancel)
	}
}

// advance takes the next request, if that has come and the last has had its response.
func (c *Call) advance() {
	if c.state != idle || !c.stirred && !c.unwatched {
		return
	}
	begun := len(c.pending) > 0
	data, now := c.read(), clock.Now() // A reply may speak of that time, so the request must have been sent by then.
	if !begun && len(data) > 0 {
		c.since = now
	}
	headBytes, bodyBytes, suits := c.readHead(data)
	end := headBytes + bodyBytes
	if suits && headBytes > 0 && end <= len(data) {
		if c.Body, c.Began, c.Received, c.Waited = data[headBytes:end], c.since, now, now.Sub(c.loop.quietAt); c.unwatched {
			c.Waited = time.Duration(clock.Never)
		}
		if c.take(data[end:]) {
			return
		}
		suits = false
	}
	switch c.pending, c.unwatched = bytes.Clone(data), false; {
	case !suits || len(data) >= bufferBytes || c.hungUp && len(data) > 0:
		c.giveBack()
	case c.hungUp || c.socket.Unsent(): // TLS has had to answer a caller that does not read.
		c.close()
	}
}

// read returns what is pending with what has come, in the loop's buffer if that has room.
func (c *Call) read() []byte {
	data := c.loop.buffer[:0]
	data = append(data, c.pending...)
	for c.socket.Hurry(); ; {
		for ; c.newlines > 0 && len(data) > 0; c.newlines-- {
			if data[0] != '\r' && data[0] != '\n' {
				c.newlines = 0
				break
			}
			data = data[:copy(data, data[1:])]
		}
		if !c.stirred || len(data) >= bufferBytes {
			return data
		}
		n, err := c.origin.Read(data[len(data):bufferBytes])
		if data = data[:len(data)+n]; err != nil {
			if !errors.Is(err, socket.ErrWouldWait) {
				c.stir(true)
			}
			c.stirred = false
		}
	}
}

func (c *Call) take(rest []byte) bool {
	if c.pending = nil; len(rest) > 0 {
		c.pending = bytes.Clone(rest)
	}
	c.state, c.served, c.unwatched = inHand, true, false
	if c.stirred = c.stirred || c.hungUp; !c.loop.server.route.Take(c) {
		c.state = idle
		return false
	}
	if c.Body = nil; c.state == idle && c.unwatched { // It has had its response, and other connections come before its next request.
		c.loop.do(c, nil)
	}
	return true
}
