package socket

import (
	"context"
	"errors"
	"net"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func atOnce(string) time.Duration { return 0 }

// namedPort listens on loopback, and returns the port under a name.
func namedPort(t *testing.T) string {
	listener := testtool.MustGet(Listen(t.Context(), "127.0.0.1:0", ResendSoon))
	t.Cleanup(func() { _ = listener.Close() })
	_, port, _ := net.SplitHostPort(listener.Addr().String())
	return "grid.test.:" + port
}

func dials(ctx context.Context, d *Dialer, address string, patience time.Duration) bool {
	ctx, cancel := context.WithTimeout(ctx, patience)
	defer cancel()
	conn, err := Dial(ctx, d, address)
	return err == nil && conn.Close() == nil
}

func TestDialDoesNotWaitOutASilentNameServer(t *testing.T) {
	var asked atomic.Int32
	d := new(Dialer)
	d.Resolver = testtool.Resolver(func(string) time.Duration {
		if asked.Add(1) <= 2 { // for IPv4 and IPv6
			return time.Hour
		}
		return 0
	}, "127.0.0.1")
	d.AskAllAfter = AskAllSparingly
	if !dials(t.Context(), d, namedPort(t), 4*time.Second) {
		t.Error("no connection before the resolver's own second try")
	}
}

func TestEachNameServerIsAskedByOneLookup(t *testing.T) {
	all := []string{"192.0.2.1:53", "192.0.2.2:53", "192.0.2.3:53"}
	var asked []string
	servers := &nameServers{dial: func(_ context.Context, _, address string) (net.Conn, error) {
		asked = append(asked, address)
		return nil, errors.ErrUnsupported
	}}
	for n := range mostNameServers {
		for i := range all { // A resolver may begin at any.
			_, _ = servers.only(n).Dial(t.Context(), "udp", all[(i+2*n)%len(all)])
		}
	}
	if !slices.Equal(asked, all) {
		t.Errorf("asked %v", asked)
	}
}

func TestCallerWithLessPatienceThanALookupTakesGetsThroughByTryingAgain(t *testing.T) {
	d, address := new(Dialer), namedPort(t)
	d.Resolver = testtool.Resolver(func(string) time.Duration { return 500 * time.Millisecond }, "127.0.0.1")
	testtool.Eventually(t, "it connects", func() bool { return dials(t.Context(), d, address, 100*time.Millisecond) })
}

func TestNameThatMovesIsFollowed(t *testing.T) {
	d := &Dialer{AskAllAfter: time.Hour}
	for _, address := range []string{"192.0.2.1", "192.0.2.2"} {
		d.Resolver = testtool.Resolver(atOnce, address)
		testtool.Eventually(t, "it leads to "+address, func() bool { return testtool.MustGet(d.LookUp(t.Context(), "grid.test."))[0].String() == address })
	}
}

func TestAddressThatHangsDoesNotHideTheNext(t *testing.T) {
	d := new(Dialer)
	d.Resolver = testtool.Resolver(atOnce, "127.0.0.1", "127.0.0.1")
	var tries atomic.Int32
	d.ControlContext = func(ctx context.Context, _, _ string, _ syscall.RawConn) error {
		if tries.Add(1) == 1 {
			<-ctx.Done()
		}
		return ctx.Err()
	}
	if !dials(t.Context(), d, namedPort(t), 20*time.Second) {
		t.Error("no connection")
	}
}
