package httpapi

import (
	"crypto/tls"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestEachKindOfFailedHandshakeIsLoggedOnce(t *testing.T) {
	var log strings.Builder
	var ended sync.WaitGroup
	web := httptest.NewUnstartedServer(http.NotFoundHandler())
	web.TLS = &tls.Config{MinVersion: tls.VersionTLS13}
	web.Config.ErrorLog = handshakeLog(slog.New(slog.NewTextHandler(&log, nil)))
	web.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateClosed {
			ended.Done()
		}
	}
	web.StartTLS()
	defer web.Close()
	for range 3 {
		for _, call := range []func(net.Conn){
			func(c net.Conn) {
				_ = tls.Client(c, &tls.Config{ServerName: "a", MaxVersion: tls.VersionTLS12}).Handshake()
			},
			func(c net.Conn) { _ = tls.Client(c, &tls.Config{ServerName: "a"}).Handshake() },
			func(c net.Conn) { fmt.Fprint(c, "GET / HTTP/1.1\r\n\r\n") },
			func(c net.Conn) { fmt.Fprint(c, "PROXY TCP4\r\n") },
			func(c net.Conn) { _ = c.Close() }, // as a balancer's check does
		} {
			ended.Add(1)
			conn := testtool.MustGet(net.Dial("tcp", web.Listener.Addr().String()))
			testtool.Must(t, conn.SetDeadline(time.Now().Add(time.Minute)))
			call(conn)
			_, _ = io.ReadAll(conn)
			_ = conn.Close()
			ended.Wait()
		}
	}
	for _, want := range []string{"TLS 1.3", "does not trust", "plain HTTP", "does not look like a TLS handshake"} {
		if strings.Count(log.String(), want) != 1 {
			t.Errorf("want %q once", want)
		}
	}
	if t.Failed() || strings.Count(log.String(), "\n") != 4 {
		t.Error(log.String())
	}
}
