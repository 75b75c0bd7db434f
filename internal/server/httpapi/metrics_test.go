package httpapi

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
)

type slowReader struct{ io.Reader }

func (r slowReader) Read(p []byte) (int, error) {
	time.Sleep(time.Second)
	return r.Reader.Read(p)
}

// starvedHost has no core for its timer.
type starvedHost struct{ deskHost }

func (starvedHost) WakeAt(clock.Time) {}

func TestOnlyTheServerCanMakeAReplyCountAsLate(t *testing.T) {
	const spent = `{"query":"sum(load)","accuracy":1,"deadline_ms":200,"spent_ms":200}`
	for name, c := range map[string]struct {
		path            string
		body            io.Reader
		working, unread time.Duration
		late            float64
	}{
		"all spent":     {path: "query", body: strings.NewReader(spent)},
		"most spent":    {path: "query", body: strings.NewReader(strings.Replace(spent, `200}`, `170}`, 1)), working: 15 * time.Millisecond},
		"slow sender":   {path: "query", body: slowReader{strings.NewReader(goodQuery)}},
		"slow reader":   {path: "query", body: strings.NewReader(goodQuery), unread: time.Second},
		"unread stream": {path: "stream", body: strings.NewReader(strings.Repeat("1 0 "+goodQuery+"\n", 600)), unread: time.Second},
		"slow server":   {path: "query", body: strings.NewReader(goodQuery), working: time.Second, late: 1},
		"slow stream":   {path: "stream", body: strings.NewReader("1 0 " + goodQuery), working: time.Second, late: 1},
	} {
		h, engine := newHandler(t, nil)
		h.Queries.desk = desk.New(starvedHost{deskHost{engine, h.Queries}}, h.Resolver.Limiter)
		engine.asked = func(ticket uint64) {
			time.Sleep(c.working)
			h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
		}
		inVirtualTime(t, func(t *testing.T) {
			w := stuckWriter{httptest.NewRecorder(), make(chan struct{})}
			time.AfterFunc(c.unread, func() { close(w.freed) })
			h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/v1/"+c.path, c.body))
			if late := testutil.ToFloat64(h.metrics.late); late != c.late || !strings.Contains(w.Body.String(), `"status"`) {
				t.Errorf("%s: %v replies counted as late, of %.100s", name, late, w.Body)
			}
		})
	}
}

func TestWatchNamesItsQuestionAndForbidsBuffering(t *testing.T) {
	h, _ := newHandler(t, nil)
	conn := listen(t, h)()
	_, _ = io.WriteString(conn, "GET /v1/watch?query=sum(load)&accuracy=1&deadline_ms=20 HTTP/1.1\r\nHost: localhost\r\n\r\n")
	var said strings.Builder
	for !strings.Contains(said.String(), `"status"`) {
		if _, err := io.CopyN(&said, conn, 1); err != nil {
			t.Fatal(err)
		}
	}
	if !strings.Contains(said.String(), "X-Accel-Buffering: no") || !strings.Contains(said.String(), `{"query":"sum(load)",`) {
		t.Errorf("the watch began with %s", &said)
	}
}

func (stuckWriter) SetReadDeadline(time.Time) error { return nil }

func TestAWatchForChangesSkipsWhatTheLastReplyCovers(t *testing.T) {
	h, engine := newHandler(t, nil)
	verdicts := []api.Verdict{api.No, api.No, api.Yes, api.Yes, api.Unknown}
	engine.asked = func(ticket uint64) {
		h.Queries.Reply(ticket, &api.Reply{Verdict: verdicts[min(int(ticket), len(verdicts))-1]})
	}
	conn := listen(t, h)()
	_, _ = io.WriteString(conn, "GET /v1/watch?query=sum(load)>1&every_ms=100&changes_only=true HTTP/1.1\r\nHost: localhost\r\n\r\n")
	var said strings.Builder
	for !strings.Contains(said.String(), `"unknown"`) {
		if _, err := io.CopyN(&said, conn, 1); err != nil {
			t.Fatal(err)
		}
	}
	if strings.Count(said.String(), "event: reply") != 3 {
		t.Errorf("want no, yes and unknown, got %s", &said)
	}
}
