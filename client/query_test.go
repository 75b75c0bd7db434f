package client

import (
	"context"
	"encoding/json"
	"encoding/pem"
	"errors"
	"fmt"
	"math"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func mustRefuse(t *testing.T, c *Client, deadlineMs int) *RefusalError {
	t.Helper()
	request := aQuestion
	request.DeadlineMs = deadlineMs
	answer, err := c.Query(t.Context(), request)
	refused, ok := errors.AsType[*RefusalError](err)
	if answer != nil || !ok {
		t.Fatalf("want a refusal and no answer, got %+v, %v", answer, err)
	}
	return refused
}

func TestDeadlineOutOfRangeIsAMistakeAndReachesNoServer(t *testing.T) {
	c, fakes := cluster(t, 1)
	for _, deadlineMs := range []int{api.MinDeadlineMs - 1, api.MaxDeadlineMs + 1} {
		request := aQuestion
		request.DeadlineMs = deadlineMs
		_, err := c.Query(t.Context(), request)
		if !isMistake(err) || !strings.Contains(err.Error(), "deadline must be") || fakes[0].queries.Load() > 0 {
			t.Errorf("%d ms gave %v, and the server has had %d queries", deadlineMs, err, fakes[0].queries.Load())
		}
	}
}

func TestSlowRepliesAreNotHedgedAndAQuestionKeepsItsServer(t *testing.T) {
	c, fakes := cluster(t, 3)
	for i, f := range fakes {
		f.delay.Store(int64(100 * time.Millisecond))
		c.streamed.servers[i].grace = time.Minute // a busy test machine must not look like silence
	}
	for range 6 {
		mustAnswer(t, c)
	}
	if got := []int{int(fakes[0].queries.Load()), int(fakes[1].queries.Load()), int(fakes[2].queries.Load())}; !slices.Equal(slices.Sorted(slices.Values(got)), []int{0, 0, 6}) {
		t.Errorf("the servers got %v queries, want all six on one", got)
	}
}

func TestQuestionsAreSpreadAndOnlyASickServersMove(t *testing.T) {
	const questions = 3000
	p := newPool([]string{"a", "b", "c"}, func(*server) carrier { return nil })
	homes := func() (homes []int, counts [3]int) {
		for i := range questions {
			homes = append(homes, p.homeOf(fmt.Sprintf("count(load > %d)", i)))
			counts[homes[i]]++
		}
		return homes, counts
	}
	before, counts := homes()
	if slices.Min(counts[:]) < questions/4 {
		t.Errorf("three servers have %v questions", counts)
	}
	p.servers[0].state.Store(int32(down))
	after, counts := homes()
	if counts[0] != 0 || min(counts[1], counts[2]) < 2*questions/5 {
		t.Errorf("with the first down, they have %v", counts)
	}
	for i := range before {
		if before[i] != 0 && after[i] != before[i] {
			t.Fatalf("question %d left a healthy server", i)
		}
	}
}

func TestFailsOverFromASickServer(t *testing.T) {
	for name, sicken := range map[string]func(*fake){
		"killed":     (*fake).kill,
		"paused":     (*fake).pause,
		"no quorum":  func(f *fake) { f.reply.Store(refusal(api.NoQuorum, 9)) },
		"overloaded": func(f *fake) { f.reply.Store(refusal(api.Overloaded, 9)) },
	} {
		t.Run(name, func(t *testing.T) {
			c, fakes := cluster(t, 2)
			sicken(fakes[0])
			if got := mustAnswer(t, c).Version; got != 1 {
				t.Errorf("answered by server %d", got)
			}
		})
	}
}

func TestPausedServerIsAvoidedUntilItResumes(t *testing.T) {
	c, fakes := cluster(t, 2)
	c.streamed.servers[1].grace = time.Minute
	fakes[0].pause()
	mustAnswer(t, c)
	if hedge := fakes[1].last.Load(); hedge.DeadlineMs != aQuestion.DeadlineMs || hedge.SpentMs == 0 || hedge.AgeMs == 0 {
		t.Errorf("the hedge was %+v, and not the same deadline with some of it spent", hedge)
	}
	for range 20 {
		mustAnswer(t, c)
	}
	if got := fakes[0].queries.Load(); got > 1 {
		t.Errorf("the paused server was sent %d queries", got)
	}
	fakes[0].resume()
	for limit := time.Now().Add(10 * time.Second); mustAnswer(t, c).Version != 0; {
		if time.Now().After(limit) {
			t.Fatal("the resumed server was never used again")
		}
	}
}

func TestQueriesShareOneStreamAndOutliveIt(t *testing.T) {
	c, fakes := cluster(t, 1)
	c.streamed.servers[0].grace = time.Minute
	ask := func() {
		var queries errgroup.Group
		for range 100 {
			queries.Go(func() error {
				_, err := c.Query(t.Context(), aQuestion)
				return err
			})
		}
		if err := queries.Wait(); err != nil {
			t.Fatal(err)
		}
	}
	ask()
	fakes[0].CloseClientConnections()
	ask()
	if got := fakes[0].streams.Load(); got != 2 {
		t.Errorf("%d streams were opened, want 2", got)
	}
}

func TestNoStreamFailsOverToo(t *testing.T) {
	c, fakes := cluster(t, 3)
	fakes[0].kill()
	fakes[1].pause()
	got := mustAnswer(t, connect(t, Config{Servers: c.Servers(), NoStream: true}))
	if got.Version != 2 || fakes[2].streams.Load() != 0 {
		t.Errorf("answered by server %d, with %d streams", got.Version, fakes[2].streams.Load())
	}
}

func TestOversizedRequestIsNotSent(t *testing.T) {
	c, fakes := cluster(t, 1)
	_, err := c.Query(t.Context(), api.Request{Query: strings.Repeat("x", api.MaxRequestBytes), DeadlineMs: 1000})
	if mistake, ok := errors.AsType[*api.Error](err); !ok || mistake.Code != "body_too_large" || fakes[0].streams.Load() != 0 {
		t.Errorf("got %v", err)
	}
}

func TestWaitsForAMajorityToReturn(t *testing.T) {
	c, fakes := cluster(t, 3)
	for _, f := range fakes {
		f.reply.Store(refusal(api.NoQuorum, 9))
	}
	time.AfterFunc(200*time.Millisecond, func() { fakes[0].reply.Store(&anAnswer) })
	mustAnswer(t, c)
}

func TestKeepsTheTightestRefusal(t *testing.T) {
	c, fakes := cluster(t, 3)
	for i, width := range []float64{9, 4, 7} {
		fakes[i].reply.Store(refusal(api.Overloaded, width))
		c.streamed.servers[i].grace = time.Minute
	}
	if got := mustRefuse(t, c, 10_000).Reply; got.High != 4 {
		t.Errorf("got %+v", got)
	}
}

func TestOverloadIsNotPassedToAServerThatHasJustRefused(t *testing.T) {
	c, fakes := cluster(t, 3)
	for i, s := range c.streamed.servers {
		fakes[i].reply.Store(refusal(api.Overloaded, 9))
		s.grace = time.Minute
		s.fullUntil.Store(int64(clock.Now().Add(time.Hour)))
	}
	reason := mustRefuse(t, c, 10_000).Reply.Reason
	if asked := fakes[0].queries.Load() + fakes[1].queries.Load() + fakes[2].queries.Load(); asked != 1 || reason != api.Overloaded {
		t.Errorf("the query was sent %d times, and refused as %s", asked, reason)
	}
}

func TestRefusalAboutSensorsIsFinal(t *testing.T) {
	c, fakes := cluster(t, 2)
	c.streamed.servers[0].grace = time.Minute
	fakes[0].reply.Store(refusal(api.Unreachable, 9))
	if got := mustRefuse(t, c, 10_000).Reply; got.Reason != api.Unreachable || fakes[1].queries.Load() != 0 {
		t.Errorf("got %+v after %d retries", got, fakes[1].queries.Load())
	}
}

// A server that has just started is handed every query in flight at once, and can only refuse them.
func TestUnreadyServerIsWaitedForNoLongerThanADeadOne(t *testing.T) {
	r := race{allowed: 3 * time.Second}
	if r.margin(unready) != r.margin(down) || r.margin(silent) >= r.margin(down) {
		t.Errorf("the margins are %v if unready, %v if silent and %v if down", r.margin(unready), r.margin(silent), r.margin(down))
	}
}

func TestNoServerIsUnbounded(t *testing.T) {
	c, fakes := cluster(t, 2)
	fakes[0].kill()
	fakes[1].pause()
	got := mustRefuse(t, c, 300)
	if got.Reply.Reason != api.NoServer || !math.IsInf(got.Reply.Low, -1) || !math.IsInf(got.Reply.High, 1) || got.Cause == nil {
		t.Errorf("got %+v, %v", got.Reply, got.Cause)
	}
}

func TestTokenAndAuthority(t *testing.T) {
	f := new(fake)
	f.reply.Store(&anAnswer)
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.Header.Get("Authorization") != "Bearer secret" {
			w.WriteHeader(http.StatusUnauthorized)
			_ = json.NewEncoder(w).Encode(api.Error{Code: "unauthorized", Message: "unknown token"})
			return
		}
		f.ServeHTTP(w, r)
	}))
	server.StartTLS()
	t.Cleanup(server.Close)
	authority := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	address := []string{server.Listener.Addr().String()}
	mustAnswer(t, connect(t, Config{Servers: address, Token: "secret", CAFile: authority}))

	_, err := connect(t, Config{Servers: address, Token: "guess", CAFile: authority}).Query(t.Context(), aQuestion)
	if mistake, ok := errors.AsType[*api.Error](err); !ok || mistake.Code != "unauthorized" {
		t.Errorf("a wrong token gave %v", err)
	}
	untrusted := mustRefuse(t, connect(t, Config{Servers: []string{server.URL}, Token: "secret"}), 1500)
	if !strings.Contains(untrusted.Error(), "certificate") {
		t.Errorf("an unknown authority gave %v", untrusted)
	}
}

func TestBareAddressIsPlainOnlyOnLoopback(t *testing.T) {
	for address, want := range map[string]string{
		"127.0.0.1:7400":      "http://127.0.0.1:7400",
		"[::1]:7400":          "http://[::1]:7400",
		"grid.example:7400":   "https://grid.example:7400",
		"http://192.0.2.1:1/": "http://192.0.2.1:1",
		"ftp://grid.example":  "",
		"":                    "",
	} {
		if got, err := baseURL(address, false); got != want || (err != nil) != (want == "") {
			t.Errorf("%q gave %q, %v", address, got, err)
		}
	}
}

func TestMissingAuthorityIsNamedAsTheCause(t *testing.T) {
	t.Parallel()
	server := httptest.NewTLSServer(new(fake))
	t.Cleanup(server.Close)
	for _, address := range []string{server.Listener.Addr().String(), server.URL} {
		for _, noStream := range []bool{false, true} {
			c := connect(t, Config{Servers: []string{address}, NoStream: noStream})
			asked := mustRefuse(t, c, 1500)
			_, called := c.Call(t.Context(), http.MethodPost, "/v1/tokens", nil)
			for _, err := range []error{asked, called} {
				if err == nil || !strings.Contains(err.Error(), "BRACKET_CA") || strings.Contains(err.Error(), "proxy") {
					t.Errorf("%s, with NoStream %t, gave %v", address, noStream, err)
				}
			}
		}
	}
}

func TestCallLeavesSickServers(t *testing.T) {
	c, fakes := cluster(t, 3)
	fakes[0].kill()
	fakes[1].pause()
	for _, method := range []string{http.MethodGet, http.MethodPost, http.MethodPost, http.MethodPost} {
		if body, err := c.Call(t.Context(), method, "/v1/query", nil); err != nil || !strings.Contains(string(body), `"version":2`) {
			t.Errorf("%s got %s, %v", method, body, err)
		}
	}
}

func TestCallNeverRepeatsAChange(t *testing.T) {
	var changes atomic.Int32
	var addresses []string
	for range 2 {
		var stalled atomic.Bool
		server := unstarted(t, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if r.Method == http.MethodPost {
				changes.Add(1)
				stalled.Store(true)
			}
			if stalled.Load() {
				<-t.Context().Done()
			}
		}))
		server.Start()
		addresses = append(addresses, server.Listener.Addr().String())
	}
	if _, err := connect(t, Config{Servers: addresses}).Call(t.Context(), http.MethodPost, "/v1/tokens", nil); !errors.Is(err, errUnknownOutcome) || changes.Load() != 1 {
		t.Errorf("got %v after sending it %d times", err, changes.Load())
	}
}

// BenchmarkQuery includes the fake servers' work.
func BenchmarkQuery(b *testing.B) {
	c, _ := cluster(b, 3)
	b.SetParallelism(32)
	b.ReportAllocs()
	b.RunParallel(func(pb *testing.PB) {
		for pb.Next() {
			if _, err := c.Query(b.Context(), aQuestion); err != nil {
				b.Error(err)
			}
		}
	})
}

func TestServerThatStallsAtTheLastMomentIsCoveredByAnother(t *testing.T) {
	p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
	home := p.homeOf(aQuestion.Query)
	p.servers[home].carrier, p.servers[1-home].carrier = cannedCarrier(""), cannedCarrier(`{"status":"refusal","reason":"overloaded","low":0,"high":9}`)
	synctest.Test(t, func(t *testing.T) {
		reply, err := newRace(p, aQuestion, time.Now().Add(time.Second)).run(t.Context())
		if err != nil || reply == nil || reply.High != 9 {
			t.Errorf("got %+v, %v", reply, err)
		}
	})
}

func TestQueriesWithNoInterimRefusalAreSpreadOverOtherServersInTimeForBusyOnes(t *testing.T) {
	const busy = 25 * time.Millisecond
	p := newPool([]string{"a", "b", "c", "d"}, func(*server) carrier {
		return &countingCarrier{carrier: distantCarrier{cannedCarrier(`{"status":"refusal","reason":"overloaded","low":0,"high":9}`), busy}}
	})
	p.interims, p.servers[p.homeOf(aQuestion.Query)].carrier = true, &countingCarrier{carrier: cannedCarrier("")}
	synctest.Test(t, func(t *testing.T) {
		for range 200 {
			if reply, err := newRace(p, aQuestion, time.Now().Add(200*time.Millisecond)).run(t.Context()); err != nil || reply == nil {
				t.Fatalf("got %+v, %v", reply, err)
			}
		}
	})
	for _, s := range p.servers {
		if s.carrier.(*countingCarrier).asked == 0 {
			t.Errorf("server %s was never asked", s.url)
		}
	}
}

func TestLastMomentRefusalNeitherBeatsAnAnswerNorCountsAsOverload(t *testing.T) {
	for name, c := range map[string]struct {
		early time.Duration
		asked bool
	}{"at the server's own limit": {early: 30 * time.Millisecond}, "overdue": {early: 12 * time.Millisecond, asked: true}} {
		t.Run(name, func(t *testing.T) {
			p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
			home := p.homeOf(aQuestion.Query)
			other := &countingCarrier{carrier: cannedCarrier(`{"status":"refusal","reason":"overloaded","low":0,"high":9}`)}
			p.servers[home].carrier, p.servers[1-home].carrier = lateCarrier{`{"status":"answer","low":1,"high":2}`, c.early}, other
			synctest.Test(t, func(t *testing.T) {
				reply, err := newRace(p, aQuestion, time.Now().Add(time.Second)).run(t.Context())
				if err != nil || reply == nil || reply.Status != api.Answer || (other.asked > 0) != c.asked {
					t.Errorf("got %+v, %v, and another server was asked %d times", reply, err, other.asked)
				}
				if p.servers[1-home].fullUntil.Load() != 0 {
					t.Error("a server that was given no time counts as full")
				}
			})
		})
	}
}

func TestInterimRefusalStandsInOnlyForAReplyThatDoesNotCome(t *testing.T) {
	for delay, want := range map[time.Duration]api.Status{20 * time.Millisecond: api.Answer, 2 * time.Second: api.Refusal} {
		c, fakes := cluster(t, 2)
		for _, f := range fakes {
			f.interim.Store(refusal(api.Overloaded, 9))
			f.delay.Store(int64(delay))
		}
		request := aQuestion
		request.DeadlineMs = 1000
		reply, err := c.Ask(t.Context(), request)
		if err != nil || reply.Status != want || reply.High > 9 || c.streamed.servers[0].health() == down {
			t.Errorf("after %v got %+v, %v", delay, reply, err)
		}
	}
}

// interimCarrier sends its reply as an interim refusal. Then it fails, or else says nothing more.
type interimCarrier struct {
	cannedCarrier
	failure error
}

func (c interimCarrier) ask(_ context.Context, _ []byte, _ time.Time, done func([]byte, error)) {
	if done([]byte(c.cannedCarrier), errInterim); c.failure != nil {
		done(nil, c.failure)
	}
}

func TestInterimRefusalIsNotReplacedByAnotherServersLooserOne(t *testing.T) {
	p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
	home := p.homeOf(aQuestion.Query)
	p.servers[home].carrier = interimCarrier{`{"status":"refusal","reason":"overloaded","low":0,"high":9}`, errors.New("lost")}
	p.servers[1-home].carrier = interimCarrier{`{"status":"refusal","reason":"overloaded","low":0,"high":100}`, nil}
	synctest.Test(t, func(t *testing.T) {
		if reply, err := newRace(p, aQuestion, time.Now().Add(time.Second)).run(t.Context()); err != nil || reply.High != 9 {
			t.Errorf("got %+v, %v", reply, err)
		}
	})
}

func TestRefusalInHandDoesNotCutAReadyServerShort(t *testing.T) {
	p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
	home := p.homeOf(aQuestion.Query)
	p.servers[home].carrier = cannedCarrier(`{"status":"refusal","reason":"no_quorum","low":0,"high":9}`)
	p.servers[1-home].carrier = lateCarrier{`{"status":"answer","low":1,"high":2}`, 30 * time.Millisecond}
	synctest.Test(t, func(t *testing.T) {
		if reply, err := newRace(p, aQuestion, time.Now().Add(time.Second)).run(t.Context()); err != nil || reply.Status != api.Answer {
			t.Errorf("got %+v, %v", reply, err)
		}
	})
}

func TestLateOverloadIsTriedElsewhereOnlyIfTheQueryWasNeverBegun(t *testing.T) {
	for version, want := range map[string]api.Status{"0": api.Answer, "7": api.Refusal} {
		p := newPool([]string{"a", "b"}, func(*server) carrier { return nil })
		home, overloaded := p.homeOf(aQuestion.Query), `{"status":"refusal","reason":"overloaded","low":0,"high":9,"version":`+version+"}"
		p.servers[home].carrier = lateCarrier{cannedCarrier(overloaded), 400 * time.Millisecond}
		p.servers[1-home].carrier = cannedCarrier(`{"status":"answer","low":1,"high":2}`)
		p.servers[1-home].fullUntil.Store(int64(-clock.Never)) // Virtual time begins before the process did.
		synctest.Test(t, func(t *testing.T) {
			if reply, err := newRace(p, aQuestion, time.Now().Add(time.Second)).run(t.Context()); err != nil || reply.Status != want {
				t.Errorf("with version %s got %+v, %v", version, reply, err)
			}
		})
	}
}

// lateCarrier gives its reply shortly before the deadline.
type lateCarrier struct {
	cannedCarrier
	early time.Duration
}

func (c lateCarrier) ask(caller context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	time.AfterFunc(time.Until(deadline)-c.early, func() { c.cannedCarrier.ask(caller, request, deadline, done) })
}

type countingCarrier struct {
	carrier
	asked int
}

func (c *countingCarrier) ask(caller context.Context, request []byte, deadline time.Time, done func([]byte, error)) {
	c.asked++
	c.carrier.ask(caller, request, deadline, done)
}

// cannedCarrier gives its reply at once, or never if that is empty.
type cannedCarrier string

func (cannedCarrier) reconnect() {}
func (cannedCarrier) doubt()     {}

func (cannedCarrier) check(context.Context) error { return nil }

func (c cannedCarrier) ask(_ context.Context, _ []byte, _ time.Time, done func([]byte, error)) {
	if c != "" {
		done([]byte(c), nil)
	}
}
