package httpapi

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

// BenchmarkQuery is what a query costs outside the engine and the sockets.
func BenchmarkQuery(b *testing.B) {
	const query, lines = `{"query":"sum(load)","accuracy":1,"deadline_ms":5000}`, 2000
	var stream strings.Builder
	for tag := range lines {
		fmt.Fprintf(&stream, "%d 0 %s\n", tag+1, query)
	}
	for _, c := range []struct {
		name, path, body string
		queries, room    int
	}{
		{"post", "query", query, 1, 1 << 20}, {"post-shed", "query", query, 1, 0},
		{"line", "stream", stream.String(), lines, 1 << 20}, {"line-shed", "stream", stream.String(), lines, 0},
	} {
		b.Run(c.name, func(b *testing.B) {
			h, engine := newHandler(b, nil)
			h.limitBy(share.NewLimiter(1000, c.room))
			testtool.MustGet(engine.catalog.Resolve("sum(load)", false))
			engine.asked = func(ticket uint64) { h.Queries.Reply(ticket, &api.Reply{Status: api.Answer}) }
			for b.Loop() {
				h.ServeHTTP(patientRecorder{httptest.NewRecorder()}, httptest.NewRequest(http.MethodPost, "http://localhost/v1/"+c.path, strings.NewReader(c.body)))
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*c.queries), "ns/op")
		})
	}
}
