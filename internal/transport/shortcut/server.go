// Package shortcut serves one route of HTTP/1.1 for less than net/http does.
//
// A script sends the same head with each of its queries. net/http spends more on parsing that, and on a context,
// a second goroutine and six timers, than a server does on the answer. So once a connection has made such a request,
// it is hijacked, and later ones go straight to the same handler. Whatever else comes on it, right or wrong,
// goes back to net/http with the connection. The server's ConnContext and ConnState see it open and close only once.
package shortcut

import (
	"context"
	"errors"
	"io"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
)

// Server is an http.Server. Its Shutdown does not wait for the requests on the shortcut, though it lets them end.
type Server struct {
	*http.Server
	path string
	// line is the first of a request that may take the shortcut.
	line    []byte
	handler http.Handler
	changed func(net.Conn, http.ConnState)

	stopping atomic.Bool
	mu       sync.Mutex
	taken    map[net.Conn]*conn
}

// origin is a connection as it was accepted.
type origin struct {
	net.Conn
	ctx context.Context
}

type originKey struct{}

// Add gives a server a shortcut for POSTs to a path. The handler of those must not keep or change its request, flush or hijack.
// The server needs an IdleTimeout, and is not to be changed afterwards.
func Add(web *http.Server, path string) *Server {
	s := &Server{Server: web, path: path, line: []byte("POST " + path + " HTTP/1.1\r\n"), handler: web.Handler, changed: web.ConnState, taken: map[net.Conn]*conn{}}
	if s.changed == nil {
		s.changed = func(net.Conn, http.ConnState) {}
	}
	accepted := web.ConnContext
	web.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
		if back, ok := c.(*returned); ok {
			return back.ctx
		}
		if accepted != nil {
			ctx = accepted(ctx, c)
		}
		o := &origin{Conn: c}
		o.ctx = context.WithValue(ctx, originKey{}, o)
		return o.ctx
	}
	web.Handler, web.ConnState = http.HandlerFunc(s.serve), s.passOn
	web.RegisterOnShutdown(func() { s.stop((*conn).closeIfIdle) })
	return s
}

// passOn tells of a connection's states, apart from its moves to the shortcut and back.
func (s *Server) passOn(c net.Conn, state http.ConnState) {
	if back, ok := c.(*returned); ok {
		if c = back.Conn; state == http.StateNew {
			return
		}
	}
	if state == http.StateHijacked {
		s.mu.Lock()
		taken := s.taken[c] != nil
		if s.mu.Unlock(); taken {
			return
		}
	}
	s.changed(c, state)
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	s.handler.ServeHTTP(w, r)
	// Without a length, the response would lack its last chunk.
	if !s.suits(r) || w.Header().Get("Content-Length") == "" || w.Header().Get("Connection") != "" {
		return
	}
	if _, err := r.Body.Read(nil); errors.Is(err, io.EOF) && r.Context().Err() == nil && http.NewResponseController(w).Flush() == nil {
		s.take(w, r)
	}
}

// suits reports whether a request is of the kind that the shortcut serves.
func (s *Server) suits(r *http.Request) bool {
	return r.Method == http.MethodPost && r.RequestURI == s.path && r.Proto == "HTTP/1.1" && !r.Close &&
		r.ContentLength > 0 && r.ContentLength <= longestBody && r.Header["Expect"] == nil && r.Header["Upgrade"] == nil
}

// take serves a connection for as long as its requests suit.
func (s *Server) take(w http.ResponseWriter, first *http.Request) {
	o := first.Context().Value(originKey{}).(*origin)
	c := newConn(s, o, first)
	defer c.cancel()
	if !s.add(c) {
		return
	}
	hijacked, buffers, err := http.NewResponseController(w).Hijack()
	if err != nil {
		s.remove(c)
		return
	}
	goesBack := false
	defer func() { // A handler may panic.
		s.remove(c)
		if !goesBack || !s.giveBack(o, unread(buffers.Reader, hijacked)) {
			_ = o.Close()
			s.changed(o.Conn, http.StateClosed)
		}
	}()
	goesBack = c.serve(buffers.Reader)
}

func (s *Server) add(c *conn) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.stopping.Load() {
		return false
	}
	s.taken[c.origin.Conn] = c
	return true
}

func (s *Server) remove(c *conn) {
	s.mu.Lock()
	defer s.mu.Unlock()
	delete(s.taken, c.origin.Conn)
}

func (s *Server) stop(each func(*conn)) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.stopping.Store(true)
	for _, c := range s.taken {
		go each(c) // Closing under TLS may wait for the caller.
	}
}

// Close closes every connection.
func (s *Server) Close() error {
	s.stop(func(c *conn) { _ = c.origin.Close() })
	return s.Server.Close()
}
