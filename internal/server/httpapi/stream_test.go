package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/tagged"
)

// conversation is a stream whose request stays open.
type conversation struct {
	*io.PipeWriter
	lines *bufio.Scanner
}

func converse(t *testing.T, h *Handler, http2 bool, first, authorization string) conversation {
	t.Helper()
	web := httptest.NewUnstartedServer(h)
	web.EnableHTTP2 = http2
	web.StartTLS()
	t.Cleanup(web.Close)
	body, writer := io.Pipe()
	t.Cleanup(func() { _ = writer.Close() })
	request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, web.URL+"/v1/stream", io.MultiReader(strings.NewReader(first+"\n"), body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Authorization", authorization)
	response, err := web.Client().Do(request)
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = response.Body.Close() })
	return conversation{writer, bufio.NewScanner(response.Body)}
}

func (c conversation) expect(t *testing.T, prefix, mention string) {
	t.Helper()
	if !c.lines.Scan() || !strings.HasPrefix(c.lines.Text(), prefix) || !strings.Contains(c.lines.Text(), mention) {
		t.Fatalf("want %q with %q, got %q, %v", prefix, mention, c.lines.Text(), c.lines.Err())
	}
}

func TestStreamRespondsToEachLineAsItCan(t *testing.T) {
	for _, http2 := range []bool{false, true} {
		h, engine := newHandler(t, nil)
		c := converse(t, h, http2, "1 0", "")
		c.expect(t, "1 200 ", `{"load":35}`)
		fmt.Fprintln(c, `2 0 {"query":"sum(load)","accuracy":1,"deadline_ms":60000}`)
		waiting := <-engine.tickets
		fmt.Fprintln(c, `3 0 {"query":"sum(lod)","accuracy":1,"deadline_ms":200}`)
		c.expect(t, "3 400 ", "unknown_quantity")
		fmt.Fprintln(c, `4 0 {"query":`)
		c.expect(t, "4 400 ", "bad_json")
		fmt.Fprintln(c, "5 0", goodQuery)
		c.expect(t, "5 200 ", `"reason":"overloaded","low":0,"high":30`)

		h.Drain()
		fmt.Fprintln(c, "6 0")
		c.expect(t, "0 503 ", "draining")
		c.expect(t, "6 503 ", "draining")
		_ = c.Close()
		if !h.Busy() {
			t.Error("not busy with a query in hand")
		}
		h.Queries.Reply(waiting, &api.Reply{Status: api.Answer})
		c.expect(t, "2 200 ", `"status":"answer"`)
		if c.lines.Scan() || c.lines.Err() != nil || h.Busy() {
			t.Errorf("at the end: %q, %v, busy %v", c.lines.Text(), c.lines.Err(), h.Busy())
		}
	}
}

func TestBrokenLineEndsTheStream(t *testing.T) {
	h, _ := newHandler(t, nil)
	for line, mention := range map[string]string{
		goodQuery:           "two whole numbers",
		"1 -1 " + goodQuery: "two whole numbers",
		"0 0 " + goodQuery:  "from 1",
		"1 0 " + strings.Repeat(" ", maxBodyBytes+100): "65536",
	} {
		c := converse(t, h, false, line, "")
		c.expect(t, "0 400 ", mention)
		if c.lines.Scan() {
			t.Errorf("then came %q", c.lines.Text())
		}
	}
}

func TestOpenStreamLosesARevokedToken(t *testing.T) {
	h, _ := newHandler(t, nil)
	var added struct{ Token string }
	exchange(t, h, "POST /v1/tokens", `{"name":"script"}`, &added)
	h.IsSiteAdmin = func(secret string) bool { return secret == "site" }
	if status := exchange(t, h, "POST /v1/stream", "1 0\n", nil); status != http.StatusUnauthorized {
		t.Errorf("no token gave status %d", status)
	}
	c := converse(t, h, false, "1 0 "+goodQuery, "Bearer "+added.Token)
	c.expect(t, "1 200 ", "refusal")
	exchange(t, h, "DELETE /v1/tokens/script", "", nil, "Authorization", "Bearer site")
	fmt.Fprintln(c, "2 0", goodQuery)
	c.expect(t, "2 401 ", "unauthorized")
}

func TestTimeLostOnTheWayIsCounted(t *testing.T) {
	var delays transit
	for _, c := range []struct{ sent, read, lost time.Duration }{
		{sent: 1000 * ms, read: 9 * ms}, // the first, which waited for the connection
		{sent: 1010 * ms, read: 11 * ms},
		{sent: 1020 * ms, read: 71 * ms, lost: 50 * ms},
		{sent: 1060 * ms, read: 71 * ms, lost: 10 * ms},
		{sent: 1500 * ms, read: 531 * ms, lost: 30 * ms},
		{sent: 1510 * ms, read: 3511 * ms},                 // the client slept for 3 s
		{sent: 1520 * ms, read: 3821 * ms, lost: 300 * ms}, // and then for 0.3 s, which is soon forgotten
		{sent: 1820 * ms, read: 4121 * ms, lost: 300 * ms},
		{sent: 2320 * ms, read: 4621 * ms},
		{sent: 0, read: 4700 * ms},
	} {
		if lost := delays.delay(c.sent.Microseconds(), clock.Time(c.read)); lost != c.lost {
			t.Errorf("%+v: lost %v", c, lost)
		}
	}
}

// stuckWriter is a client that reads nothing until it is freed.
type stuckWriter struct {
	*httptest.ResponseRecorder
	freed chan struct{}
}

func (w stuckWriter) Write(p []byte) (int, error) {
	<-w.freed
	return w.ResponseRecorder.Write(p)
}

// flood sends lines at once to a server that takes a millisecond over each query, and counts the replies.
func flood(t *testing.T, lines int, deadlinesMs ...int) (answers, refusals int, took time.Duration) {
	t.Helper()
	h, engine := newHandler(t, nil)
	engine.asked = func(ticket uint64) {
		time.Sleep(time.Millisecond)
		h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
	}
	if _, err := engine.catalog.Resolve("sum(load)", false); err != nil {
		t.Fatal(err)
	}
	inVirtualTime(t, func(t *testing.T) {
		w, began := httptest.NewRecorder(), time.Now()
		var each strings.Builder
		for _, deadlineMs := range deadlinesMs {
			fmt.Fprintf(&each, `1 0 {"query":"sum(load)","accuracy":1,"deadline_ms":%d}`+"\n", deadlineMs)
		}
		body := strings.Repeat(each.String(), lines/len(deadlinesMs)) + `2 0 {"query":"sum(lod)","accuracy":1,"deadline_ms":60000}`
		h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/v1/stream", strings.NewReader(body)))
		said := w.Body.String()
		answers, took = strings.Count(said, `1 200 {"status":"answer"`), time.Since(began)
		refusals = strings.Count(said, `1 200 {"status":"refusal","reason":"overloaded","low":0,"high":30,`)
		if !strings.Contains(said, "2 400 ") {
			t.Error("the mistake was not reported")
		}
	})
	if kept, _ := h.Record.Since(t.Context(), 0); kept.Refusals.Refusals != refusals || h.Busy() {
		t.Errorf("of %d refusals, the record has %+v; busy %v", refusals, kept, h.Busy())
	}
	return answers, refusals, took
}

func TestFloodIsShedBeforeItIsLate(t *testing.T) {
	const lines = 50_000
	if answers, refusals, took := flood(t, lines, 1000); answers == 0 || answers+refusals != lines || took > time.Second {
		t.Errorf("%d answers and %d refusals in %v", answers, refusals, took)
	}
}

func TestLongDeadlinesKeepUpNoBacklogThatMakesShortOnesLate(t *testing.T) {
	const lines = 5000
	if answers, refusals, took := flood(t, lines, 200, 60_000); answers == 0 || answers+refusals != lines || took > 200*ms {
		t.Errorf("%d answers and %d refusals in %v", answers, refusals, took)
	}
}

func TestBurstThatFitsItsDeadlinesIsAnswered(t *testing.T) {
	const lines = 5000
	if answers, _, _ := flood(t, lines, 60_000); answers != lines {
		t.Errorf("%d of %d were answered", answers, lines)
	}
}

func TestSlowReaderLeavesRoomForOthers(t *testing.T) {
	const capacity = 8 * maxUnwritten
	h, engine := newHandler(t, nil)
	// Each reply is at the desk before the next line is read, so that only the reader can be what holds them.
	engine.asked = func(ticket uint64) { h.Queries.desk.Reply(clock.Now(), ticket, &api.Reply{Status: api.Answer}) }
	inVirtualTime(t, func(t *testing.T) {
		w := stuckWriter{httptest.NewRecorder(), make(chan struct{})}
		lines := strings.Repeat(`1 0 {"query":"sum(load)","accuracy":1,"deadline_ms":60000}`+"\n\n", capacity)
		go h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/v1/stream", strings.NewReader(lines)))
		synctest.Wait()
		if held := h.Resolver.Limiter.Held(); held > 2*maxUnwritten {
			t.Errorf("it holds %d of %d", held, capacity)
		}
		close(w.freed)
		time.Sleep(time.Second)
		synctest.Wait()
		if got := strings.Count(w.Body.String(), `"answer"`); got != capacity {
			t.Errorf("%d of %d were answered", got, capacity)
		}
	})
}

func TestInterimRefusalGoesOnlyToAStreamThatAsksAndOnlyNearTheDeadline(t *testing.T) {
	for name, c := range map[string]struct {
		header string
		takes  time.Duration
		want   string
	}{
		"a slow reply":  {api.InterimHeader, 150 * ms, "102 refusal 7 at 135ms; 200 answer 5 at 150ms; "},
		"a quick reply": {api.InterimHeader, 100 * ms, "200 answer 5 at 100ms; "},
		"not asked for": {"Accept", 150 * ms, "200 answer 5 at 150ms; "},
	} {
		h, engine := newHandler(t, nil)
		engine.asked = func(ticket uint64) {
			h.Queries.Fallback(ticket, &api.Reply{Status: api.Refusal, Reason: api.Overloaded, High: 7})
			time.AfterFunc(c.takes, func() { h.Queries.Reply(ticket, &api.Reply{Status: api.Answer, High: 5}) })
		}
		inVirtualTime(t, func(t *testing.T) {
			r := httptest.NewRequest(http.MethodPost, "http://localhost/v1/stream", strings.NewReader(`1 0 {"query":"sum(load)","accuracy":5,"deadline_ms":200}`))
			r.Header.Set(c.header, "1")
			got, began := "", time.Now()
			h.ServeHTTP(lineReader{httptest.NewRecorder(), func(line tagged.Line) {
				var reply api.Reply
				testtool.Must(t, reply.UnmarshalJSON(line.Body))
				got += fmt.Sprintf("%d %s %g at %v; ", line.Number, reply.Status, reply.High, time.Since(began).Round(ms))
			}}, r)
			if got != c.want {
				t.Errorf("%s: got %q, want %q", name, got, c.want)
			}
		})
	}
}

func TestStreamWhoseRequestHasEndedStillLooksUpNewSelectors(t *testing.T) {
	h, engine := newHandlerOf(t, nil, feeders(30_000))
	engine.asked = func(ticket uint64) { h.Queries.Reply(ticket, &api.Reply{Status: api.Answer}) }
	web := httptest.NewServer(h)
	defer web.Close()
	for n := range 10 {
		line := fmt.Sprintf(`7 0 {"query":"max(load{id=~\".*%d\"})","accuracy":1,"deadline_ms":60000}`+"\n", n)
		response, err := web.Client().Post(web.URL+"/v1/stream", "text/plain", strings.NewReader(line))
		testtool.Must(t, err)
		said := string(testtool.MustGet(io.ReadAll(response.Body)))
		if _ = response.Body.Close(); !strings.HasPrefix(said, "7 200 ") {
			t.Fatalf("got %s", said)
		}
	}
}
