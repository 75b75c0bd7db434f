package client

import (
	"context"
	"encoding/pem"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptrace"
	"os"
	"path/filepath"
	"strconv"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/stutter"
	"halden.example/bracket/internal/testkit/testtool"
)

const answerJSON = `{"status":"answer","low":1,"high":2}`

// farCarrier takes a round trip over everything.
type farCarrier struct{ roundTrip time.Duration }

func (c farCarrier) ask(_ context.Context, _ []byte, _ time.Time, done func([]byte, error)) {
	time.AfterFunc(c.roundTrip, func() { done([]byte(answerJSON), nil) })
}

func (farCarrier) reconnect() {}
func (farCarrier) doubt()     {}

func (c farCarrier) check(ctx context.Context) error {
	select {
	case <-time.After(c.roundTrip):
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

func TestDistantServerIsAskedAndComesToCountAsReady(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool([]string{"a"}, func(*server) carrier { return farCarrier{700 * time.Millisecond} })
		ctx, stop := context.WithCancel(t.Context())
		go p.servers[0].monitor(ctx)
		for i := range 20 {
			if reply, cause, _ := p.ask(ctx, aQuestion, nil); reply.Status != api.Answer {
				t.Errorf("query %d: %v", i, cause)
			}
		}
		if s := p.servers[0]; s.health() != ready || s.trips.roundTrip() != 700*time.Millisecond {
			t.Errorf("its health is %d, and its round trip %v", s.health(), s.trips.roundTrip())
		}
		stop()
		time.Sleep(time.Minute)
		trips := &p.servers[0].trips
		trips.note(3 * time.Second)
		trips.note(3 * time.Second)
		if time.Sleep(time.Minute); trips.roundTrip() != 700*time.Millisecond {
			t.Errorf("long after a slow spell, %v is told", trips.roundTrip())
		}
	})
}

// openingCarrier is 40 ms away, and has to open a connection with TLS for each check.
type openingCarrier struct{ farCarrier }

func (openingCarrier) check(ctx context.Context) error {
	time.Sleep(80 * time.Millisecond)
	httptrace.ContextClientTrace(ctx).GotConn(httptrace.GotConnInfo{})
	time.Sleep(40 * time.Millisecond)
	return nil
}

func TestHandshakesAreNotTakenForTheRoundTrip(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newPool([]string{"https://a"}, func(*server) carrier { return openingCarrier{} }).servers[0]
		for range 3 {
			if s.check(t.Context(), 0); s.trips.roundTrip() != 40*time.Millisecond {
				t.Errorf("the round trip is %v", s.trips.roundTrip())
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestAFirstQueryTellsWhatItsConnectionTookToOpen(t *testing.T) {
	told := make(chan string, 1)
	server := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		told <- r.Header.Get(api.RoundTripHeader)
		fmt.Fprint(w, answerJSON)
	}))
	server.Start()
	c := connect(t, Config{Servers: []string{server.Listener.Addr().String()}})
	dial := c.calls.transport.DialContext
	c.calls.transport.DialContext = func(ctx context.Context, network, address string) (net.Conn, error) {
		time.Sleep(100 * time.Millisecond)
		return dial(ctx, network, address)
	}
	c.single.servers[0].carrier.ask(t.Context(), nil, time.Now().Add(time.Minute), func([]byte, error) {})
	if ms, _ := strconv.Atoi(<-told); ms < 200 {
		t.Errorf("it told %d ms, where the way there and back and the handshake took 200", ms)
	}
}

// The first request's reply never comes in time, as if it were still in the tunnel.
func TestAFirstQueryThroughATunnelIsAskedAgainOnceItsLengthIsKnown(t *testing.T) {
	const trip = 30 * time.Second // So that the second request is due at once.
	told, spare := make(chan int), make(chan struct{})
	tunnel := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		ms, _ := strconv.Atoi(r.Header.Get(api.RoundTripHeader))
		select {
		case told <- ms:
			<-r.Context().Done()
		case <-spare:
			if ms < 2*int(trip.Milliseconds()) {
				t.Errorf("the second request told %d ms", ms)
			}
			fmt.Fprint(w, answerJSON)
		}
	}))
	tunnel.Start()
	s := connect(t, Config{Servers: []string{tunnel.URL}}).single.servers[0]
	outcomes := make(chan error, 2)
	s.carrier.ask(t.Context(), nil, time.Now().Add(time.Minute), func(_ []byte, err error) { outcomes <- err })
	<-told
	close(spare)
	s.trips.note(trip)
	if err := <-outcomes; !errors.Is(err, errInterim) {
		t.Errorf("there was no spare reply, but %v", err)
	}
}

func TestProxyThatPassesNoHealthCheckVetoesNothing(t *testing.T) {
	f := new(fake)
	f.reply.Store(&anAnswer)
	f.delay.Store(int64(100 * time.Millisecond))
	var told atomic.Int64
	proxy := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if time.Sleep(5 * time.Millisecond); r.URL.Path != "/v1/query" {
			http.NotFound(w, r)
			return
		}
		ms, _ := strconv.Atoi(r.Header.Get(api.RoundTripHeader))
		told.Store(int64(ms))
		f.ServeHTTP(w, r)
	}))
	proxy.Start()
	c := connect(t, Config{Servers: []string{proxy.URL}, NoStream: true})
	c.streamed.servers[0].state.Store(int32(down))
	testtool.Eventually(t, "the server is ready, and is told the round trip", func() bool {
		mustAnswer(t, c)
		return c.streamed.servers[0].health() == ready && told.Load() >= 5
	})
}

func TestQueriesEndSoonerInAnOutageAndJustAfter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		p := newPool([]string{"a", "b", "c"}, func(*server) carrier { return cannedCarrier("") })
		spare := func(healths ...health) time.Duration {
			for i, h := range healths {
				p.servers[i].setHealth(h)
			}
			deadline := time.Now().Add(time.Second)
			testtool.MustGet(newRace(p, aQuestion, deadline).run(t.Context()))
			return time.Until(deadline)
		}
		minority := spare(down, unready, silent)
		p.races.size.Add(5000)
		blackout, after := spare(down, down, down), spare(ready, ready, ready)
		time.Sleep(recovery)
		if later := spare(); max(minority, later) > longestMargin || min(blackout, after) < longestOutageMargin {
			t.Errorf("spare time is %v with a minority lost, %v in a blackout, %v just after, and %v later", minority, blackout, after, later)
		}
		spare(down, down, down)
		p.races.size.Store(200)
		if starting, over := spare(ready, unready, down), spare(ready, ready, down); starting < longestOutageMargin || over > longestMargin {
			t.Errorf("with the backlog gone, spare time is %v while one server is ready, and %v once most are", starting, over)
		}
	})
}

func TestCloseEndsConnectionsThatAreInUse(t *testing.T) {
	var open atomic.Int64
	asked := make(chan struct{}, 100)
	server := unstarted(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		if r.URL.Path == "/v1/query" {
			asked <- struct{}{}
			<-r.Context().Done()
		}
	}))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		open.Add(map[http.ConnState]int64{http.StateNew: 1, http.StateClosed: -1}[state])
	}
	server.EnableHTTP2 = true
	server.StartTLS()
	authority := filepath.Join(t.TempDir(), "ca.pem")
	testtool.Must(t, os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600))
	for range 20 {
		c := connect(t, Config{Servers: []string{server.URL}, CAFile: authority, NoStream: true})
		ctx, cancel := context.WithCancel(t.Context())
		go func() { _, _ = c.Query(ctx, aQuestion) }()
		<-asked
		cancel()
		c.Close()
	}
	testtool.Eventually(t, "every connection is closed", func() bool { return open.Load() == 0 })
}

// The Python client ranks servers in the same way.
func TestRankIsTheStartOfASHA256(t *testing.T) {
	if got := stutter.Affinity("c", "ab"); got != 0xba7816bf8f01cfea {
		t.Errorf("got %x", got)
	}
}
