package httpapi

import (
	"context"
	"math"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestUnconfirmedInventoryBlamesNoQueryAndBoundsNoValue(t *testing.T) {
	h, engine := newHandlerOf(t, nil, "id,quantity,min,max,feeder\na,load,0,10,1\n")
	for _, ready := range []bool{true, false} {
		reason := api.Overloaded
		if engine.changing.Store(true); !ready {
			reason = api.NoQuorum
			engine.leader.Store(0)
		}
		for text, want := range map[string]int{`sum(flow)`: 503, `sum(load{line=\"1\"})`: 503, `sum(load{feeder=\"2\"})`: 503, `sum(load`: 400} {
			if got := exchange(t, h, "POST /v1/query", `{"query":"`+text+`","accuracy":1,"deadline_ms":20}`, nil); got != want {
				t.Errorf("%s: status %d", text, got)
			}
		}
		var reply api.Reply
		exchange(t, h, "POST /v1/query", `{"query":"sum(load) by (feeder) > 50","deadline_ms":20}`, &reply)
		if reply.Reason != reason || reply.Verdict != api.Unknown || reply.Low != -math.MaxFloat64 || reply.High != math.MaxFloat64 || reply.Groups != nil {
			t.Errorf("got %+v", reply)
		}
	}
	if got := exchange(t, h, "GET /v1/catalog", "", nil); got != http.StatusServiceUnavailable {
		t.Errorf("the catalog has status %d", got)
	}
}

func TestShedLinesLoseTheirBoundsWithTheMajority(t *testing.T) {
	h, engine := newHandler(t, nil)
	s := &stream{Handler: h}
	shed := func() string {
		grounds := h.Queries.desk.Grounds(clock.Now(), 0)
		q := newQuery(local, new(connection), api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 20}, clock.Now(), clock.Now())
		known, err := s.refusalOf(&q, grounds, s.refusalCache.find(grounds, []byte(goodQuery)), []byte(goodQuery))
		if err != nil {
			t.Fatal(err)
		}
		return string(known.refusal)
	}
	before := shed()
	engine.leader.Store(0)
	if after := shed(); !strings.Contains(before, `"overloaded","low":0,"high":30`) || !strings.Contains(after, `"no_quorum","low":-1.79`) {
		t.Errorf("got %s, and then %s", before, after)
	}
}

func TestRemovedServerServesNoTokenOfItsRegistry(t *testing.T) {
	h, engine := newHandler(t, nil)
	var added struct{ Token string }
	exchange(t, h, "POST /v1/tokens", `{"name":"contractor","role":"admin"}`, &added)
	h.IsSiteAdmin = func(secret string) bool { return secret == "first" }
	for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
		for _, line := range []string{"GET /readyz", "POST /v1/query", "GET /v1/backup", "GET /v1/inventory?allow_stale=true"} {
			if got := exchange(t, h, line, goodQuery, nil, "Authorization", "Bearer "+added.Token); got != want {
				t.Errorf("%s: status %d, want %d", line, got, want)
			}
		}
		engine.removed.Store(true)
	}
	var reply api.Reply
	engine.asked = func(uint64) { t.Error("the engine was asked") }
	if exchange(t, h, "POST /v1/query", goodQuery, &reply, "Authorization", "Bearer first"); reply.Reason != api.NoQuorum || !reply.Unbounded() {
		t.Errorf("the first administrator got %+v", reply)
	}
}

// frozenEngine has had its last tick.
type frozenEngine struct {
	Engine
	last node.Status
}

func (e *frozenEngine) Status() *node.Status { return &e.last }

func TestEngineThatStandsStillIsNotReady(t *testing.T) {
	running, engine := newHandler(t, nil)
	config, frozen := running.Config, &frozenEngine{Engine: engine, last: *engine.Status()}
	config.Engine = frozen
	h := New(config)
	inVirtualTime(t, func(t *testing.T) {
		frozen.last.At = clock.Now()
		for _, want := range []int{http.StatusOK, http.StatusServiceUnavailable} {
			w := patientRecorder{httptest.NewRecorder()}
			if h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/readyz", nil)); w.Code != want {
				t.Errorf("%v after the last tick: status %d, want %d", clock.Now().Sub(frozen.last.At), w.Code, want)
			}
			time.Sleep(time.Second)
		}
	})
}

// By its own clock the server has never been away, so it takes its inventory for confirmed.
func TestAQueryIsBlamedOnlyAfterABarrier(t *testing.T) {
	const query = `{"query":"sum(flow)","accuracy":1,"deadline_ms":1000}`
	for _, c := range []struct {
		peers                 time.Duration
		shed, changed, blamed bool
	}{
		{peers: 4 * ms, blamed: true}, {peers: 4 * ms, shed: true, blamed: true}, {peers: 2 * confirmWait, blamed: true},
		{peers: 4 * ms, changed: true}, {peers: time.Hour}, {peers: time.Hour, shed: true},
	} {
		for line, body := range map[string]string{
			"POST /v1/query": query, "POST /v1/stream": "1 0 " + query + "\n", "GET /v1/watch?accuracy=1&query=sum(flow)": "",
		} {
			h, engine := newHandler(t, nil)
			if c.shed {
				h.limitBy(share.NewLimiter(1, 0))
			}
			inVirtualTime(t, func(t *testing.T) {
				w, began := patientRecorder{httptest.NewRecorder()}, clock.Now()
				engine.passBarrierAfter(h, c.peers, c.changed)
				method, path, _ := strings.Cut(line, " ")
				h.ServeHTTP(w, httptest.NewRequest(method, "http://localhost"+path, strings.NewReader(body)))
				want := map[bool]string{true: `"unknown_quantity"`, false: `"unavailable"`}[c.blamed]
				if got, took := w.Body.String(), clock.Now().Sub(began); !strings.Contains(got, want) || took >= time.Second {
					t.Errorf("%+v by %s: after %v, %s", c, line, took, got)
				}
			})
		}
	}
}

// applied is how a server tells its revision.
type applied struct {
	Revision uint64 `json:"revision"`
}

type threeVoters struct{ admin.Cluster }

func (threeVoters) Status() cluster.Status {
	return cluster.Status{Members: []cluster.MemberStatus{{Server: 1, Voter: true}, {Server: 2, Voter: true}, {Server: 3, Voter: true}}}
}

// Server 3 never answers.
func TestAQuestionIsUnknownOnlyIfAMajorityHasNothingNewer(t *testing.T) {
	for second, want := range map[string]int{"level": 404, "of an earlier release": 404, "ahead": 503, "away": 503} {
		h, _ := newHandler(t, nil)
		h.Cluster = threeVoters{h.Cluster}
		revision := h.Registry.State().Revision
		h.CallPeer = func(ctx context.Context, server int, _ *rpc.Call) (*rpc.Outcome, error) {
			if server == 3 || second == "away" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return rpc.OutcomeOf(map[string]any{"level": applied{revision}, "of an earlier release": struct{}{}, "ahead": applied{revision + 1}}[second], nil), nil
		}
		inVirtualTime(t, func(t *testing.T) {
			w := patientRecorder{httptest.NewRecorder()}
			if h.ServeHTTP(w, httptest.NewRequest(http.MethodGet, "http://localhost/v1/questions/new", nil)); w.Code != want {
				t.Errorf("with server 2 %s: %d %s", second, w.Code, w.Body)
			}
		})
	}
}

// tokenOnItsWay returns the secret of a token that the other servers have, and what gives it to this one.
func tokenOnItsWay(h *Handler) (string, func()) {
	secret, hash := registry.NewSecret()
	change := registry.Change{Base: h.Registry.State().Revision, SetTokens: true, Tokens: []registry.Token{{Name: "new", Role: registry.Admin, Hash: hash}}}
	return secret, sync.OnceFunc(func() { h.Registry.Apply(testtool.MustGet(change.Encode())) })
}

func catalogStatus(h *Handler, secret string) int {
	w, r := patientRecorder{httptest.NewRecorder()}, httptest.NewRequest(http.MethodGet, "/v1/catalog", nil)
	r.Header.Set("Authorization", "Bearer "+secret)
	h.ServeHTTP(w, r)
	return w.Code
}

// By its own clock the server has never been away. Server 3 never answers.
func TestATokenIsUnknownOnlyIfAMajorityHasNothingNewer(t *testing.T) {
	for second, want := range map[string]int{"level": 401, "ahead": 200, "ahead for good": 503, "away": 503} {
		h, _ := newHandler(t, nil)
		h.Cluster, h.IsSiteAdmin = threeVoters{h.Cluster}, func(string) bool { return false }
		secret, arrive := tokenOnItsWay(h)
		theirs := applied{h.Registry.State().Revision}
		if second != "level" {
			theirs.Revision++
		}
		h.CallPeer = func(ctx context.Context, server int, _ *rpc.Call) (*rpc.Outcome, error) {
			if server == 3 || second == "away" {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return rpc.OutcomeOf(theirs, nil), nil
		}
		inVirtualTime(t, func(t *testing.T) {
			if second == "ahead" {
				time.AfterFunc(30*ms, arrive)
			}
			if got := catalogStatus(h, secret); got != want {
				t.Errorf("with server 2 %s: status %d", second, got)
			}
		})
	}
}

func TestBadTokensShareTheirRoundTripsAndSpareTheEngine(t *testing.T) {
	const requests, gap, roundEvery = 2000, 100 * time.Microsecond, 10 * ms
	h, engine := newHandler(t, nil)
	h.Cluster, h.IsSiteAdmin = threeVoters{h.Cluster}, func(string) bool { return false }
	var calls, latestCall atomic.Int64
	h.CallPeer = func(context.Context, int, *rpc.Call) (*rpc.Outcome, error) {
		calls.Add(1)
		made := clock.Now()
		time.Sleep(3 * ms)
		latestCall.Store(int64(made))
		return rpc.OutcomeOf(applied{}, nil), nil
	}
	inVirtualTime(t, func(t *testing.T) {
		var flood sync.WaitGroup
		for range requests {
			time.Sleep(gap)
			flood.Go(func() {
				came := clock.Now()
				if got := catalogStatus(h, "wrong"); got != http.StatusUnauthorized || clock.Time(latestCall.Load()) < came {
					t.Errorf("status %d, on the word of a call %v before the request", got, came.Sub(clock.Time(latestCall.Load())))
				}
			})
		}
		if flood.Wait(); calls.Load() > 2*int64(requests*gap/roundEvery+1) || engine.barrierWanted.Load() {
			t.Errorf("%d calls were made, or the engine was troubled", calls.Load())
		}
	})
}
