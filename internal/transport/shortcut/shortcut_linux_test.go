package shortcut

import (
	"bufio"
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"math"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/socket"
)

type numberKey struct{}

// enormous is more than a socket holds.
const enormous = 16 << 20

// rig is a server whose handler tells all that it was given. Its bodies may ask it to do something else.
type rig struct {
	*Server
	address                    string
	trust                      *tls.Config
	quick, opened, ended, gone atomic.Int32
	waiting, release           chan struct{}
	// held is how long the last request that went back had taken to come.
	held atomic.Int64
}

// take responds in each of the ways that there are, by the length of the body.
func (g *rig) take(c *Call) bool {
	if c.Request.Header.Get("Deny") != "" {
		return false
	}
	g.quick.Add(1)
	r, body := c.Request.Clone(c.Request.Context()), string(c.Body)
	r.Body, r.ContentLength = io.NopCloser(strings.NewReader(body)), int64(len(body))
	respond := func() {
		w := httptest.NewRecorder()
		g.ServeHTTP(w, r)
		c.Respond(w.Body.Bytes())
	}
	switch {
	case body == "wait" || body == "last" || body == "pieces" || len(body)%3 == 0:
		c.Serve(func(w http.ResponseWriter) { g.ServeHTTP(w, r) })
	case len(body)%3 == 1:
		go c.Later(Lane{}, respond)
	default:
		respond()
	}
	return true
}

func (g *rig) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if Began(r) != clock.Never {
		g.held.Store(int64(clock.Now().Sub(Began(r))))
	}
	if r.Header.Get("Deny") != "" {
		http.Error(w, "unread", http.StatusForbidden)
		return
	}
	body, err := io.ReadAll(r.Body)
	header := r.Header.Clone()
	header.Del("Content-Length")
	text := fmt.Sprintf("%s %s %s %v %d %q %v, connection %v", r.Method, r.RequestURI, r.Host, header, r.ContentLength, body, err, r.Context().Value(numberKey{}))
	switch string(body) {
	case "wait":
		select {
		case g.waiting <- struct{}{}:
		default:
		}
		select {
		case <-g.release:
		case <-r.Context().Done():
			g.gone.Add(1)
		}
	case "panic":
		panic(http.ErrAbortHandler)
	case "last":
		w.Header().Set("Connection", "close")
	case "long":
		text = strings.Repeat(text, 1+oneWrite/len(text))
	case "enormous":
		text = strings.Repeat(text, enormous/len(text))
	case "pieces":
		w.WriteHeader(http.StatusTeapot)
		fmt.Fprint(w, text)
		fmt.Fprint(w, text)
		return
	}
	w.Header().Set("Content-Length", strconv.Itoa(len(text)))
	fmt.Fprint(w, text)
}

// newRig has a shortcut that nothing takes, unless path is "/q".
func newRig(t *testing.T, path string, secure bool, changes ...func(*http.Server)) *rig {
	t.Helper()
	g := &rig{waiting: make(chan struct{}, 1), release: make(chan struct{})}
	web := &http.Server{
		Handler: g, IdleTimeout: time.Minute, ReadHeaderTimeout: time.Minute, ErrorLog: log.New(io.Discard, "", 0),
		ConnContext: func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, numberKey{}, g.opened.Add(1))
		},
		ConnState: func(_ net.Conn, state http.ConnState) {
			if state == http.StateClosed || state == http.StateHijacked {
				g.ended.Add(1)
			}
		},
	}
	for _, change := range changes {
		change(web)
	}
	g.Server = Add(web, Route{Path: path, Take: g.take})
	listener := testtool.MustGet(socket.Listen(t.Context(), "127.0.0.1:0", socket.ResendToAnyone))
	if g.address = listener.Addr().String(); secure {
		certified := httptest.NewTLSServer(nil)
		certified.Close()
		g.trust, listener = certified.Client().Transport.(*http.Transport).TLSClientConfig.Clone(), tls.NewListener(listener, certified.TLS)
		g.trust.ServerName = "127.0.0.1"
	}
	go func() { _ = g.Serve(listener) }()
	t.Cleanup(func() { _ = g.Close() })
	return g
}

type caller struct {
	net.Conn
	in *bufio.Reader
}

func (g *rig) dial(t *testing.T) caller {
	t.Helper()
	conn := testtool.MustGet(net.Dial("tcp", g.address))
	if g.trust != nil {
		conn = tls.Client(conn, g.trust)
	}
	testtool.Must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
	t.Cleanup(func() { _ = conn.Close() })
	return caller{conn, bufio.NewReader(conn)}
}

// onShortcut returns a connection that is.
func (g *rig) onShortcut(t *testing.T) caller {
	t.Helper()
	c, before := g.dial(t), g.quick.Load()
	for range 2 {
		fmt.Fprint(c, post("hello"))
		c.response()
	}
	if took := g.quick.Load() - before; took != 1 && g.trust != nil || took != 2 && g.trust == nil {
		t.Fatalf("%d requests took the shortcut", took)
	}
	return c
}

func (c caller) response() string {
	response, err := http.ReadResponse(c.in, nil)
	if err != nil {
		return "closed"
	}
	defer response.Body.Close()
	body, _ := io.ReadAll(response.Body) // The last may end with a reset.
	return fmt.Sprintf("%s, close %t, dated %t: %s", response.Status, response.Close, response.Header.Get("Date") != "", body)
}

func post(body string, headers ...string) string {
	return fmt.Sprintf("POST /q HTTP/1.1\r\nHost: h\r\n%sContent-Length: %d\r\nAccept: */*\r\n\r\n%s", strings.Join(append(headers, ""), "\r\n"), len(body), body)
}

var unusual = []string{
	post("long"), post("pieces"), post(""), post(strings.Repeat("x", longestBody+1)), post("hello", "Authorization: a"), post("hello", "Authorization: b"),
	post("hello", "Deny: yes"), post("hello", "Expect: 100-continue"), post("hello", "X: "+strings.Repeat("y", 5000)), post("hello", "X: a", " b"),
	post("hello", "Content-Length: 5"), post("hello", "X: content-length: 2"), post("hello") + "\r\n", post("hello", "Upgrade: h2c"),
	strings.Replace(post("hello"), "Content-Length: ", "content-length:00", 1), strings.Replace(post("hello"), "/q", "/q?a=1", 1),
	strings.ReplaceAll(post("hello"), "\r", ""), strings.Replace(post("a\r\n\r\n"), "*\r\n\r\n", "*\n\n", 1),
	"GET /q HTTP/1.1\r\nHost: h\r\n\r\n", "POST /q HTTP/1.1\r\nHost: h\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n",
	"POST /q HTTP/1.1\r\nHost: h\r\nContent-Length: 3\r\nTransfer-Encoding: chunked\r\n\r\n2\r\nhi\r\n0\r\n\r\n",
}

// Each of these ends its connection.
var last = []string{
	post("last"), post("panic"), post("hello", "Connection: close"), post("hello", "Content-Length: 6"), post("hello", "Host: again"), post("hello", "X : y"), post("hello", "X: \x01"),
	strings.Replace(post("hello"), "1.1", "1.0", 1), strings.Replace(post("hello"), "Host: h\r\n", "", 1), strings.Replace(post("hello"), "Host: h", "Host: a b", 1),
	strings.Replace(post("hello"), ": 5", ": -5", 1), strings.Replace(post("hello"), ": 5", ": 18446744073709551621", 1), strings.Replace(post("hello"), ": 5", ": ", 1), "nonsense\r\n\r\n",
}

func TestCallersGetJustWhatNetHTTPWouldGive(t *testing.T) {
	for _, secure := range []bool{false, true} {
		with, without := newRig(t, "/q", secure), newRig(t, "/other", secure)
		const runs = 28
		for seed := range uint64(runs) {
			random := rand.New(rand.NewPCG(seed, 1))
			var all string
			for i := range 8 {
				all += post(strings.Repeat("x", 1+random.IntN(120))) + post("hello") + unusual[(8*int(seed)+i)%len(unusual)]
			}
			all += post("hello") + post("hello") + last[int(seed)%len(last)]
			if got, want := with.play(t, all, seed), without.play(t, all, seed); got != want {
				t.Fatalf("seed %d gave\n%.20000s\nand net/http alone\n%.20000s", seed, got, want)
			}
		}
		testtool.Within(t, time.Minute, "every connection ends", func() bool { return with.ended.Load() >= runs })
		if with.quick.Load() < runs || without.quick.Load() > 0 || with.opened.Load() != runs || with.ended.Load() != runs {
			t.Errorf("%d requests took the shortcut, %d connections opened and %d ended", with.quick.Load(), with.opened.Load(), with.ended.Load())
		}
	}
}

// play sends requests in random pieces, without waiting for their responses, and returns those.
func (g *rig) play(t *testing.T, requests string, seed uint64) (responses string) {
	t.Helper()
	c, random := g.dial(t), rand.New(rand.NewPCG(seed, 2))
	go func() {
		for rest := requests; rest != ""; {
			n := min(len(rest), 1+random.IntN(1<<(4+seed%9)))
			if _, _ = io.WriteString(c, rest[:n]); random.IntN(200) == 0 {
				time.Sleep(time.Millisecond)
			}
			rest = rest[n:]
		}
	}()
	for next := ""; next != "closed"; responses += next + "\n" {
		next = c.response()
	}
	return responses
}

func TestHandlerHearsOfACallerThatHasGone(t *testing.T) {
	t.Parallel()
	g := newRig(t, "/q", true)
	staying, leaving := g.onShortcut(t), g.onShortcut(t)
	for _, c := range []caller{staying, leaving} {
		fmt.Fprint(c, post("wait"))
		<-g.waiting
	}
	_ = leaving.Close()
	testtool.Within(t, time.Minute, "its context ends", func() bool { return g.gone.Load() == 1 && g.ended.Load() == 1 })
	close(g.release)
	first := staying.response()
	fmt.Fprint(staying, post("again"))
	if second := staying.response(); !strings.Contains(first, "wait") || !strings.Contains(second, "again") || g.gone.Load() != 1 {
		t.Errorf("the caller that stayed got %s, and then %s", first, second)
	}
}

func TestACallerThatDoesNotReadHoldsUpNobodyElse(t *testing.T) {
	for _, secure := range []bool{false, true} {
		g := newRig(t, "/q", secure)
		slow := g.onShortcut(t)
		fmt.Fprint(slow, post("enormous")+post("hello"))
		testtool.MustGet(slow.in.Peek(1))
		for range g.loops {
			g.onShortcut(t)
		}
		if first, second := slow.response(), slow.response(); len(first) < enormous*9/10 || !strings.Contains(second, "hello") {
			t.Errorf("it got %d bytes, and then %.100s", len(first), second)
		}
	}
}

func TestOneTurnReadsMoreThanOnePollGives(t *testing.T) {
	g := newRig(t, "/q", false)
	g.hasLoops()
	l, callers := g.loops[0], make([]caller, 3*socket.MostEvents)
	for i := range callers {
		g.turn.Store(math.MaxUint32) // The next goes to the first loop.
		callers[i] = g.onShortcut(t)
	}
	before, taken := g.quick.Load(), make(chan int32)
	l.do(nil, func() {
		for _, c := range callers {
			fmt.Fprint(c, post("hello"))
		}
		l.do(nil, func() { l.do(nil, func() { taken <- g.quick.Load() - before }) })
	})
	if n := <-taken; n <= socket.MostEvents {
		t.Errorf("a turn took %d of %d requests", n, len(callers))
	}
}

func TestASlowRequestGoesBackWithItsAge(t *testing.T) {
	t.Parallel()
	g := newRig(t, "/q", false)
	c, request := g.onShortcut(t), post("hello", "Deny: yes")
	fmt.Fprint(c, request[:len(request)-1])
	testtool.Within(t, time.Minute, "net/http has it", func() bool { return g.held.Load() > 0 })
	if held := time.Duration(g.held.Swap(0)); held < sweepEvery {
		t.Errorf("it seems to have taken %v", held)
	}
	fmt.Fprint(c, "o", "GET / HTTP/1.1\r\nHost: h\r\n\r\n")
	if c.response(); !strings.Contains(c.response(), "GET") || g.held.Load() != 0 {
		t.Error("the next request was not served as a new one")
	}
}

func TestConnectionsThatAreSilentIdleOrClosedByOthersEnd(t *testing.T) {
	t.Parallel()
	accepted := make(chan net.Conn, 3)
	g := newRig(t, "/q", false, func(web *http.Server) {
		count := web.ConnContext
		web.ReadHeaderTimeout, web.IdleTimeout = sweepEvery, 2*sweepEvery
		web.ConnContext = func(ctx context.Context, c net.Conn) context.Context {
			accepted <- c
			return count(ctx, c)
		}
	})
	fmt.Fprint(g.onShortcut(t), post("wait"))
	<-g.waiting
	_ = (<-accepted).Close()
	g.onShortcut(t)
	g.dial(t)
	testtool.Within(t, time.Minute, "all three end", func() bool { return g.gone.Load() == 1 && g.ended.Load() == 3 })
}

func TestShutdownClosesIdleConnectionsAndLetsRequestsEnd(t *testing.T) {
	g := newRig(t, "/q", false)
	idle, busy := g.onShortcut(t), g.onShortcut(t)
	fmt.Fprint(busy, post("wait"))
	<-g.waiting
	testtool.Must(t, g.Shutdown(t.Context()))
	if _, err := idle.in.ReadByte(); err != io.EOF {
		t.Errorf("the idle connection gave %v", err)
	}
	close(g.release)
	if got := busy.response(); !strings.HasPrefix(got, "200 OK, close true") || busy.response() != "closed" {
		t.Errorf("the request in hand got %s", got)
	}
}

func TestCloseEndsEveryConnection(t *testing.T) {
	g := newRig(t, "/q", false)
	idle, busy := g.onShortcut(t), g.onShortcut(t)
	fmt.Fprint(busy, post("wait"))
	<-g.waiting
	testtool.Must(t, g.Close())
	for _, c := range []caller{idle, busy} {
		if _, err := c.in.ReadByte(); err != io.EOF {
			t.Errorf("a connection gave %v", err)
		}
	}
}

func TestHeadWithABareNewlineGoesBackAtOnce(t *testing.T) {
	c := &Call{loop: &loop{server: &Server{line: []byte("POST /q HTTP/1.1\r\n")}}}
	head, _, _ := strings.Cut(post("hello"), "\r\n\r\n")
	for end, waits := range map[string]bool{"": true, "\r\n\r": true, "\r\n\n": false, "\n\r\n": false, "\n\n": false} {
		if _, _, ok := c.parse([]byte(head + end)); ok != waits {
			t.Errorf("after %q, it waits for more: %v", end, ok)
		}
	}
}
