package httpapi

import (
	"fmt"
	"net"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/testkit/testtool"
)

// heedfulEngine passes on each query whole.
type heedfulEngine struct {
	*stuckEngine
	asks chan heededAsk
}

type heededAsk struct {
	node.Ask
	ticket uint64
}

func (e heedfulEngine) Ask(ticket uint64, ask node.Ask) bool {
	e.asks <- heededAsk{ask, ticket}
	return true
}

func heedfulHandler(t *testing.T) (*Handler, <-chan heededAsk) {
	h, stuck := newHandler(t, nil)
	engine := heedfulEngine{stuck, make(chan heededAsk, 100)}
	h.Engine = engine
	h.limitBy(h.Resolver.Limiter)
	return h, engine.asks
}

// waysIn each ask patientQuery.
var waysIn = map[string]func(conn net.Conn, headers ...string){
	"the shortcut": func(conn net.Conn, headers ...string) { post(conn, patientQuery, headers...) },
	"net/http": func(conn net.Conn, headers ...string) {
		post(conn, patientQuery, append(headers, "Connection: close")...)
	},
	"a stream": func(conn net.Conn, headers ...string) {
		line := "1 0 " + patientQuery + "\n"
		fmt.Fprintf(conn, "POST /v1/stream HTTP/1.1\r\nHost: localhost\r\nContent-Length: %d\r\n%s\r\n%s", len(line), strings.Join(append(headers, ""), "\r\n"), line)
	},
	"a watch": func(conn net.Conn, headers ...string) {
		fmt.Fprintf(conn, "GET /v1/watch?query=sum(load)&accuracy=1&deadline_ms=60000 HTTP/1.1\r\nHost: localhost\r\n%s\r\n", strings.Join(append(headers, ""), "\r\n"))
	},
}

func TestHangingUpReachesTheEngineAndIsChargedUntilThatLetsGo(t *testing.T) {
	for way, ask := range waysIn {
		t.Run(way, func(t *testing.T) {
			t.Parallel()
			h, asks := heedfulHandler(t)
			conn := listen(t, h)()
			ask(conn)
			asked := <-asks
			_ = conn.Close()
			testtool.Within(t, 30*time.Second, "the engine can tell", asked.Gone.Closed)
			if time.Sleep(50 * ms); h.Resolver.Limiter.Held() == 0 {
				t.Error("nobody is charged for what the engine holds")
			}
			h.Queries.Reply(asked.ticket, nil)
			testtool.Within(t, 20*time.Second, "nothing is in hand", func() bool { return !h.Busy() && h.Queries.Pending() == 0 })
		})
	}
}

func TestCallerThatOnlyEndsItsSendingSideIsAnswered(t *testing.T) {
	for _, way := range []string{"the shortcut", "net/http", "a stream"} {
		h, asks := heedfulHandler(t)
		conn := listen(t, h)()
		began := time.Now()
		waysIn[way](conn)
		testtool.Must(t, conn.(*net.TCPConn).CloseWrite())
		var asked heededAsk
		select {
		case asked = <-asks:
		case <-time.After(30 * time.Second):
			t.Fatalf("by %s, the engine was never asked", way)
		}
		time.Sleep(50 * ms)
		if asked.Gone.Closed() && time.Since(began) < time.Second {
			t.Errorf("by %s, it counts as gone at once", way)
		}
		h.Queries.Reply(asked.ticket, &api.Reply{Status: api.Answer})
		if got := responseOn(t, conn); !strings.Contains(got, `"answer"`) && time.Since(began) < time.Second {
			t.Errorf("by %s, it got %s", way, got)
		}
	}
}
