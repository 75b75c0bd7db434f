package httpapi

import (
	"bufio"
	"fmt"
	"net/http"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

// One connection takes them all, so each must have ended before the next is read.
func TestHeadEndsAfterTheHeaders(t *testing.T) {
	h, engine := newHandler(t, nil)
	conn := listen(t, h)()
	testtool.Must(t, conn.SetDeadline(time.Now().Add(20*time.Second)))
	responses := bufio.NewReader(conn)
	for _, c := range []struct {
		path   string
		status int
	}{
		{"/v1/watch?query=sum(load)&accuracy=1", 200},
		{"/v1/watch?query=sum(lode)&accuracy=1", 400},
		{"/debug/pprof/profile?seconds=600", 200},
		{"/debug/pprof/trace?seconds=600", 200},
		{"/debug/pprof/heap?seconds=600", 200},
		{"/v1/inventory", 200},
		{"/v1/catalog", 200},
		{"/healthz", 200},
	} {
		fmt.Fprintf(conn, "HEAD %s HTTP/1.1\r\nHost: localhost\r\n\r\n", c.path)
		response, err := http.ReadResponse(responses, &http.Request{Method: http.MethodHead})
		if err != nil {
			t.Fatalf("%s: %v", c.path, err)
		}
		if _ = response.Body.Close(); response.StatusCode != c.status {
			t.Errorf("%s gave %s", c.path, response.Status)
		}
	}
	if len(engine.tickets) > 0 {
		t.Error("a question was asked")
	}
}
