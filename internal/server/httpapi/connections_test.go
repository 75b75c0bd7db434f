package httpapi

import (
	"bufio"
	"bytes"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"runtime/debug"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/http2"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/socket"
)

// listen serves h as a server does, and returns a way to connect.
func listen(t *testing.T, h *Handler) func() net.Conn {
	t.Helper()
	listener, web := testtool.MustGet(socket.Listen(t.Context(), "127.0.0.1:0", socket.ResendToAnyone)), h.Server()
	go func() { _ = web.Serve(listener) }()
	t.Cleanup(func() { _ = web.Close() })
	return func() net.Conn {
		conn := testtool.MustGet(net.Dial("tcp", listener.Addr().String()))
		testtool.Must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
}

func post(conn net.Conn, body string, headers ...string) {
	fmt.Fprintf(conn, "POST /v1/query HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s", len(body), strings.Join(append(headers, ""), "\r\n"), body)
}

func responseOn(t *testing.T, conn net.Conn) string {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testtool.Must(t, err)
	defer response.Body.Close()
	return string(testtool.MustGet(io.ReadAll(response.Body)))
}

func TestIdleConnectionsMakeRoomForNewOnes(t *testing.T) {
	h, engine := newHandler(t, nil)
	h.connections.limit = 50
	dial := listen(t, h)
	waiting := dial()
	post(waiting, `{"query":"sum(load)","accuracy":1,"deadline_ms":60000}`)
	ticket, oldest := <-engine.tickets, dial()
	for range 200 {
		dial()
	}
	health := dial()
	fmt.Fprint(health, "GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
	if got := responseOn(t, health); got != "alive\n" {
		t.Errorf("/healthz gave %q", got)
	}
	if left, err := io.ReadAll(oldest); err != nil || len(left) > 0 {
		t.Errorf("the oldest idle connection gave %q, %v", left, err)
	}
	h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
	if got := responseOn(t, waiting); !strings.Contains(got, `"answer"`) {
		t.Errorf("the query in hand got %q", got)
	}
}

// Java's client keeps one connection, and fails whatever does not fit on it.
func TestOneHTTP2ConnectionTakesAThousandQueriesAtOnce(t *testing.T) {
	h, _ := newHandler(t, nil)
	conn := listen(t, h)()
	fmt.Fprint(conn, http2.ClientPreface)
	frames := http2.NewFramer(conn, conn)
	testtool.Must(t, frames.WriteSettings())
	if most, _ := testtool.MustGet(frames.ReadFrame()).(*http2.SettingsFrame).Value(http2.SettingMaxConcurrentStreams); most < 1000 {
		t.Errorf("it takes %d", most)
	}
}

func TestConnectionOnTheShortcutIsCountedAndCheckedLikeAnyOther(t *testing.T) {
	h, engine := newHandler(t, nil)
	testtool.MustGet(engine.catalog.Resolve("sum(load)", false))
	var quick atomic.Int32
	engine.asked = func(ticket uint64) {
		if bytes.Contains(debug.Stack(), []byte("shortcut.(*loop).run")) {
			quick.Add(1)
		}
		h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
	}
	const query = `{"query":"sum(load)","accuracy":1,"deadline_ms":60000}`
	conn := listen(t, h)()
	open := func() int {
		h.connections.mu.Lock()
		defer h.connections.mu.Unlock()
		return len(h.connections.open)
	}
	for _, c := range []struct{ header, want string }{
		{"A: b", `"answer"`}, {"A: b", `"answer"`}, {"Origin: http://evil.example", "cross_origin"}, {"A: b", `"answer"`}, {"Upgrade: x", `"answer"`}, {"A: b", `"answer"`}, {"A: b", `"answer"`},
	} {
		post(conn, query, c.header)
		if got := responseOn(t, conn); !strings.Contains(got, c.want) || open() != 1 {
			t.Errorf("with %s it got %s, and %d connections are counted", c.header, got, open())
		}
	}
	// Those are the first two, and the last.
	if want := map[bool]int32{true: 3}[runtime.GOOS == "linux"]; quick.Load() != want {
		t.Errorf("%d queries took the shortcut", quick.Load())
	}
	_ = conn.Close()
	testtool.Within(t, time.Minute, "it is no longer counted", func() bool { return open() == 0 })
}
