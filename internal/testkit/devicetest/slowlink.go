package devicetest

import (
	"context"
	"io"
	"math"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// SlowLink relays to a server. While holding, it keeps replies back until the next request on their connection.
type SlowLink struct {
	Address string
	holding atomic.Bool
	// Alter, if set, may change the bytes of replies.
	Alter atomic.Pointer[func([]byte)]
}

func NewSlowLink(t *testing.T, server string) *SlowLink {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testtool.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	l := &SlowLink{Address: listener.Addr().String()}
	go func() {
		for {
			near, err := listener.Accept()
			if err != nil {
				return
			}
			go l.relay(near, server)
		}
	}()
	return l
}

func (l *SlowLink) relay(near net.Conn, server string) {
	defer near.Close()
	far, err := net.Dial("tcp", server)
	if err != nil {
		return
	}
	defer far.Close()
	requested := make(chan struct{}, 1)
	go func() {
		defer close(requested)
		_, _ = io.Copy(writerFunc(func(request []byte) (int, error) {
			if !l.holding.Load() && len(requested) == 0 {
				requested <- struct{}{}
			}
			return far.Write(request)
		}), near)
		far.Close()
	}()
	_, _ = io.Copy(writerFunc(func(reply []byte) (int, error) {
		if l.holding.Load() {
			if len(requested) > 0 {
				<-requested
			}
			<-requested
		}
		if alter := l.Alter.Load(); alter != nil {
			(*alter)(reply)
		}
		return near.Write(reply)
	}), far)
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(b []byte) (int, error) { return w(b) }

// TestLateReply has the reply that says 2 wait in the network while the true value becomes 3.
func TestLateReply(t *testing.T, link *SlowLink, d *Site, set func(value int)) {
	t.Helper()
	set(1)
	Expect(t, Eventually(t, d), 1.0)
	set(2)
	link.holding.Store(true)
	if held := d.Read()[0]; held.Err == nil {
		t.Errorf("a reply that was held back gave %v", held.Value)
	}
	set(3)
	link.holding.Store(false)
	Expect(t, Eventually(t, d), 3.0)
}

func CheckFiniteOrUnknown(t *testing.T, r line.Reading) {
	t.Helper()
	if (r.Err != nil) != math.IsNaN(r.Value) || math.IsInf(r.Value, 0) || r.Age < 0 {
		t.Errorf("it gave %+v", r)
	}
}

func ExpectTrueOrUnknown(t *testing.T, got []line.Reading, want ...float64) {
	t.Helper()
	for i, r := range got {
		if r.Err == nil && r.Value != want[i] {
			t.Errorf("reading %d is %v; want %v or none", i, r.Value, want[i])
		}
	}
}

// OneHost gives every name one address.
type OneHost struct{}

func (OneHost) LookUp(context.Context, string) ([]netip.Addr, error) {
	return []netip.Addr{netip.IPv6Loopback()}, nil
}

// OpenNamed opens one sensor.
func OpenNamed(t *testing.T, n *line.Network, id, text string) *Site {
	s := &Site{tb: t, sensors: 1, Readers: []*line.Reader{n.Open(source.Group([]wire.Spec{{ID: id, Source: text, Period: time.Second}})[0])}}
	t.Cleanup(s.Close)
	return s
}
