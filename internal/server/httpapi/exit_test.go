package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/testtool"
)

const bearer = "Authorization: Bearer first"

// firstWord is the response, or else a watch's first event that is no heartbeat.
func firstWord(t *testing.T, conn io.ReadCloser) string {
	t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(conn), nil)
	testtool.Must(t, err)
	defer response.Body.Close()
	defer conn.Close() // Closing a watch's body would otherwise wait for its end.
	for lines := bufio.NewScanner(response.Body); lines.Scan(); {
		if line := lines.Text(); strings.Contains(line, `{"`) {
			return line
		}
	}
	return ""
}

func TestEveryWayInChecksTheTokenAsItsReplyLeaves(t *testing.T) {
	// Each fault comes while the engine has the query. learns runs when the server fetches the revocations.
	for fault, c := range map[string]struct {
		revokes, stops bool
		learns         func(revoked *atomic.Bool) bool
		want           string
	}{
		"nothing":                   {want: `"low":17`},
		"revoked":                   {revokes: true, want: `"unauthorized"`},
		"revoked during a stop":     {stops: true, learns: func(revoked *atomic.Bool) bool { revoked.Store(true); return true }, want: `"unauthorized"`},
		"a stop, and no revocation": {stops: true, learns: func(*atomic.Bool) bool { return true }, want: `"low":17`},
		"a stop, and no majority":   {stops: true, learns: func(*atomic.Bool) bool { return false }, want: `"no_quorum"`},
	} {
		for way, ask := range waysIn {
			t.Run(fault+", by "+way, func(t *testing.T) {
				t.Parallel()
				h, asks := heedfulHandler(t)
				var revoked, stopped atomic.Bool
				h.IsSiteAdmin = func(string) bool { return !revoked.Load() }
				h.trust = newTrust(clock.Now, func(context.Context) bool {
					return !stopped.Load() || c.learns(&revoked)
				})
				conn := listen(t, h)()
				ask(conn, bearer)
				asked := <-asks
				testtool.Eventually(t, "tokens are trusted", func() bool { return !h.hasMissedRevocations() })
				if revoked.Store(c.revokes); c.stops {
					stopped.Store(true)
					h.ClockStopped(time.Minute)
				}
				h.Queries.Reply(asked.ticket, &api.Reply{Status: api.Answer, Low: 17, High: 17, Version: 1})
				sent := time.Now()
				got := firstWord(t, conn)
				starved := time.Since(sent) >= trustWait && strings.Contains(got, `"no_quorum"`)
				if !strings.Contains(got, c.want) && !starved || c.want != `"low":17` && strings.Contains(got, `"low":17`) {
					t.Errorf("it got %s", got)
				}
			})
		}
	}
}

func TestRevokedTokenGetsNoInterimRefusal(t *testing.T) {
	h, engine := newHandler(t, nil)
	var revoked atomic.Bool
	h.IsSiteAdmin = func(string) bool { return !revoked.Load() }
	engine.asked = func(ticket uint64) {
		revoked.Store(true)
		h.Queries.Fallback(ticket, &api.Reply{Status: api.Refusal, Reason: api.TooSlow, Low: 17, High: 18, Version: 1})
	}
	conn, line := listen(t, h)(), `1 0 {"query":"sum(load)","accuracy":1,"deadline_ms":1000}`+"\n"
	fmt.Fprintf(conn, "POST /v1/stream HTTP/1.1\r\nHost: localhost\r\n%s\r\n%s: 1\r\nContent-Length: %d\r\n\r\n%s", bearer, api.InterimHeader, len(line), line)
	if got := responseOn(t, conn); revoked.Load() && !strings.HasPrefix(got, "1 401 ") {
		t.Errorf("it got %s", got)
	}
}

func TestEveryRouteChecksTheTokenAsItsResponseLeaves(t *testing.T) {
	var described struct {
		Paths map[string]map[string]json.RawMessage
	}
	testtool.Must(t, json.Unmarshal(api.OpenAPI, &described))
	open, tried := map[string]bool{"/healthz": true, "/readyz": true, "/openapi.json": true, "/v1/sign-in": true}, 0
	for path, methods := range described.Paths {
		h, _ := newHandler(t, nil)
		if methods["get"] == nil || open[path] || path == "/v1/watch" || h.Admin.Peers.Handles("GET "+path) {
			continue
		}
		var checks atomic.Int32
		h.IsSiteAdmin = func(string) bool { return checks.Add(1) <= 2 }
		if path == "/v1/status" || path == "/metrics" || path == "/v1/backup" { // These need no majority, and so are checked once less.
			checks.Add(1)
		}
		h.Engine = quietEngine{h.Engine}
		if tried++; exchange(t, h, "GET "+strings.NewReplacer("{", "", "}", "").Replace(path), "", nil, "Authorization", "Bearer first") != http.StatusUnauthorized {
			t.Errorf("%s was served to a token that had been revoked meanwhile", path)
		}
	}
	if tried < 10 {
		t.Errorf("only %d routes were tried", tried)
	}
}

func TestLeadersReplyThatChangesNothingIsCheckedAsItLeaves(t *testing.T) {
	for line, want := range map[string]int{
		"GET /v1/level":                   http.StatusUnauthorized,
		"PUT /v1/inventory?dry_run=true":  http.StatusUnauthorized,
		"PUT /v1/backup?dry_run=1":        http.StatusUnauthorized,
		"PUT /v1/backup?dry_run=false":    http.StatusOK, // It may have ended its own token, and has the only copy of new secrets.
		"DELETE /v1/tokens/{name}":        http.StatusOK,
		"POST /v1/inventory/set?dry_run=": http.StatusOK,
	} {
		h, _ := newHandler(t, nil)
		var revoked atomic.Bool
		h.IsSiteAdmin = func(string) bool { return !revoked.Load() }
		operation, _, _ := strings.Cut(line, "?")
		h.Admin.Peers.Handle(operation, func(context.Context, *rpc.Call) (any, error) { revoked.Store(true); return "the site", nil })
		if got := exchange(t, h, strings.NewReplacer("{", "", "}", "").Replace(line), "", nil, "Authorization", "Bearer first"); got != want || !revoked.Load() {
			t.Errorf("%s got %d", line, got)
		}
	}
}

// quietEngine has nothing to say of its steps or its field.
type quietEngine struct{ Engine }

func (quietEngine) Load() int                                 { return 0 }
func (quietEngine) Strain() time.Duration                     { return 0 }
func (quietEngine) LongestStep() (elapsed, cpu time.Duration) { return 0, 0 }
func (quietEngine) Field(context.Context) (*Field, error)     { return nil, nil }

func TestDownloadIsCutShortOnceItsTokenIsRevoked(t *testing.T) {
	h, _ := newHandler(t, nil)
	var revoked atomic.Bool
	h.IsSiteAdmin = func(string) bool { return !revoked.Load() }
	h.route("GET /v1/long", registry.Reader, func(w http.ResponseWriter, _ *http.Request, _ *registry.Token) error {
		fmt.Fprint(w, strings.Repeat("early ", 10_000))
		revoked.Store(true)
		fmt.Fprint(w, "late")
		return nil
	})
	web := httptest.NewServer(h)
	defer web.Close()
	request := testtool.MustGet(http.NewRequestWithContext(t.Context(), http.MethodGet, web.URL+"/v1/long", nil))
	request.Header.Set("Authorization", "Bearer first")
	response, err := web.Client().Do(request)
	testtool.Must(t, err)
	defer response.Body.Close()
	if body, err := io.ReadAll(response.Body); err == nil || strings.Contains(string(body), "late") {
		t.Errorf("it got %d bytes, and %v", len(body), err)
	}
}

func TestOnlyAFetchTakesTrustAcrossAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var heard atomic.Int64
		var works atomic.Bool
		var fetches atomic.Int32
		trust := newTrust(func() clock.Time { return clock.Time(heard.Load()) }, func(context.Context) bool { fetches.Add(1); return works.Load() })
		hearAfter := func(gap time.Duration) bool {
			time.Sleep(gap)
			heard.Store(int64(clock.Now()))
			trust.follow(clock.Now())
			synctest.Wait()
			return trust.within(longestGap)
		}
		if !hearAfter(time.Hour) || !hearAfter(longestGap) || fetches.Load() > 0 {
			t.Error("a start or a short stall needed a fetch")
		}
		if hearAfter(7*time.Second) || hearAfter(ms) {
			t.Error("hearing a majority again was enough")
		}
		synctest.Wait()
		if works.Store(true); !hearAfter(ms) {
			t.Error("a fetch was not enough")
		}
	})
}
