package httpapi

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/client"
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

// A proxy asks in this way, with the context of its script's request.
func TestQueryThatIsCancelledInTheGoClientReachesTheEngineAlone(t *testing.T) {
	for _, noStream := range []bool{false, true} {
		h, asks := heedfulHandler(t)
		web := httptest.NewServer(h)
		t.Cleanup(web.Close)
		c := testtool.MustGet(client.New(client.Config{Servers: []string{web.URL}, NoStream: noStream}))
		t.Cleanup(c.Close)
		request, ended := api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 60_000}, make(chan error, 2)
		ask := func(ctx context.Context) heededAsk {
			go func() {
				_, err := c.Query(ctx, request)
				ended <- err
			}()
			return <-asks
		}
		ctx, cancel := context.WithCancel(t.Context())
		cancelled, kept := ask(ctx), ask(t.Context())
		if cancel(); !errors.Is(<-ended, context.Canceled) {
			t.Error("the query did not end with its context")
		}
		testtool.Within(t, 30*time.Second, "the engine can tell", cancelled.Gone.Closed)
		if h.Queries.Reply(cancelled.ticket, nil); kept.Gone.Closed() {
			t.Error("another query was cancelled with it")
		}
		h.Queries.Reply(kept.ticket, &api.Reply{Status: api.Answer, Version: 1})
		if err := <-ended; err != nil {
			t.Errorf("the other query got %v", err)
		}
	}
}

func TestLineThatCancelsNothingIsHarmless(t *testing.T) {
	h, asks := heedfulHandler(t)
	c := converse(t, h, false, "1 0 "+patientQuery+"\n"+`2 0 {"cancel":9}`, "")
	asked := <-asks
	c.expect(t, "2 200 ", "")
	fmt.Fprintln(c, `3 0 {"cancel":1,"query":"sum(load)"}`)
	if c.expect(t, "3 400 ", "cancel"); asked.Gone.Closed() {
		t.Error("the query was cancelled")
	}
	h.Queries.Reply(asked.ticket, &api.Reply{Status: api.Answer, Version: 1})
	c.expect(t, "1 200 ", "answer")
	fmt.Fprintln(c, `4 0 {"cancel":1}`)
	c.expect(t, "4 200 ", "")
}
