package device

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/wire"
)

// patience is long enough for any live device on a busy machine.
const patience = 20 * time.Second

func group(t testing.TB, o Options, sources ...string) []*Device {
	t.Helper()
	specs := make([]wire.Spec, len(sources))
	for i, s := range sources {
		specs[i] = wire.Spec{Min: -1e18, Max: 1e18, Period: time.Second, Source: s}
	}
	o.OPCUADir = cmp.Or(o.OPCUADir, t.TempDir())
	devices := Group(specs, o)
	for _, d := range devices {
		t.Cleanup(d.Close)
	}
	return devices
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
func eventually(t *testing.T, d *Device) []Reading {
	t.Helper()
	for start := time.Now(); time.Since(start) < patience; time.Sleep(20 * time.Millisecond) {
		if readings := d.Read(t.Context()); readings[0].Err == nil {
			return readings
		}
	}
	t.Fatal("the device was never read")
	return nil
}

// scripted is a connection whose read is a function of the test's.
type scripted func(deliver func(int, Reading)) error

func (s scripted) read(_ context.Context, deliver func(int, Reading)) error { return s(deliver) }
func (scripted) close()                                                     {}

func scriptedDevice(t *testing.T, points int, s scripted) *Device {
	t.Helper()
	d := group(t, Options{}, make([]string, points)...)[0]
	d.dial = func(context.Context) (connection, error) { return s, nil }
	return d
}

func TestLateValueIsUnknownAtOnceAndNeverServesTheNextRead(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		reads := 0.0
		d := scriptedDevice(t, 2, func(deliver func(int, Reading)) error {
			reads++
			deliver(0, Reading{Value: reads})
			if reads == 1 {
				time.Sleep(time.Second)
			}
			deliver(1, Reading{Value: reads})
			return nil
		})
		start := time.Now()
		expect(t, d.Read(t.Context()), 1.0, "no reply in time")
		if waited := time.Since(start); waited != 750*time.Millisecond {
			t.Errorf("waited %v of a 1 s period", waited)
		}
		expect(t, d.Read(t.Context()), 2.0, 2.0)
	})
}

func TestPanicInAProtocolLibraryIsOneFailedRead(t *testing.T) {
	d := scriptedDevice(t, 1, func(func(int, Reading)) error { panic("nil session") })
	d.wait = patience
	expect(t, d.Read(t.Context()), "malformed reply")
}

func TestRefusingDeviceIsNotDialledAtEverySample(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		d, dials := scriptedDevice(t, 1, nil), 0
		d.dial = func(context.Context) (connection, error) { dials++; return nil, errors.New("refused") }
		for range 20 {
			expect(t, d.Read(t.Context()), "refused")
			time.Sleep(100 * time.Millisecond)
		}
		if dials != 2 {
			t.Errorf("dialled %d times in 2 s", dials)
		}
	})
}

func TestSensorWithoutAValidSourceIsUnknown(t *testing.T) {
	devices := group(t, Options{Wait: patience}, "", "dnp3://meter")
	expect(t, devices[0].Read(t.Context()), "no source")
	expect(t, devices[1].Read(t.Context()), "a source is")
}

// slowLink relays to a server. While holding, it keeps replies back until the next request on their connection.
type slowLink struct {
	address string
	holding atomic.Bool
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
		return near.Write(reply)
	}), far)
}

type writerFunc func([]byte) (int, error)

func (w writerFunc) Write(b []byte) (int, error) { return w(b) }

// testLateReply has the reply that says 2 wait in the network while the true value becomes 3.
func testLateReply(t *testing.T, server, sourceFormat string, set func(value int)) {
	t.Helper()
	link := newSlowLink(t, server)
	d := group(t, Options{}, fmt.Sprintf(sourceFormat, link.address))[0]
	set(1)
	expect(t, eventually(t, d), 1.0)
	set(2)
	link.holding.Store(true)
	expect(t, d.Read(t.Context()), "no reply in time")
	set(3)
	link.holding.Store(false)
	expect(t, eventually(t, d), 3.0)
}
