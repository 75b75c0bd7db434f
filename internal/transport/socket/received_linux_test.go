package socket

import (
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/bracket/internal/testkit/testtool"
)

func TestOnlyWhatHasArrivedCountsAsReceived(t *testing.T) {
	listener := testtool.MustGet(Listen(t.Context(), "127.0.0.1:0", ResendSoon))
	defer listener.Close()
	caller := testtool.MustGet(Dial(t.Context(), new(Dialer), listener.Addr().String())).(*Conn)
	defer func() { _ = caller.Close() }()
	server := testtool.MustGet(listener.Accept()).(*Conn)
	defer func() { _ = server.Close() }()

	testtool.MustGet(caller.Write([]byte{1}))
	testtool.MustGet(server.Read(make([]byte, 1)))
	AcknowledgeNow(server.Raw)
	testtool.Eventually(t, "the byte is received", func() bool {
		received, trip := Received(caller.Raw, 0)
		return received && trip > 0
	})

	dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
	testtool.Must(t, server.Raw.Control(func(fd uintptr) {
		testtool.Must(t, unix.SetsockoptSockFprog(int(fd), unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll))
	}))
	sent := time.Now()
	testtool.MustGet(caller.Write([]byte{2}))
	time.Sleep(30 * time.Millisecond)
	if received, _ := Received(caller.Raw, time.Since(sent)); received {
		t.Error("a byte that was dropped counts as received")
	}
}
