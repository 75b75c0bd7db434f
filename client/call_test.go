package client

import (
	"fmt"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/testtool"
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
