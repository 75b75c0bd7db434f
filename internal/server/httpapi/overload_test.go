package httpapi

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/tagged"
)

// lineReader is a client that takes each response as it is written.
type lineReader struct {
	*httptest.ResponseRecorder
	take func(tagged.Line)
}

func (r lineReader) Write(p []byte) (int, error) {
	for text := range bytes.Lines(p) {
		r.take(testtool.MustGet(tagged.Parse(bytes.TrimSpace(text))))
	}
	return len(p), nil
}

// The server takes a millisecond over each query. It is sent ten times that for 10 s, and then half.
func TestAStreamIsOnTimeInAnOverloadAndAnsweredSoonAfter(t *testing.T) {
	const deadline, surge, recovery, length = 200 * ms, 10 * time.Second, 2 * time.Second, 14 * time.Second
	h, engine := newHandler(t, nil)
	engine.asked = func(ticket uint64) {
		time.Sleep(time.Millisecond)
		h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
	}
	testtool.MustGet(engine.catalog.Resolve("sum(load)", false))
	inVirtualTime(t, func(t *testing.T) {
		body, lines := io.Pipe()
		began, random := time.Now(), rand.New(rand.NewPCG(1, 1))
		var sent, replied, late, refusedInSurge, refusedAfter int
		go func() {
			defer func() { _ = lines.Close() }()
			for at := ms; at < length; at += 10 * ms {
				time.Sleep(time.Until(began.Add(at)))
				count := random.IntN(11)
				if at < surge {
					count = random.IntN(201)
				}
				// The tag is when the line was due.
				line := fmt.Appendf(nil, `%d %[1]d {"query":"sum(load)","accuracy":1,"deadline_ms":%d}`+"\n", at.Microseconds(), deadline.Milliseconds())
				if sent += count; count > 0 {
					testtool.MustGet(lines.Write(bytes.Repeat(line, count)))
				}
			}
		}()
		h.ServeHTTP(lineReader{httptest.NewRecorder(), func(line tagged.Line) {
			at := time.Duration(line.Tag) * time.Microsecond
			if replied++; time.Since(began)-at > deadline {
				late++
			}
			switch {
			case bytes.Contains(line.Body, []byte(`"answer"`)):
			case at < surge:
				refusedInSurge++
			case at >= surge+recovery:
				refusedAfter++
			}
		}}, httptest.NewRequest(http.MethodPost, "http://localhost/v1/stream", body))
		if replied != sent || late > 0 || refusedInSurge < sent/2 || refusedAfter > 0 {
			t.Errorf("%d of %d got replies, %d late; %d were refused in the surge, and %d after it", replied, sent, late, refusedInSurge, refusedAfter)
		}
	})
}

func TestQueriesThatTheEngineHasNoTimeForGetLaterOnesShedOnArrival(t *testing.T) {
	const lines, perMs = 20_000, 10
	for _, answers := range []bool{true, false} {
		h, engine := newHandler(t, nil)
		var asked atomic.Int64
		engine.asked = func(ticket uint64) {
			if asked.Add(1); answers {
				h.Queries.Reply(ticket, &api.Reply{Status: api.Answer})
			}
		}
		testtool.MustGet(engine.catalog.Resolve("sum(load)", false))
		h.limitBy(share.NewLimiter(1, 1<<16))
		inVirtualTime(t, func(t *testing.T) {
			body, writer := io.Pipe()
			go func() {
				defer func() { _ = writer.Close() }()
				for range lines / perMs {
					time.Sleep(ms)
					testtool.MustGet(writer.Write(bytes.Repeat([]byte(`1 0 {"query":"sum(load)","accuracy":1,"deadline_ms":200}`+"\n"), perMs)))
				}
			}()
			h.ServeHTTP(httptest.NewRecorder(), httptest.NewRequest(http.MethodPost, "http://localhost/v1/stream", body))
		})
		if answers && asked.Load() < lines || !answers && asked.Load() > lines*2/3 {
			t.Errorf("an engine that answers (%v) was given %d of %d", answers, asked.Load(), lines)
		}
	}
}

func TestConnectionsOfAFloodAreHeldBackOnlyWhileCoresAreShort(t *testing.T) {
	const shed = `{"query":"sum(load)","accuracy":1,"deadline_ms":200,"spent_ms":200,"client":%q}`
	for _, short := range []bool{false, true} {
		h, _ := newHandler(t, nil)
		inVirtualTime(t, func(t *testing.T) {
			core := make(chan struct{})
			if !short {
				close(core)
			}
			h.turnstile = share.NewTurnstile(32, func() { <-core })
			post := func(client string) {
				w := patientRecorder{httptest.NewRecorder()}
				h.ServeHTTP(w, httptest.NewRequest(http.MethodPost, "http://localhost/v1/query", bytes.NewReader(fmt.Appendf(nil, shed, client))))
				if w.Code != http.StatusOK {
					t.Errorf("the refusal is %s", w.Body)
				}
			}
			var flood sync.WaitGroup
			var served atomic.Int64
			for range 1000 {
				flood.Go(func() {
					post("")
					served.Add(1)
				})
			}
			synctest.Wait()
			post("desk") // The bubble would deadlock if this waited for a round.
			if got := served.Load(); short && got != 32 || !short && got != 1000 {
				t.Errorf("with cores short %v, %d of the flood were served before another caller", short, got)
			}
			if short {
				close(core)
			}
			flood.Wait()
		})
	}
}
