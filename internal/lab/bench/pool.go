package bench

import (
	"bufio"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/transport/socket"
)

// dialsAtOnce is for the connections that are opened ahead. One at a time, a virtual machine may open only 2,000 a second.
const dialsAtOnce = 16

// pool is the keep-alive connections of many scripts to one server. Each carries one request at a time, which its caller writes.
// An http.Transport keeps two goroutines for each, and dials for every request that finds none idle.
type pool struct {
	address string
	dialer  socket.Dialer
	// trust is nil for plain HTTP.
	trust *tls.Config
	// head is a request up to the value of its Content-Length. check asks for nothing.
	head, check []byte

	// open has a place for each connection that the sender has a file for. Beyond those, a try waits for one to be freed.
	open, freed chan struct{}
	waiting     sync.Mutex

	mu   sync.Mutex
	idle []*connection
}

// connection has a goroutine that reads from it for as long as it is open.
type connection struct {
	net.Conn
	// owed is the try whose response is to come. Whoever takes it out sees to its outcome.
	owed atomic.Pointer[try]
}

// asking is what the tries of one query share.
type asking struct {
	// outcomes has room for them all.
	outcomes chan outcome
	// written counts those that a server has been sent, and has yet to respond to.
	written atomic.Int32
}

// try is one request to one server. It has one outcome, by end.
type try struct {
	*asking
	number  int
	request []byte
	end     time.Time
	// dialled says that its connection is new, so that a failure is the server's.
	dialled bool
}

// outcome has only its try's number if the server gave no reply.
type outcome struct {
	number int
	status int
	body   []byte
}

func newPool(base, token string, trust *tls.Config, mostOpen int) (*pool, error) {
	u, err := url.Parse(base)
	if err != nil {
		return nil, err
	}
	p := &pool{address: u.Host, open: make(chan struct{}, mostOpen), freed: make(chan struct{}, 1)}
	if u.Port() == "" {
		p.address = net.JoinHostPort(u.Hostname(), u.Scheme)
	}
	if u.Scheme == "https" {
		p.trust = trust
	}
	p.check = fmt.Appendf(nil, "GET %s/healthz HTTP/1.1\r\nHost: %s\r\n\r\n", u.EscapedPath(), u.Host)
	p.head = fmt.Appendf(nil, "POST %s/v1/query HTTP/1.1\r\nHost: %s\r\n", u.EscapedPath(), u.Host)
	if token != "" {
		p.head = fmt.Appendf(p.head, "Authorization: Bearer %s\r\n", token)
	}
	p.head = append(p.head, "Content-Type: application/json\r\nContent-Length: "...)
	return p, nil
}

// fill opens connections until it has so many, or some fail. Each makes a request, since a server soon closes one that never has.
func (p *pool) fill(ctx context.Context, count int) {
	var begun atomic.Int64
	var dialling sync.WaitGroup
	for range dialsAtOnce {
		dialling.Go(func() {
			for a := (&asking{outcomes: make(chan outcome, 1)}); ctx.Err() == nil && begun.Add(1) <= int64(count); {
				if p.dial(&try{asking: a, request: p.check, end: time.Now().Add(lingering)}); (<-a.outcomes).status == 0 {
					return
				}
			}
		})
	}
	dialling.Wait()
}

// post waits for no server.
func (p *pool) post(body []byte, t *try) {
	request := append(make([]byte, 0, len(p.head)+len(body)+16), p.head...)
	t.request = append(append(strconv.AppendInt(request, int64(len(body)), 10), "\r\n\r\n"...), body...)
	if c := p.take(); c != nil {
		p.send(c, t)
	} else {
		go p.dial(t)
	}
}

// dial sends a try on a new connection, or on one that is freed while there is no room for that.
func (p *pool) dial(t *try) {
	ctx, cancel := context.WithDeadline(context.Background(), t.end)
	defer cancel()
	t.dialled = true
	select {
	case p.open <- struct{}{}:
	default:
		if !p.awaitRoom(ctx, t) {
			return
		}
	}
	conn, err := socket.Dial(ctx, &p.dialer, p.address)
	if err != nil {
		<-p.open
		p.fail(t, err)
		return
	}
	if p.trust != nil {
		conn = socket.Secure(conn, p.trust, p.address)
	}
	c := &connection{Conn: conn}
	p.send(c, t)
	go p.read(c)
}

// awaitRoom reports whether a connection may be opened. Otherwise it has seen to the try.
func (p *pool) awaitRoom(ctx context.Context, t *try) bool {
	p.waiting.Lock()
	defer p.waiting.Unlock()
	for {
		if c := p.take(); c != nil {
			t.dialled = false
			p.send(c, t)
			return false
		}
		select {
		case p.open <- struct{}{}:
			return true
		case <-p.freed:
		case <-ctx.Done():
			p.fail(t, ctx.Err())
			return false
		}
	}
}

func (p *pool) send(c *connection, t *try) {
	c.owed.Store(t)
	_ = c.SetDeadline(t.end)     // Write reports a closed connection.
	_, err := c.Write(t.request) // On a new connection, that includes the handshake.
	if t.written.Add(1); err != nil {
		p.close(c, err)
	}
}

func (p *pool) read(c *connection) {
	defer func() { <-p.open }()
	const usualReply = 1 << 10
	for in := bufio.NewReaderSize(c, usualReply); ; {
		response, err := http.ReadResponse(in, nil)
		var body []byte
		if err == nil {
			body, err = io.ReadAll(response.Body)
			_ = response.Body.Close() // It has been read.
		}
		if err != nil {
			p.close(c, err)
			return
		}
		t := c.owed.Swap(nil)
		reusable := t != nil && !response.Close
		if reusable {
			_ = c.SetDeadline(time.Time{}) // The next read reports a closed connection.
			p.put(c)
		}
		if t != nil {
			t.outcomes <- outcome{t.number, response.StatusCode, body}
			t.written.Add(-1)
		}
		if !reusable {
			p.close(c, net.ErrClosed)
			return
		}
	}
}

// close leaves an idle connection in the pool, where it fails the first write.
func (p *pool) close(c *connection, cause error) {
	_ = c.Close()
	if t := c.owed.Swap(nil); t != nil {
		t.written.Add(-1)
		p.fail(t, cause)
	}
}

// fail tries once more on a new connection, if the server may have closed an idle one.
func (p *pool) fail(t *try, cause error) {
	if t.dialled || errors.Is(cause, os.ErrDeadlineExceeded) {
		t.outcomes <- outcome{number: t.number}
	} else {
		go p.dial(t)
	}
}

func (p *pool) put(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
	select {
	case p.freed <- struct{}{}:
	default:
	}
}

// take returns the connection that was used last, or nil.
func (p *pool) take() (c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if last := len(p.idle) - 1; last >= 0 {
		c, p.idle = p.idle[last], p.idle[:last]
	}
	return c
}
