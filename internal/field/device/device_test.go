package device

import (
	"io"
	"math"
	"net"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/wire"
)

// patience is long enough for any live device on a busy machine.
const patience = 20 * time.Second

// site is the readers of some sensors, by default with a period of 1 s.
type site struct {
	tb      testing.TB
	sensors int
	readers []*Reader
}

func open(tb testing.TB, n *Network, sources ...string) *site {
	tb.Helper()
	return openLike(tb, n, wire.Spec{Period: time.Second}, sources...)
}

func openLike(tb testing.TB, n *Network, spec wire.Spec, sources ...string) *site {
	tb.Helper()
	specs := slices.Repeat([]wire.Spec{spec}, len(sources))
	for i, s := range sources {
		specs[i].Source = s
	}
	s := &site{tb: tb, sensors: len(specs)}
	for _, request := range source.Group(specs) {
		s.readers = append(s.readers, n.Open(request))
	}
	tb.Cleanup(s.close)
	return s
}

// openPatient gives the sensors a network of their own.
func openPatient(tb testing.TB, sources ...string) *site {
	return open(tb, NewNetwork(Options{Dir: tb.TempDir(), Wait: patience}), sources...)
}

// openHasty is for tests that must sit through the wait.
func openHasty(tb testing.TB, sources ...string) *site {
	return open(tb, NewNetwork(Options{Dir: tb.TempDir(), Wait: time.Second}), sources...)
}

func (s *site) close() {
	for _, r := range s.readers {
		r.Close()
	}
	s.readers = nil
}

// read makes each request in turn, and returns the readings in the order of the sources.
func (s *site) read() []Reading {
	readings := make([]Reading, s.sensors)
	for _, r := range s.readers {
		for i, reading := range r.Read(s.tb.Context()).Readings {
			readings[r.request.Sensors[i]] = reading
		}
	}
	return readings
}

// expect takes for each reading either its value, or a part of the cause of its being unknown.
func expect(t *testing.T, got []Reading, want ...any) {
	t.Helper()
	if len(got) != len(want) {
		t.Fatalf("got %d readings, want %d", len(got), len(want))
	}
	for i, r := range got {
		matches := r.Err == nil && r.Value == want[i]
		if cause, ok := want[i].(string); ok {
			matches = math.IsNaN(r.Value) && r.Err != nil && strings.Contains(r.Err.Error(), cause)
		}
		if !matches {
			t.Errorf("reading %d is %v, %v; want %v", i, r.Value, r.Err, want[i])
		}
	}
}

// eventually reads until the device gives a value, as it must soon after it comes back.
func eventually(t *testing.T, d *site) []Reading {
	t.Helper()
	for start := time.Now(); time.Since(start) < patience; time.Sleep(20 * time.Millisecond) {
		if readings := d.read(); readings[0].Err == nil {
			return readings
		}
	}
	t.Fatal("the device was never read")
	return nil
}

func TestSensorWithoutAValidSourceIsUnknown(t *testing.T) {
	expect(t, openPatient(t, "", "dnp3://meter").read(), "no source", "a source is")
}

// slowLink relays to a server. While holding, it keeps replies back until the next request on their connection.
type slowLink struct {
	address string
	holding atomic.Bool
	// alter, if set, may change the bytes of replies.
	alter atomic.Pointer[func([]byte)]
}

func newSlowLink(t *testing.T, server string) *slowLink {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	testtool.Must(t, err)
	t.Cleanup(func() { listener.Close() })
	l := &slowLink{address: listener.Addr().String()}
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

func (l *slowLink) relay(near net.Conn, server string) {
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
		if alter := l.alter.Load(); alter != nil {
			(*alter)(reply)
		}
		return near.Write(reply)
	}), far)
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(b []byte) (int, error) { return w(b) }

// testLateReply has the reply that says 2 wait in the network while the true value becomes 3.
func testLateReply(t *testing.T, link *slowLink, d *site, set func(value int)) {
	t.Helper()
	set(1)
	expect(t, eventually(t, d), 1.0)
	set(2)
	link.holding.Store(true)
	if held := d.read()[0]; held.Err == nil {
		t.Errorf("a reply that was held back gave %v", held.Value)
	}
	set(3)
	link.holding.Store(false)
	expect(t, eventually(t, d), 3.0)
}
