package sensorsocket

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/pion/dtls/v3"
	dtlsnet "github.com/pion/dtls/v3/pkg/net"

	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

const patience = 30 * time.Second

// yard is a socket that is running.
type yard struct {
	*testing.T
	*Socket
	number int
	device *creds.Identity
}

func newYard(t *testing.T, host string) *yard {
	site, number := newSite(t), testtool.Ports(t)
	y := &yard{t, testtool.MustGet(Listen(fmt.Sprint(host, ":", number), site("hub"))), number, site("pole")}
	var running sync.WaitGroup
	t.Cleanup(running.Wait)
	running.Go(func() { y.Socket.Run(t.Context(), func(net.Addr, error) {}) })
	return y
}

// open always comes from the same port.
func (y *yard) open(host string) *net.UDPConn {
	plain := testtool.MustGet(net.DialUDP("udp", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: y.number + 1}, &net.UDPAddr{IP: net.ParseIP(host), Port: y.number}))
	y.Cleanup(func() { _ = plain.Close() })
	return plain
}

func (y *yard) dial(host string) (plain *net.UDPConn, conn *dtls.Conn) {
	plain = y.open(host)
	conn = testtool.MustGet(dtls.ClientWithOptions(dtlsnet.PacketConnFromConn(plain), plain.RemoteAddr(), y.device.AsDevice()...))
	ctx, stop := context.WithTimeout(y.Context(), patience)
	defer stop()
	if err := conn.HandshakeContext(ctx); err != nil {
		y.Fatal(err)
	}
	return plain, conn
}

func (y *yard) converse(conn *dtls.Conn) {
	testtool.MustGet(fmt.Fprint(conn, "news"))
	select {
	case got := <-y.Inbox():
		got.From.Send([]byte("orders"))
	case <-time.After(patience):
		y.Fatal("the device was not heard")
	}
	_ = conn.SetReadDeadline(time.Now().Add(patience))
	if n, err := conn.Read(make([]byte, 9)); n != len("orders") {
		y.Fatal("the device got no answer: ", err)
	}
}

func TestDeviceThatRestartsMayKeepItsPort(t *testing.T) {
	y := newYard(t, "127.0.0.1")
	for range 3 {
		plain, conn := y.dial("127.0.0.1")
		y.converse(conn)
		_ = plain.Close()
	}
}

// deaf says when it is first answered, and passes nothing on.
type deaf struct {
	net.Conn
	answered func()
}

func (d deaf) Read(data []byte) (int, error) {
	_, _ = d.Conn.Read(data)
	d.answered()
	return 0, net.ErrClosed
}

func TestDeviceMayRestartInTheMiddleOfAHandshake(t *testing.T) {
	y := newYard(t, "127.0.0.1")
	plain := y.open("127.0.0.1")
	ctx, stop := context.WithCancel(t.Context())
	first := testtool.MustGet(dtls.ClientWithOptions(dtlsnet.PacketConnFromConn(deaf{plain, stop}), plain.RemoteAddr(), y.device.AsDevice()...))
	_ = first.HandshakeContext(ctx)
	_ = plain.Close()
	_, conn := y.dial("127.0.0.1")
	y.converse(conn)
}

func TestStrayDatagramsEndNoConnection(t *testing.T) {
	y := newYard(t, "127.0.0.1")
	plain, conn := y.dial("127.0.0.1")
	const header = "\xfe\xfd\x00\x00\x00\x00\x00\x00\x00\x63\x00\x02"
	for _, stray := range []string{"", "x", "\x15" + header + "\x02\x28", "\x16" + header + "\x01\x00"} {
		testtool.MustGet(plain.Write([]byte(stray)))
		y.converse(conn)
	}
}

func TestAnswersComeFromTheAddressThatTheDeviceUsed(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a second loopback address")
	}
	y := newYard(t, "0.0.0.0")
	_, conn := y.dial("127.0.0.2")
	y.converse(conn)
}

// stalled is a socket whose queue is full until released is closed.
type stalled struct {
	udpConn
	released chan struct{}
	sent     int
}

func (s *stalled) WriteMsgUDPAddrPort(_, _ []byte, _ netip.AddrPort) (n, controlBytes int, err error) {
	<-s.released
	s.sent++
	return 0, 0, nil
}

func TestSendDoesNotWaitForRoom(t *testing.T) {
	p := testtool.MustGet(openPort(&net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	conn := &stalled{udpConn: p.conn, released: make(chan struct{})}
	release := sync.OnceFunc(func() { close(conn.released) })
	defer time.AfterFunc(patience, release).Stop()
	p.conn = conn
	p.sendDuring(func() {
		defer release()
		for range 2 * maxQueued {
			plainPath{port: p}.Send([]byte("orders"))
		}
	})
	if conn.sent < maxQueued || conn.sent > maxQueued+1 {
		t.Errorf("%d datagrams were sent", conn.sent)
	}
}
