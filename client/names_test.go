package client

import (
	"errors"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestSlowNameServerIsNotHeldAgainstAServer(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	var calls sync.WaitGroup
	for servers := 1; servers <= 2; servers++ {
		calls.Go(func() {
			c := testtool.MustGet(New(Config{Servers: slices.Repeat([]string{strings.Replace(server.URL, "127.0.0.1", "grid.test.", 1)}, servers)}))
			defer c.Close()
			c.site.dialer.Resolver = testtool.Resolver(func(string) time.Duration { return pingAfter + connectTimeout + time.Second/4 }, "127.0.0.1")
			if _, err := c.Call(t.Context(), http.MethodGet, "/v1/status", nil); err != nil {
				t.Errorf("with %d servers: %v", servers, err)
			}
		})
	}
	calls.Wait()
}

func TestQueryDoesNotOutwaitItsDeadlineForANameServer(t *testing.T) {
	t.Parallel()
	c := testtool.MustGet(New(Config{Servers: []string{"https://grid.test.:7400"}}))
	defer c.Close()
	c.site.dialer.Resolver = testtool.Resolver(func(string) time.Duration { return time.Hour })
	began := time.Now()
	_, err := c.Query(t.Context(), api.Request{Query: "sum(load)", Accuracy: api.Within(1), DeadlineMs: 50})
	// A resolver gives up only after 5 s.
	if refusal, ok := errors.AsType[*RefusalError](err); !ok || refusal.Reply.Reason != api.NoServer || time.Since(began) > 4*time.Second {
		t.Errorf("got %v after %v", err, time.Since(began))
	}
}
