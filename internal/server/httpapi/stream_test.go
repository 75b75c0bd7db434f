package httpapi

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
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
		c.expect(t, "1 200 {}", "")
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
		h.Settle(waiting, &api.Reply{Status: api.Answer})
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
	const ms = time.Millisecond
	var delays transit
	origin := time.Now()
	for _, c := range []struct{ sent, read, lost time.Duration }{
		{sent: 1000 * ms, read: 9 * ms}, // the first, which waited for the connection
		{sent: 1010 * ms, read: 11 * ms},
		{sent: 1020 * ms, read: 71 * ms, lost: 50 * ms},
		{sent: 1060 * ms, read: 71 * ms, lost: 10 * ms},
		{sent: 1080 * ms, read: 81 * ms},
		{sent: 201_080 * ms, read: 200_181 * ms}, // a clock that is 500 ppm slow
		{sent: 0, read: 300_000 * ms},
		{sent: 0, read: 400_000 * ms},
	} {
		now := origin.Add(c.read)
		if lost := now.Sub(delays.undelayed(c.sent.Microseconds(), now)); lost.Round(ms) != c.lost {
			t.Errorf("%+v: lost %v", c, lost)
		}
	}
}
