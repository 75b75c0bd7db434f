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
	"time"
)

// pool is the keep-alive connections of many scripts to one server. Each carries one request at a time, in its caller's
// goroutine. An http.Transport keeps two more goroutines for each, and dials for every request that finds none idle.
type pool struct {
	address string
	dialer  interface {
		DialContext(ctx context.Context, network, address string) (net.Conn, error)
	}
	// head is a request up to the value of its Content-Length. check asks for nothing.
	head, check []byte

	mu   sync.Mutex
	idle []*connection
}

type connection struct {
	net.Conn
	in *bufio.Reader
}

func newPool(base, token string, trust *tls.Config) (*pool, error) {
	u, err := url.Parse(base)
	if err != nil {
		return nil, err
	}
	p := &pool{address: u.Host, dialer: new(net.Dialer)}
	if u.Port() == "" {
		p.address = net.JoinHostPort(u.Hostname(), u.Scheme)
	}
	if u.Scheme == "https" {
		p.dialer = &tls.Dialer{Config: trust}
	}
	p.check = fmt.Appendf(nil, "GET %s/healthz HTTP/1.1\r\nHost: %s\r\n\r\n", u.EscapedPath(), u.Host)
	p.head = fmt.Appendf(nil, "POST %s/v1/query HTTP/1.1\r\nHost: %s\r\n", u.EscapedPath(), u.Host)
	if token != "" {
		p.head = fmt.Appendf(p.head, "Authorization: Bearer %s\r\n", token)
	}
	p.head = append(p.head, "Content-Type: application/json\r\nContent-Length: "...)
	return p, nil
}

// fill opens connections until it has so many, or one fails. Each makes a request, since a server soon closes one that never has.
func (p *pool) fill(ctx context.Context, count int) {
	for range count {
		c, err := p.dial(ctx)
		if err != nil {
			return
		}
		if _, _, err := p.exchange(c, p.check, time.Now().Add(lingering)); err != nil {
			return
		}
	}
}

func (p *pool) dial(ctx context.Context) (*connection, error) {
	conn, err := p.dialer.DialContext(ctx, "tcp", p.address)
	if err != nil {
		return nil, err
	}
	const usualReply = 1 << 10
	return &connection{conn, bufio.NewReaderSize(conn, usualReply)}, nil
}

func (p *pool) put(c *connection) {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.idle = append(p.idle, c)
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

// post gives up at end. If the server has closed an idle connection, it tries once more on a new one.
func (p *pool) post(body []byte, end time.Time) (status int, reply []byte, err error) {
	request := append(make([]byte, 0, len(p.head)+len(body)+16), p.head...)
	request = append(append(strconv.AppendInt(request, int64(len(body)), 10), "\r\n\r\n"...), body...)
	if c := p.take(); c != nil {
		if status, reply, err = p.exchange(c, request, end); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
			return status, reply, err
		}
	}
	ctx, cancel := context.WithDeadline(context.Background(), end)
	defer cancel()
	c, err := p.dial(ctx)
	if err != nil {
		return 0, nil, err
	}
	return p.exchange(c, request, end)
}

// exchange gives the connection back, or closes it.
func (p *pool) exchange(c *connection, request []byte, end time.Time) (status int, reply []byte, err error) {
	reusable := false
	defer func() {
		if reusable {
			p.put(c)
		} else {
			_ = c.Close()
		}
	}()
	if err := c.SetDeadline(end); err != nil {
		return 0, nil, err
	}
	if _, err := c.Write(request); err != nil {
		return 0, nil, err
	}
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return 0, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	reusable = err == nil && !response.Close
	return response.StatusCode, reply, err
}
