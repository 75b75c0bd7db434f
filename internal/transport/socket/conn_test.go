package socket

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/testtool"
)

func pair(t *testing.T) (caller, called *Conn) {
	t.Helper()
	port := testtool.MustGet(Listen(t.Context(), "127.0.0.1:0", ResendToAnyone))
	defer port.Close()
	caller = testtool.MustGet(Dial(t.Context(), new(Dialer), port.Addr().String())).(*Conn)
	called = testtool.MustGet(port.Accept()).(*Conn)
	t.Cleanup(func() { _, _ = caller.Close(), called.Close() })
	return caller, called
}

func TestMoreThanTheKernelHoldsArrivesWhole(t *testing.T) {
	caller, called := pair(t)
	sent := make([]byte, 32<<20)
	testtool.MustGet(rand.NewChaCha8([32]byte{}).Read(sent))
	go func() {
		if n, err := caller.Write(sent); n != len(sent) || err != nil {
			t.Errorf("wrote %d: %v", n, err)
		}
		_ = caller.Close()
	}()
	if got := testtool.MustGet(io.ReadAll(called)); !bytes.Equal(got, sent) {
		t.Errorf("got %d bytes that differ", len(got))
	}
}

func TestFailuresAreThoseOfPackageNet(t *testing.T) {
	caller, called := pair(t)
	testtool.MustGet(caller.Write([]byte{0})) // Only unread data brings a reset, and the deadline may pass before the next write begins.
	testtool.Must(t, caller.SetDeadline(time.Now().Add(10*time.Millisecond)))
	if _, err := caller.Write(make([]byte, 32<<20)); !errors.Is(err, os.ErrDeadlineExceeded) || !os.IsTimeout(err) {
		t.Errorf("a write that nobody reads gave %v", err)
	}
	testtool.Must(t, errors.Join(caller.SetDeadline(time.Time{}), called.Close()))
	if _, err := caller.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("a read after a reset gave %v", err)
	}
	if _, err := called.Read(make([]byte, 1)); !errors.Is(err, net.ErrClosed) {
		t.Errorf("a read after closing gave %v", err)
	}
}
