package httpapi

import (
	"bufio"
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

// The verdict changes while the reader is paused. Whatever it then reads before the change must show that it is from the pause.
func TestAPausedReaderOfAWatchCanTellEveryOldEvent(t *testing.T) {
	for _, changesOnly := range []bool{false, true} {
		h, engine := newHandler(t, nil)
		var overloaded atomic.Bool
		var roundsSince atomic.Int32
		engine.asked = func(ticket uint64) {
			reply := &api.Reply{Status: api.Answer, Verdict: api.No, InstantMs: time.Now().UnixMilli()}
			if overloaded.Load() {
				reply.Verdict = api.Yes
				roundsSince.Add(1)
			}
			h.Queries.Reply(ticket, reply)
		}
		conn, began := listen(t, h)(), time.Now().UnixMilli()
		fmt.Fprintf(conn, "GET /v1/watch?query=sum(load)>3&every_ms=100&deadline_ms=60000&changes_only=%v HTTP/1.1\r\nHost: localhost\r\n\r\n", changesOnly)
		response, err := http.ReadResponse(bufio.NewReader(conn), nil)
		testtool.Must(t, err)
		time.Sleep(2 * heartbeatEvery)
		overloaded.Store(true)
		testtool.Within(t, time.Minute, "the new verdict is sent", func() bool { return roundsSince.Load() > 1 })
		resumed := time.Now().UnixMilli()
		var event struct{ Verdict api.Verdict }
		for lines := bufio.NewScanner(response.Body); event.Verdict != api.Yes && lines.Scan(); {
			if data, found := strings.CutPrefix(lines.Text(), "data: "); found {
				event.Verdict = ""
				testtool.Must(t, json.Unmarshal([]byte(data), &event))
				if event.Verdict == "" && data != "{}" {
					t.Errorf("%s could pass for a reply", data)
				}
				lines.Scan()
				at, _ := strconv.ParseInt(strings.TrimPrefix(lines.Text(), "id: "), 10, 64)
				if event.Verdict != api.Yes && (at < began || at > resumed) {
					t.Errorf("%s, %s is not dated from %d to %d", data, lines.Text(), began, resumed)
				}
			}
		}
		if event.Verdict != api.Yes {
			t.Errorf("with changes_only=%v, the new verdict never came", changesOnly)
		}
		_, _ = conn.Close(), response.Body.Close()
	}
}

// The server stalls for 7 s in a round, and then sends what it knew before.
func TestAWatchsLateReplyIsDatedWhenItWasDue(t *testing.T) {
	h, engine := newHandler(t, nil)
	testtool.MustGet(engine.catalog.Resolve("sum(load)", false))
	inVirtualTime(t, func(t *testing.T) {
		ctx, leave := context.WithCancel(t.Context())
		engine.asked = func(ticket uint64) {
			h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
			time.Sleep(7 * time.Second)
		}
		time.AfterFunc(8*time.Second, leave)
		w, due := patientRecorder{httptest.NewRecorder()}, time.Now().Add(time.Second)
		h.ServeHTTP(w, httptest.NewRequestWithContext(ctx, http.MethodGet, "http://localhost/v1/watch?query=sum(load)&accuracy=1&every_ms=60000", nil))
		_, event, _ := strings.Cut(w.Body.String(), "event: reply\n")
		if event, _, _ = strings.Cut(event, "\n\n"); !strings.HasSuffix(event, fmt.Sprint("\nid: ", due.UnixMilli())) {
			t.Errorf("it was due at %d, but is %s", due.UnixMilli(), event)
		}
	})
}
