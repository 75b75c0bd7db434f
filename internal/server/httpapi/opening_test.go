package httpapi

import (
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

// patientRecorder needs no socket, so its test can run in virtual time.
type patientRecorder struct{ *httptest.ResponseRecorder }

func (patientRecorder) SetReadDeadline(time.Time) error { return nil }

func TestHandshakeComesOffTheDeadlinesOfTheFirstQueries(t *testing.T) {
	h, _ := newHandler(t, nil)
	const ms, query = time.Millisecond, `{"query":"sum(load)","accuracy":1,"deadline_ms":200}`
	for name, c := range map[string]struct{ firstRequest, asked, refusedAfter time.Duration }{
		"the first query":                  {10 * ms, 10 * ms, 150 * ms},
		"one that waited with it":          {10 * ms, 15 * ms, 145 * ms},
		"a later one":                      {20 * ms, 41 * ms, 175 * ms},
		"a slow handshake":                 {90 * ms, 90 * ms, 125 * ms},
		"a connection made ahead of need":  {101 * ms, 101 * ms, 175 * ms},
		"one checked and then left a time": {2 * ms, 30 * ms, 175 * ms},
	} {
		for path, body := range map[string]string{"/v1/query": query, "/v1/stream": "1 0 " + query + "\n"} {
			synctest.Test(t, func(t *testing.T) {
				connection := h.connections.accept(t.Context(), nil)
				call := func(method, path, body string) string {
					w := patientRecorder{httptest.NewRecorder()}
					h.ServeHTTP(w, httptest.NewRequestWithContext(connection, method, "http://localhost"+path, strings.NewReader(body)))
					return w.Body.String()
				}
				time.Sleep(c.firstRequest)
				call(http.MethodGet, "/healthz", "")
				time.Sleep(c.asked - c.firstRequest)
				began := time.Now()
				reply := call(http.MethodPost, path, body)
				if took := time.Since(began).Round(ms); took != c.refusedAfter || !strings.Contains(reply, "overloaded") {
					t.Errorf("%s, on %s: got %s after %v, want a refusal after %v", name, path, reply, took, c.refusedAfter)
				}
			})
		}
	}
}
