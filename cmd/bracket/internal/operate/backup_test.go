package operate

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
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

func TestStaleCopiesThatDifferAreNamedAndNoneIsTaken(t *testing.T) {
	serving := func(status int, content string) string {
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if r.URL.Query().Get("allow_stale") == "true" {
				http.Error(w, content, status)
			} else {
				http.Error(w, "it may be behind", http.StatusServiceUnavailable)
			}
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	download := func(servers ...string) ([]byte, error) {
		return staleFlag{AllowStale: true}.download(t.Context(), &cli.ConnectionFlags{Server: servers}, "/copy")
	}
	older, newer, empty := serving(http.StatusOK, "older"), serving(http.StatusOK, "newer"), serving(http.StatusServiceUnavailable, "none")
	if got, err := download(older, newer); err == nil || !strings.Contains(err.Error(), older) || !strings.Contains(err.Error(), newer) {
		t.Errorf("of two copies: %q, %v", got, err)
	}
	if got, err := download(empty, newer, serving(http.StatusOK, "newer")); string(got) != "newer\n" {
		t.Errorf("of one copy on two servers: %q, %v", got, err)
	}
}
