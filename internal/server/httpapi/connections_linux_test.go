package httpapi

import (
	"errors"
	"net"
	"net/http"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/socket"
)

func TestOnlyPromptCallersGetQuickResends(t *testing.T) {
	if !socket.CanResendSoon() {
		t.Skip("the option needs Linux 6.15")
	}
	const delayedAck = 40 * time.Millisecond
	for header, quick := range map[string]bool{"Accept: */*": false, api.PromptAcksHeader + ": 1": true} {
		h, _ := newHandler(t, nil)
		conn := listen(t, h)()
		post(conn, goodQuery, header)
		responseOn(t, conn)
		var floor time.Duration
		h.connections.mu.Lock()
		for accepted := range h.connections.open {
			testtool.Must(t, testtool.MustGet(accepted.(*socket.Conn).SyscallConn()).Control(func(fd uintptr) {
				floor = time.Duration(testtool.MustGet(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, unix.TCP_RTO_MIN_US))) * time.Microsecond
			}))
		}
		h.connections.mu.Unlock()
		if floor == 0 || (floor <= delayedAck) != quick {
			t.Errorf("with %q, a reply is resent after %v", header, floor)
		}
	}
}

func TestTimeInTheSocketIsCounted(t *testing.T) {
	listener := testtool.MustGet(socket.Listen(t.Context(), "127.0.0.1:0", socket.ResendToAnyone))
	caller := testtool.MustGet(net.Dial("tcp", listener.Addr().String()))
	post(caller, goodQuery)
	time.Sleep(100 * ms) // The server is paused.
	accepted := testtool.MustGet(listener.Accept())
	c := connectionOf(new(http.Request).WithContext(newConnections().accept(t.Context(), accepted)))
	if age := c.age(clock.Now()); age < 80*ms {
		t.Errorf("the request seems %v old", age)
	}
	testtool.Must(t, errors.Join(listener.Close(), caller.Close(), accepted.Close()))
}
