package operate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"

	"halden.example/bracket/cmd/bracket/internal/cli"
)

func TestStaleCopyIsTakenOnlyIfNoServerHasACurrentOne(t *testing.T) {
	staleWasAsked := make(chan struct{})
	stale := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch {
		case r.URL.Query().Get("allow_stale") == "true":
			_, _ = fmt.Fprint(w, "stale")
		case r.URL.Path == "/first":
			close(staleWasAsked)
			fallthrough
		default:
			http.Error(w, `{"error": "not_ready", "message": "it may be behind"}`, http.StatusServiceUnavailable)
		}
	}))
	defer stale.Close()
	current := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		select { // It is the slower to answer.
		case <-staleWasAsked:
			_, _ = fmt.Fprint(w, "current")
		case <-r.Context().Done():
		}
	}))
	defer current.Close()

	flag := staleFlag{AllowStale: true}
	if got, err := flag.download(t.Context(), &cli.ConnectionFlags{Server: []string{stale.URL, current.URL}}, "/first"); string(got) != "current" {
		t.Errorf("of both servers: %q, %v", got, err)
	}
	if got, err := flag.download(t.Context(), &cli.ConnectionFlags{Server: []string{stale.URL}}, "/second"); string(got) != "stale" {
		t.Errorf("of one: %q, %v", got, err)
	}
}
