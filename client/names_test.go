package client

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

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
