// Package shortcut serves one route of HTTP/1.1 for less than net/http does, and with no goroutine for each connection.
//
// A script sends the same head with each of its queries. net/http spends more on parsing that, and on a context,
// two goroutines and six timers, than a server does on the answer. Thousands of those goroutines then wait for a core
// in an order that nobody chose. So a few loops read such requests instead, and write their responses.
//
// A plain connection begins on a loop. Any other comes there once it has made such a request. Whatever else comes on it,
// right or wrong, goes back to net/http with the connection. The server's ConnContext and ConnState see it open and close only once.
package shortcut

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http"
	"runtime"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/socket"
)

// Route is the POSTs that may take the shortcut.
type Route struct {
	Path string
	// Take runs on a loop, so it must not wait. If it reports false, the request goes to the server's Handler.
	// Otherwise it sees to it that the call gets one Respond or Serve.
	Take func(*Call) bool
	// EachTurn, if set, runs before a loop takes up its tasks, and must not wait either.
	EachTurn func()
	// Header is that of each Respond.
	Header http.Header
}

// Server is an http.Server. Its Shutdown does not wait for the requests on the shortcut, though it lets them end.
type Server struct {
	*http.Server
	route Route
	// line is the first of a request that may take the shortcut.
	line    []byte
	handler http.Handler
	changed func(net.Conn, http.ConnState)

	started sync.Once
	// loops is empty where there is no poller, and net/http then serves everything.
	loops    []*loop
	lap      *socket.Lap
	turn     atomic.Uint32
	stopping atomic.Bool
	// moving has the connections that are being hijacked for the shortcut.
	moving sync.Map
}

// origin is a connection as it was accepted.
type origin struct {
	net.Conn
	ctx context.Context
	// began is the clock.Time when a request that went back had begun to come. It is zero once that has been served.
	began atomic.Int64
}

type originKey struct{}

// Add gives a server a shortcut, for those of its connections that are from socket.Listen.
// The server needs an IdleTimeout, and is not to be changed afterwards. It must be closed once it has served.
func Add(web *http.Server, route Route) *Server {
	s := &Server{Server: web, route: route, line: []byte("POST " + route.Path + " HTTP/1.1\r\n"), handler: web.Handler, changed: web.ConnState}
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
	web.RegisterOnShutdown(func() { s.stop((*loop).closeIdle) })
	return s
}

func originOf(ctx context.Context) *origin {
	o, _ := ctx.Value(originKey{}).(*origin)
	return o
}

// Began is when the first of a request's bytes were read, if that was on the shortcut and it then went back. Otherwise it is clock.Never.
func Began(r *http.Request) clock.Time {
	if o := originOf(r.Context()); o != nil && o.began.Load() != 0 {
		return clock.Time(o.began.Load())
	}
	return clock.Never
}

// Serve is as for an http.Server.
func (s *Server) Serve(listener net.Listener) error {
	return s.Server.Serve(sorter{listener, s, context.WithValue(context.Background(), http.ServerContextKey, s.Server)})
}

func (s *Server) hasLoops() bool {
	s.started.Do(s.start)
	return len(s.loops) > 0
}

// start leaves half of the cores for whatever the requests ask for.
func (s *Server) start() {
	const mostLoops = 8
	lap, err := socket.NewLap()
	if err != nil {
		return
	}
	s.lap = lap
	for range min(max(1, runtime.GOMAXPROCS(0)/2), mostLoops) {
		if poller, err := socket.NewPoller(); err == nil {
			s.loops = append(s.loops, startLoop(s, poller))
		}
	}
}

// sorter keeps plain connections from net/http. The others need it for their handshakes, which cost far more than a request.
type sorter struct {
	net.Listener
	server *Server
	base   context.Context
}

func (l sorter) Accept() (net.Conn, error) {
	for s := l.server; ; {
		c, err := l.Listener.Accept()
		if _, plain := c.(*socket.Conn); !plain || !s.hasLoops() {
			return c, err
		}
		o := originOf(s.ConnContext(l.base, c))
		s.changed(c, http.StateNew)
		s.adopt(newCall(o, nil))
	}
}

func (s *Server) adopt(c *Call) {
	c.loop = s.loops[int(s.turn.Add(1))%len(s.loops)]
	if !c.loop.do(nil, func() { c.loop.adopt(c) }) {
		s.end(c.origin)
	}
}

// AwaitTurn returns once the loops have done what they had been given, and every other socket of the process has had a turn.
// Its calls must not overlap.
func (s *Server) AwaitTurn() {
	const longestLap = 8 * time.Millisecond
	if !s.hasLoops() || s.stopping.Load() {
		time.Sleep(time.Millisecond)
		return
	}
	var turns sync.WaitGroup
	for _, l := range s.loops {
		if turns.Add(1); !l.doLast(turns.Done) {
			turns.Done()
		}
	}
	turns.Wait()
	s.lap.Run(longestLap)
}

// passOn tells of a connection's states, apart from its moves to the shortcut and back.
func (s *Server) passOn(c net.Conn, state http.ConnState) {
	if back, ok := c.(*returned); ok {
		if c = back.Conn; state == http.StateNew {
			return
		}
	}
	if _, moving := s.moving.Load(c); !moving {
		s.changed(c, state)
	}
}

func (s *Server) serve(w http.ResponseWriter, r *http.Request) {
	s.handler.ServeHTTP(w, r)
	o := originOf(r.Context())
	o.began.Store(0)
	// Without a length, the response would lack its last chunk.
	if !s.suits(r) || socketOf(o.Conn) == nil || !s.hasLoops() || w.Header().Get("Content-Length") == "" || w.Header().Get("Connection") != "" {
		return
	}
	control := http.NewResponseController(w)
	if _, err := r.Body.Read(nil); !errors.Is(err, io.EOF) || r.Context().Err() != nil || control.Flush() != nil {
		return
	}
	s.moving.Store(o.Conn, nil)
	hijacked, buffers, err := control.Hijack()
	if s.moving.Delete(o.Conn); err == nil {
		c := newCall(o, r.TLS)
		c.pending, c.newlines, c.served, c.stirred = unread(buffers.Reader, hijacked), mostNewlines, true, true
		s.adopt(c)
	}
}

// socketOf is nil unless a poller can watch the connection.
func socketOf(c net.Conn) *socket.Conn {
	if secure, ok := c.(*tls.Conn); ok {
		c = secure.NetConn()
	}
	tcp, _ := c.(*socket.Conn)
	return tcp
}

// suits reports whether a request is of the kind that the shortcut serves.
func (s *Server) suits(r *http.Request) bool {
	return r.Method == http.MethodPost && r.RequestURI == s.route.Path && r.Proto == "HTTP/1.1" && !r.Close &&
		r.ContentLength > 0 && r.ContentLength <= longestBody && r.Header["Expect"] == nil && r.Header["Upgrade"] == nil
}

// end closes a connection that net/http does not have. It never waits.
func (s *Server) end(o *origin) {
	socketOf(o.Conn).Hurry()
	_ = o.Close()
	s.changed(o.Conn, http.StateClosed)
}

func (s *Server) stop(each func(*loop)) {
	s.stopping.Store(true)
	s.started.Do(func() {})
	for _, l := range s.loops {
		l.do(nil, func() { each(l) })
	}
}

// Close closes every connection.
func (s *Server) Close() error {
	if s.stop((*loop).close); s.lap != nil {
		s.lap.Close()
	}
	return s.Server.Close()
}
