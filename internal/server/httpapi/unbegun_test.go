package httpapi

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/desk"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
)

// By its own clock the server has never been away, so it takes its inventory for confirmed.
func TestAShedQueryHasBoundsOnlyAfterABarrier(t *testing.T) {
	const query = `{"query":"sum(load)","accuracy":1,"deadline_ms":200}`
	for _, c := range []struct {
		peers            time.Duration
		changed, bounded bool
	}{{peers: 4 * ms, bounded: true}, {peers: 4 * ms, changed: true}, {peers: time.Hour}} {
		for path, body := range map[string]string{"query": query, "stream": "1 0 " + query + "\n"} {
			for _, byEngine := range []bool{false, true} {
				h, engine := newHandler(t, nil)
				testtool.MustGet(engine.catalog.Resolve("sum(load)", false))
				if !byEngine {
					h.limitBy(share.NewLimiter(1, 0))
				}
				engine.asked = func(ticket uint64) {
					h.Queries.Reply(ticket, &api.Reply{Status: api.Refusal, Reason: api.Overloaded, High: 100})
				}
				inVirtualTime(t, func(t *testing.T) {
					w, began := patientRecorder{httptest.NewRecorder()}, clock.Now()
					engine.passBarrierAfter(h, c.peers, c.changed)
					h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/v1/"+path, strings.NewReader(body)))
					got, took := w.Body.String(), clock.Now().Sub(began)
					if !strings.Contains(got, `"overloaded"`) || strings.Contains(got, "e+308") == c.bounded || took > desk.BarrierWait+ms {
						t.Errorf("%+v by %s, shed by the engine %v: after %v, %s", c, path, byEngine, took, got)
					}
				})
			}
		}
	}
}

// A full backlog would have every name on the stream shed.
func TestWaitingForABarrierDoesNotFillAStreamsBacklog(t *testing.T) {
	const lines, gap = 1000, 100 * time.Microsecond
	h, engine := newHandler(t, nil)
	testtool.MustGet(engine.catalog.Resolve("sum(load)", false))
	h.limitBy(share.NewLimiter(1, 0))
	inVirtualTime(t, func(t *testing.T) {
		w, began := patientRecorder{httptest.NewRecorder()}, clock.Now()
		engine.passBarrierAfter(h, time.Hour, false)
		body, sender := io.Pipe()
		go func() {
			for tag := range lines {
				time.Sleep(gap)
				_, _ = fmt.Fprintf(sender, "%d 0 %s\n", tag+1, `{"query":"sum(load)","accuracy":1,"deadline_ms":200}`)
			}
			if took := clock.Now().Sub(began); took > lines*gap {
				t.Errorf("the sender was held up until %v", took)
			}
			_ = sender.Close()
		}()
		h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/v1/stream", body))
		if refused := strings.Count(w.Body.String(), `"overloaded"`); refused != lines {
			t.Errorf("%d were refused", refused)
		}
	})
}
