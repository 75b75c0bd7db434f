package client

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestDownloadThatHoldsUpHealthChecksIsNotCutOff(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path != "/v1/backup" {
			<-r.Context().Done()
			return
		}
		fmt.Fprint(w, "first ")
		testtool.Must(t, http.NewResponseController(w).Flush())
		time.Sleep(2*pingAfter + connectTimeout)
		fmt.Fprint(w, "last")
	}))
	defer server.Close()
	c := testtool.MustGet(New(Config{Servers: []string{server.URL}}))
	defer c.Close()
	if got, err := c.Call(t.Context(), http.MethodGet, "/v1/backup", nil); err != nil || string(got) != "first last" {
		t.Errorf("got %q, %v", got, err)
	}
}

func TestOnlyAChangeThatMayHaveArrivedHasAnUnknownOutcome(t *testing.T) {
	server := unstarted(t, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		switch r.URL.Path {
		case "/crash":
			panic(http.ErrAbortHandler)
		case "/cut-short":
			w.Header().Set("Content-Length", "10")
		case "/proxy-gives-up":
			w.WriteHeader(http.StatusGatewayTimeout)
		case "/proxy-refuses":
			w.WriteHeader(http.StatusRequestEntityTooLarge)
		default:
			http.Error(w, `{"code":"unavailable","error":"not now"}`, http.StatusServiceUnavailable)
		}
	}))
	server.Start()
	address := server.Listener.Addr().String()
	for _, c := range []struct {
		scheme, method, path string
		unknown              bool
	}{
		{"http", http.MethodPut, "/crash", true},
		{"http", http.MethodPut, "/cut-short", true},
		{"http", http.MethodPut, "/proxy-gives-up", true},
		{"http", http.MethodPut, "/proxy-refuses", false},
		{"http", http.MethodPut, "/unready", false},
		{"http", http.MethodGet, "/crash", false},
		{"https", http.MethodPut, "/crash", false},
	} {
		_, err := connect(t, Config{Servers: []string{c.scheme + "://" + address}}).Call(t.Context(), c.method, c.path, nil)
		if err == nil || errors.Is(err, errUnknownOutcome) != c.unknown {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
