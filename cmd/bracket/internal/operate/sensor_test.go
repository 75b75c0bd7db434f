package operate

import (
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
)

func TestEveryIDReachesTheServer(t *testing.T) {
	got, mux := make(chan string, 1), http.NewServeMux()
	for _, route := range []string{admin.TakeOut, admin.SetCells} {
		mux.HandleFunc(route, func(w http.ResponseWriter, r *http.Request) {
			body, _ := io.ReadAll(r.Body)
			got <- r.PathValue("name") + string(body)
			_, _ = io.WriteString(w, "{}")
		})
	}
	mux.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	server := httptest.NewServer(mux)
	defer server.Close()
	for _, id := range []string{"a/b", ".", "..", "/"} {
		c := sensorOutCommand{sensorFlags{cli.ConnectionFlags{Server: []string{server.Listener.Addr().String()}}, id}, "wet"}
		if err := c.Run(t.Context()); err != nil {
			t.Errorf("%s: %v", id, err)
		} else if sent := <-got; !strings.Contains(sent, id) || !strings.Contains(sent, "wet") {
			t.Errorf("%s: it sent %s", id, sent)
		}
	}
}
