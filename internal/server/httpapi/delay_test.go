package httpapi

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const ms = time.Millisecond

// patientRecorder needs no socket, so its test can run in virtual time.
type patientRecorder struct{ *httptest.ResponseRecorder }

func (patientRecorder) SetReadDeadline(time.Time) error { return nil }

func serve(connection context.Context, h *Handler, method, path, body string) string {
	w := patientRecorder{httptest.NewRecorder()}
	h.ServeHTTP(w, httptest.NewRequestWithContext(connection, method, "http://localhost"+path, strings.NewReader(body)))
	return w.Body.String()
}

// inVirtualTime lets what the handler has started run out before the bubble ends.
func inVirtualTime(t *testing.T, test func(t *testing.T)) {
	t.Helper()
	synctest.Test(t, func(t *testing.T) {
		test(t)
		time.Sleep(time.Second)
	})
}

func TestUnseenDelayComesOffTheDeadline(t *testing.T) {
	const query = `{"query":"sum(load)","accuracy":1,"deadline_ms":200}`
	for name, c := range map[string]struct {
		asked, lag, stall, refusedAfter time.Duration
		checked                         bool
	}{
		"a handshake":                     {asked: 30 * ms, refusedAfter: 145 * ms},
		"a connection made ahead of need": {asked: 101 * ms, refusedAfter: 175 * ms},
		"a connection's second request":   {asked: 30 * ms, checked: true, refusedAfter: 175 * ms},
		"a little lag":                    {lag: 6 * ms, refusedAfter: 175 * ms},
		"more lag":                        {lag: 10 * ms, refusedAfter: 160 * ms},
		"one stall a moment ago":          {stall: 20 * ms, refusedAfter: 140 * ms},
		"a starved server":                {lag: 40 * ms, refusedAfter: 135 * ms},
	} {
		for path, body := range map[string]string{"/v1/query": query, "/v1/stream": "1 0 " + query + "\n"} {
			h, _ := newHandler(t, nil)
			h.Queries.lag.sampling.Store(true)
			h.Queries.lag.mean.Store(int64(c.lag))
			inVirtualTime(t, func(t *testing.T) {
				h.Queries.lag.notePeak(clock.Now(), c.stall)
				connection := h.connections.accept(t.Context(), nil)
				if c.checked {
					serve(connection, h, http.MethodGet, "/healthz", "")
				}
				time.Sleep(c.asked)
				began := time.Now()
				reply := serve(connection, h, http.MethodPost, path, body)
				if took := time.Since(began); (took-c.refusedAfter).Abs() > ms || !strings.Contains(reply, "overloaded") {
					t.Errorf("%s, on %s: got %s after %v, want a refusal after %v", name, path, reply, took, c.refusedAfter)
				}
			})
		}
	}
}

func TestLagFollowsStarvationAndNotOneHiccup(t *testing.T) {
	var l lag
	if l.note(20 * ms); l.estimate() > 6*ms {
		t.Errorf("one hiccup made it %v", l.estimate())
	}
	for range 8 {
		l.note(20 * ms)
	}
	if l.estimate() < 15*ms {
		t.Errorf("starvation made it only %v", l.estimate())
	}
}

func TestCrowdedCoresForetellAStall(t *testing.T) {
	var total time.Duration
	l, now := lag{waited: func() time.Duration { return total }}, clock.Time(0)
	for _, c := range []struct{ passed, waited, want time.Duration }{{time.Second, 40 * ms, ms}, {100 * ms, 200 * ms, 0}, {100 * ms, 200 * ms, longestLag}} {
		now, total = now.Add(c.passed), total+c.waited
		if got := l.likelyStall(now, 2); got != c.want {
			t.Errorf("%+v: got %v", c, got)
		}
	}
}

func TestFirstLinesOfAStreamAreDatedByTheNewestThatCameWithThem(t *testing.T) {
	h, _ := newHandler(t, nil)
	inVirtualTime(t, func(t *testing.T) {
		// The health check was sent 60 ms after the query.
		const lines = `1 1000 {"query":"sum(load)","accuracy":1,"deadline_ms":200}` + "\n2 61000 \n"
		began := time.Now()
		reply := serve(h.connections.accept(t.Context(), nil), h, http.MethodPost, "/v1/stream", lines)
		if took := time.Since(began); (took-115*ms).Abs() > ms || !strings.Contains(reply, "overloaded") {
			t.Errorf("got %s after %v", reply, took)
		}
	})
}

func TestDelayIsSeenAfterAnIdleSpellUnlessTheClientHasSlept(t *testing.T) {
	const idle = 5 * time.Second
	for late, want := range map[time.Duration]time.Duration{2 * ms: 0, 85 * ms: 80 * ms, time.Minute: 0} {
		var line transit
		line.delay(1, 1)
		if got := line.delay(1+idle.Microseconds(), clock.Time(1).Add(idle+late)); (got - want).Abs() > ms {
			t.Errorf("a line that seems %v late is taken to be %v late", late, got)
		}
	}
}
