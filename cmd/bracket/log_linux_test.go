package main

import (
	"fmt"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestServerOutlivesItsLogCollector(t *testing.T) {
	for name, sicken := range map[string]func(collector, pipe *os.File){
		"gone": func(collector, _ *os.File) { _ = collector.Close() },
		"stalled": func(_, pipe *os.File) {
			_, _ = pipe.Write(make([]byte, testtool.MustGet(unix.FcntlInt(pipe.Fd(), unix.F_GETPIPE_SZ, 0))))
		},
	} {
		t.Run(name, func(t *testing.T) {
			collector, pipe, err := os.Pipe()
			testtool.Must(t, err)
			t.Cleanup(func() { _, _ = collector.Close(), pipe.Close() })
			sicken(collector, pipe)
			port := testtool.Ports(t)
			address := func(n int) string { return fmt.Sprint("127.0.0.1:", port+n) }
			server := program(t, "server", "--data", t.TempDir(), "--http", address(0), "--field", address(1), "--peers", "1="+address(2))
			server.Stderr = pipe
			testtool.Must(t, server.Start())
			for limit := time.Now().Add(time.Minute); program(t, "status", "--server", address(0)).Run() != nil; time.Sleep(100 * time.Millisecond) {
				if time.Now().After(limit) {
					t.Fatal("the server never became ready")
				}
			}
			testtool.Must(t, server.Process.Signal(syscall.SIGTERM))
			testtool.Must(t, server.Wait())
		})
	}
}
