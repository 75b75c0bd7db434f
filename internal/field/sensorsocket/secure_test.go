package sensorsocket

import (
	"bytes"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/pion/dtls/v3"

	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

func newSite(t *testing.T) (open func(party string) *creds.Identity) {
	site := testtool.MustGet(creds.Create(filepath.Join(t.TempDir(), "site"),
		creds.Party{Name: "server", Server: true}, creds.Party{Name: "hub", Assigned: true}, creds.Party{Name: "pole", Device: true}))
	return func(party string) *creds.Identity {
		return testtool.MustGet(creds.Open(t.Context(), site.Folder(party)))
	}
}

// roaming sends from another port once it has moved.
type roaming struct {
	net.PacketConn
	moved atomic.Pointer[net.UDPConn]
}

func (r *roaming) WriteTo(data []byte, to net.Addr) (int, error) {
	if conn := r.moved.Load(); conn != nil {
		return conn.WriteTo(data, to)
	}
	return r.PacketConn.WriteTo(data, to)
}

func TestOnlyTheSitesDevicesAreHeardAndFromAnyAddress(t *testing.T) {
	ours, theirs := newSite(t), newSite(t)
	address := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: testtool.Ports(t)}
	socket, refusals := testtool.MustGet(Listen(address.String(), ours("hub"))), make(chan error, 8)
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { socket.Run(t.Context(), func(_ net.Addr, cause error) { refusals <- cause }) })
	newPort := func() *net.UDPConn {
		conn := testtool.MustGet(net.ListenUDP("udp", &net.UDPAddr{IP: address.IP}))
		t.Cleanup(func() { _ = conn.Close() })
		return conn
	}
	trusting := dtls.WithVerifyPeerCertificate(func([][]byte, [][]*x509.Certificate) error { return nil })
	for want, options := range map[string][]dtls.ClientOption{
		"hub is not a device":          ours("hub").AsDevice(),
		`"pole" is not from this site`: append(theirs("pole").AsDevice(), trusting),
		`"hub" is not from this site`:  theirs("pole").AsDevice(),
	} {
		conn := testtool.MustGet(dtls.ClientWithOptions(newPort(), address, options...))
		if err := conn.HandshakeContext(t.Context()); err == nil {
			t.Fatalf("a handshake passed, in place of %q", want)
		} else if got := fmt.Sprint(err, <-refusals); !strings.Contains(got, want) {
			t.Errorf("want %q, got %v", want, got)
		}
	}
	path := &roaming{PacketConn: newPort()}
	conn := testtool.MustGet(dtls.ClientWithOptions(path, address, ours("pole").AsDevice()...))
	for i := range 2 {
		testtool.MustGet(fmt.Fprint(conn, i))
		if got := <-socket.Inbox(); string(got.Data) != fmt.Sprint(i) || !got.From.SpeaksFor("pole") || got.From.SpeaksFor("hub") {
			t.Errorf("got %+v", got)
		}
		path.moved.Store(newPort())
	}
}

func TestStopWaitsUntilTheDeviceHasBeenTold(t *testing.T) {
	site := newSite(t)
	address := &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: testtool.Ports(t)}
	listener := testtool.MustGet(net.ListenUDP("udp", address))
	port := testtool.MustGet(net.ListenUDP("udp", &net.UDPAddr{IP: address.IP}))
	device := testtool.MustGet(dtls.ClientWithOptions(port, address, site("pole").AsDevice()...))
	defer func() { _ = device.Close() }()
	go func() { _, _ = fmt.Fprint(device, "news") }()

	ctx, stop := context.WithCancel(t.Context())
	path := &slowToWrite{PacketConn: listener}
	s := &secure{Socket: &Socket{inbox: make(chan Datagram, 1)}}
	go func() {
		<-s.inbox
		stop()
	}()
	s.read(ctx, &connection{Conn: testtool.MustGet(dtls.ServerWithOptions(path, port.LocalAddr(), site("hub").ForDevices()...))})
	if !path.closed.Load() {
		t.Error("the connection was still saying goodbye")
	}
	last := make([]byte, sensorwire.MaxBytes)
	if n, err := device.Read(last); err != nil || !bytes.Equal(last[:n], sensorwire.Goodbye()) {
		t.Errorf("the device got %q and the error %v, want a goodbye", last[:n], err)
	}
}

type slowToWrite struct {
	net.PacketConn
	closed atomic.Bool
}

func (s *slowToWrite) WriteTo(data []byte, to net.Addr) (int, error) {
	time.Sleep(20 * time.Millisecond)
	return s.PacketConn.WriteTo(data, to)
}

func (s *slowToWrite) Close() error {
	s.closed.Store(true)
	return s.PacketConn.Close()
}

func TestServerTakesNoDeviceForAFieldProcess(t *testing.T) {
	site := newSite(t)
	near, far := net.Pipe()
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	context.AfterFunc(ctx, func() { _ = far.Close() })
	device := tls.Client(far, site("pole").Dialing())
	go func() { _, _ = device.Read(make([]byte, 1)) }()
	if err := tls.Server(near, site("server").Listening(creds.Stations)).HandshakeContext(ctx); err == nil || !strings.Contains(err.Error(), "key usage") {
		t.Errorf("the handshake gave %v", err)
	}
}

func TestOnlyLoopbackMayGoWithoutCredentials(t *testing.T) {
	if _, err := Listen("0.0.0.0:0", nil); err == nil || !strings.Contains(err.Error(), "--credentials") {
		t.Errorf("got %v", err)
	}
}
