package httpapi

import (
	"bytes"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/server/share"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/socket"
)

// BenchmarkPost is what a query over HTTP/1.1 costs outside the engine, with its caller's two system calls. Run it with -cpu 1.
// A query in the URL keeps a request off the shortcut, and the floor is a bare echo.
func BenchmarkPost(b *testing.B) {
	for _, c := range []struct{ name, path string }{{"net-http", queryPath + "?a"}, {"shortcut", queryPath}, {"floor", ""}} {
		b.Run(c.name, func(b *testing.B) {
			h, engine := newHandler(b, nil)
			h.limitBy(share.NewLimiter(1000, 1<<20))
			engine.asked = func(ticket uint64) { h.Queries.Reply(ticket, &api.Reply{Status: api.Answer}) }
			listener, web := testtool.MustGet(socket.Listen(b.Context(), "127.0.0.1:0", socket.ResendToAnyone)), h.Server()
			defer func() { _, _ = web.Close(), listener.Close() }()
			if c.path == "" {
				go echo(listener)
			} else {
				go func() { _ = web.Serve(listener) }()
			}
			var callers sync.WaitGroup
			var begun atomic.Int64
			b.ReportAllocs()
			b.ResetTimer()
			for caller := range 200 {
				conn := testtool.MustGet(socket.Dial(b.Context(), new(socket.Dialer), listener.Addr().String()))
				body := fmt.Sprintf(`{"query":"sum(load)","accuracy":1,"deadline_ms":5000,"client":"script-%d"}`, caller)
				request := fmt.Appendf(nil, "POST %s HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\nContent-Length: %d\r\n\r\n%s", c.path, len(body), body)
				callers.Go(func() {
					defer conn.Close()
					for reply := make([]byte, 1024); begun.Add(1) <= int64(b.N); {
						_, _ = conn.Write(request)
						if n, err := conn.Read(reply); err != nil || c.path != "" && !bytes.Contains(reply[:n], []byte(`"answer"`)) {
							b.Errorf("got %q, %v", reply[:n], err)
							return
						}
					}
				})
			}
			callers.Wait()
		})
	}
}

func echo(listener net.Listener) {
	for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
		go func() {
			defer conn.Close()
			for data := make([]byte, 1024); ; {
				n, err := conn.Read(data)
				if err != nil {
					return
				}
				_, _ = conn.Write(data[:n])
			}
		}()
	}
}
