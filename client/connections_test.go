package client

import (
	"context"
	"encoding/json"
	"net"
	"net/http"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestQueryLeavesABalancersServerThatIsCutOff(t *testing.T) {
	for _, noStream := range []bool{false, true} {
		first, second := new(fake), new(fake)
		first.reply.Store(&anAnswer)
		second.reply.Store(&anAnswer)
		type backend struct{}
		var next atomic.Pointer[fake]
		next.Store(first)
		balancer := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { r.Context().Value(backend{}).(*fake).ServeHTTP(w, r) }))
		balancer.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context {
			return context.WithValue(ctx, backend{}, next.Load())
		}
		balancer.Start()
		c := connect(t, Config{Servers: []string{balancer.URL}, NoStream: noStream})
		mustAnswer(t, c)
		first.reply.Store(refusal(api.NoQuorum, 9))
		next.Store(second)
		mustAnswer(t, c)
	}
}

// The health checks reach a sound server, so the query is never sent again.
func TestKnownBugQueryStaysWithABalancersPausedServer(t *testing.T) {
	sound := new(fake)
	sound.reply.Store(&anAnswer)
	var queries atomic.Int64
	balancer := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/query" && queries.Add(1) == 1 {
			<-t.Context().Done()
		}
		sound.ServeHTTP(w, r)
	}))
	balancer.Start()
	c := connect(t, Config{Servers: []string{balancer.URL}, NoStream: true})
	c.streamed.servers[0].trips.note(time.Millisecond) // Until it has been timed, it might get a spare request.
	if reply, err := c.Ask(t.Context(), api.Request{Query: "sum(load) > 1", DeadlineMs: 500}); err != nil || reply.Reason != api.NoServer {
		t.Errorf("got %+v, %v, so update docs/known-issues.md", reply, err)
	}
}

func TestStreamIsLeftOnlyWhileItIsHeldBack(t *testing.T) {
	f := new(fake)
	f.reply.Store(&anAnswer)
	released := make(chan struct{})
	var posted atomic.Int64
	proxy := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/v1/query":
			posted.Add(1)
		case "/v1/stream":
			select {
			case <-released:
			case <-t.Context().Done():
			}
		}
		f.ServeHTTP(w, r)
	}))
	proxy.Start()
	c := connect(t, Config{Servers: []string{proxy.URL}})
	mustAnswer(t, c)
	close(released)
	testtool.Eventually(t, "a query goes on a stream", func() bool {
		before := posted.Load()
		mustAnswer(t, c)
		return posted.Load() == before
	})
}

func TestQueryWhoseTimeIsSpentReturns(t *testing.T) {
	c, fakes := cluster(t, 1)
	fakes[0].kill()
	_ = mustRefuse(t, c, 200)
	ctx, cancel := context.WithCancel(t.Context())
	defer time.AfterFunc(10*time.Second, cancel).Stop()
	for _, spent := range []int{199, 200, 201, 60_000, -60_000} {
		if reply, err := c.Ask(ctx, api.Request{Query: "sum(load) > 1", DeadlineMs: 200, SpentMs: spent}); err != nil || reply.Reason != api.NoServer {
			t.Fatalf("with %d ms spent, got %+v, %v", spent, reply, err)
		}
	}
}

func TestContextThatEndsSoonerShortensTheDeadline(t *testing.T) {
	c, fakes := cluster(t, 1)
	ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
	defer cancel()
	testtool.MustGet(c.Query(ctx, aQuestion))
	if sent := fakes[0].last.Load(); sent.DeadlineMs > 5000 {
		t.Errorf("the server would keep back the margins of a deadline of %d ms", sent.DeadlineMs)
	}
}

// A server takes a query with time spent for a second try, which may not wait to save field cost.
func TestFirstTryHasNoTimeSpent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for short := time.Duration(0); short < 3*time.Millisecond; short += 100 * time.Microsecond {
			var sent api.Request
			p := newPool([]string{"a"}, func(*server) carrier { return notingCarrier{sent: &sent} })
			ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second-short)
			_, _, err := p.ask(ctx, api.Request{Query: "sum(load)", DeadlineMs: 2000}, nil)
			if cancel(); err != nil || sent.Query == "" || sent.SpentMs != 0 {
				t.Errorf("with a context that is shorter by %v, it sent %+v: %v", short, sent, err)
			}
		}
	})
}

type notingCarrier struct {
	cannedCarrier
	sent *api.Request
}

func (c notingCarrier) ask(_ context.Context, request []byte, _ time.Time, _ func([]byte, error)) {
	_ = json.Unmarshal(request, c.sent) // The test sees an empty one.
}

func TestOutageThatEndedUnseenIsNotRecent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool([]string{"a"}, func(*server) carrier { return cannedCarrier("") })
		p.servers[0].setHealth(down)
		time.Sleep(time.Hour)
		if p.servers[0].setHealth(ready); p.outageMargin(time.Second) != 0 {
			t.Error("queries end early an hour after the last sign of an outage")
		}
	})
}

func TestQueryPassesAProxyThatRefusesStreams(t *testing.T) {
	for _, status := range []int{http.StatusLengthRequired, http.StatusNotFound, http.StatusNotImplemented, 0} {
		f := new(fake)
		f.reply.Store(&anAnswer)
		proxy := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			switch {
			case r.URL.Path == "/v1/query", r.URL.Path == "/readyz" && status != http.StatusNotFound:
				f.ServeHTTP(w, r)
			case status == 0:
				panic(http.ErrAbortHandler)
			default:
				w.Header().Set("Connection", "close")
				w.WriteHeader(status)
			}
		}))
		proxy.Start()
		if _, err := connect(t, Config{Servers: []string{proxy.URL}}).Query(t.Context(), aQuestion); err != nil {
			t.Errorf("with status %d: %v", status, err)
		}
	}
}

type countsReconnections struct {
	carrier
	count int
}

func (c *countsReconnections) reconnect() { c.count++ }

func TestEachBriefElectionKeepsTheConnections(t *testing.T) {
	c := new(countsReconnections)
	s := newPool([]string{"a"}, func(*server) carrier { return c }).servers[0]
	s.setHealth(unready)
	s.setHealth(ready)
	time.Sleep(reconnectEvery)
	if s.setHealth(unready); c.count != 0 {
		t.Error("it reconnected as soon as the second began")
	}
}
