package distance

import (
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestRelayDelaysAndACutHoldsWithoutClosing(t *testing.T) {
	const trip, cutFor = 20 * time.Millisecond, 100 * time.Millisecond
	echo := testtool.MustGet(new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer echo.Close()
	go func() {
		if conn, err := echo.Accept(); err == nil {
			_, _ = io.Copy(conn, conn)
			_ = conn.Close()
		}
	}()
	relay := Relay{To: echo.Addr().String(), RoundTrip: trip, Cut: new(Cut)}
	testtool.Must(t, relay.Start(t.Context()))
	conn := testtool.MustGet(new(net.Dialer).DialContext(t.Context(), "tcp", Via(0, relay.To)))
	defer conn.Close()
	for _, least := range []time.Duration{trip, cutFor} {
		began, got := time.Now(), make([]byte, 5)
		if least == cutFor {
			time.AfterFunc(cutFor, relay.Cut.Begin())
		}
		testtool.MustGet(io.WriteString(conn, "hello"))
		if _, err := io.ReadFull(conn, got); err != nil || string(got) != "hello" || time.Since(began) < least {
			t.Errorf("got %q and %v after %v, which should take %v", got, err, time.Since(began), least)
		}
	}
}

func TestRequestTellsTheRoundTripOnce(t *testing.T) {
	relay, want := Relay{RoundTrip: 20 * time.Millisecond}, "POST /v1/query HTTP/1.1\r\n"+api.RoundTripHeader+": 20\r\nHost: a\r\n\r\n{}"
	for _, request := range []string{want, strings.Replace(want, api.RoundTripHeader+": 20\r\n", "", 1)} {
		if got := string(relay.tellRoundTrip([]byte(request))); got != want {
			t.Errorf("%q becomes %q", request, got)
		}
	}
}
