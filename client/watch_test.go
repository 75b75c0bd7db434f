package client

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

const often = api.MinEveryMs * time.Millisecond

func TestWatchOutlivesItsServer(t *testing.T) {
	for name, sicken := range map[string]func(*fake){"killed": (*fake).kill, "paused": (*fake).pause} {
		t.Run(name, func(t *testing.T) {
			c, fakes := cluster(t, 2)
			rounds := 0
			for answer, err := range c.Watch(t.Context(), aQuestion, often) {
				if err != nil || answer.Query != aQuestion.Query || rounds > 0 && answer.Version != 1 {
					t.Fatalf("round %d gave %+v, %v", rounds, answer, err)
				}
				if rounds++; rounds == 1 {
					sicken(fakes[0])
				} else if rounds == 4 {
					break
				}
			}
		})
	}
}

func TestWatcherIsNeverHandedAnOldReply(t *testing.T) {
	c, fakes := cluster(t, 1)
	var version uint64
	for answer, err := range c.Watch(t.Context(), aQuestion, often) {
		if err != nil || answer.Version != version {
			t.Fatalf("after a slow turn of the loop, got %+v, %v", answer, err)
		}
		if version++; version == 2 {
			break
		}
		time.Sleep(3 * often)
		fakes[0].reply.Store(&api.Reply{Status: api.Answer, Version: version})
	}

	// The machine sleeps for an hour while each query is out.
	c.now = func() clock.Time { return clock.Now().Add(time.Duration(fakes[0].queries.Load()) * time.Hour) }
	for answer, err := range c.Watch(t.Context(), aQuestion, often) {
		if refused, ok := errors.AsType[*RefusalError](err); !ok || refused.Reply.Reason != api.NoServer {
			t.Errorf("after a suspend, got %+v, %v", answer, err)
		}
		break
	}
}

func TestMistakeEndsAWatch(t *testing.T) {
	c, _ := cluster(t, 1)
	var errs []error
	for _, err := range c.Watch(t.Context(), api.Request{Query: "sum(load)", DeadlineMs: 1}, often) {
		errs = append(errs, err)
	}
	if len(errs) != 1 || !isMistake(errs[0]) {
		t.Errorf("got %v", errs)
	}
}

// The proxy has nginx's defaults: no HTTP/2, and a request is passed on only once it has ended.
func TestBehindABufferingProxy(t *testing.T) {
	f := new(fake)
	f.reply.Store(&anAnswer)
	proxy := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if body, err := io.ReadAll(r.Body); err == nil {
			r.Body = io.NopCloser(bytes.NewReader(body))
			http.StripPrefix("/grid", f).ServeHTTP(w, r)
		}
	}))
	proxy.Start()
	address := []string{proxy.URL + "/grid"}
	mustAnswer(t, connect(t, Config{Servers: address, NoStream: true}))

	c := connect(t, Config{Servers: address})
	for _, err := range c.Watch(t.Context(), aQuestion, often) {
		if err != nil {
			t.Errorf("a watch gave %v", err)
		}
		break
	}
	if _, err := c.Call(t.Context(), http.MethodGet, "/readyz", nil); err != nil {
		t.Errorf("a call gave %v", err)
	}
	mustAnswer(t, c)
}

func TestWatchDoesNotDateItsRoundsBack(t *testing.T) {
	c, fakes := cluster(t, 1)
	aged := aQuestion
	aged.SpentMs, aged.AgeMs = aged.DeadlineMs/2, aged.DeadlineMs/2
	for _, err := range c.Watch(t.Context(), aged, often) {
		if err != nil {
			t.Fatal(err)
		}
		break
	}
	if sent := fakes[0].last.Load(); sent.AgeMs >= aged.AgeMs {
		t.Errorf("a round claims to be %d ms old", sent.AgeMs)
	}
}

func TestWatchOutlivesASelectorThatIsSlowForOnce(t *testing.T) {
	const slow, answer = `{"code":"selector_too_slow","error":"slow"}`, `{"status":"answer","low":1,"high":2}`
	for want, bodies := range map[string][]string{"answer refusal answer ": {answer, slow, answer}, "mistake ": {slow, answer, answer}} {
		var round atomic.Int64
		server := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			body := bodies[round.Load()%3]
			if body == slow && r.URL.Path == "/v1/query" {
				w.WriteHeader(http.StatusBadRequest)
			}
			_, _ = io.WriteString(w, body)
		}))
		server.Start()
		var got strings.Builder
		for _, err := range connect(t, Config{Servers: []string{server.URL}}).Watch(t.Context(), aQuestion, often) {
			switch {
			case isMistake(err):
				got.WriteString("mistake ")
			case err != nil:
				got.WriteString("refusal ")
			default:
				got.WriteString("answer ")
			}
			if round.Add(1) == 3 {
				break
			}
		}
		if got.String() != want {
			t.Errorf("got %s, want %s", &got, want)
		}
	}
}
