package sensorsocket

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

// A datagram that the system has had no room for in sendWait is lost, so that no backlog outlasts a fault.
const sendWait = time.Second

// route is the two ends of a datagram. An answer must come from the address that the device used, or it would be dropped.
type route struct {
	remote netip.AddrPort
	// local is zero if the socket has only one.
	local netip.Addr
}

func (route) Network() string  { return "udp" }
func (r route) String() string { return r.remote.String() }

type packet struct {
	route
	data []byte
	// sendBy is zero in one that was received.
	sendBy time.Time
}

// udpConn is the part of a net.UDPConn that a port uses.
type udpConn interface {
	net.Conn
	ReadMsgUDPAddrPort(data, control []byte) (n, controlBytes, flags int, from netip.AddrPort, err error)
	WriteMsgUDPAddrPort(data, control []byte, to netip.AddrPort) (n, controlBytes int, err error)
}

// port is a UDP socket whose senders never wait. The system makes a writer wait while it holds too many datagrams for dead devices.
type port struct {
	conn   udpConn
	outbox chan *packet
}

func openPort(local *net.UDPAddr) (*port, error) {
	conn, err := net.ListenUDP("udp", local)
	if err != nil {
		return nil, err
	}
	_, _ = conn.SetReadBuffer(systemQueueBytes), conn.SetWriteBuffer(systemQueueBytes)
	if local.IP == nil || local.IP.IsUnspecified() {
		// A socket may lack either family. A system that has neither option chooses the address itself.
		_ = ipv4.NewPacketConn(conn).SetControlMessage(ipv4.FlagDst, true)
		_ = ipv6.NewPacketConn(conn).SetControlMessage(ipv6.FlagDst, true)
	}
	return &port{conn, make(chan *packet, maxQueued)}, nil
}

func (p *port) send(to route, data []byte) {
	select {
	case p.outbox <- &packet{to, slices.Clone(data), time.Now().Add(sendWait)}:
	default:
	}
}

// sendDuring also sends what is left when serve returns, and then closes the socket.
func (p *port) sendDuring(serve func()) {
	go func() {
		serve()
		p.outbox <- nil
	}()
	for out := <-p.outbox; out != nil; out = <-p.outbox {
		_ = p.conn.SetWriteDeadline(out.sendBy)
		_, _, _ = p.conn.WriteMsgUDPAddrPort(out.data, controlFrom(out.local), out.remote)
	}
	_ = p.conn.Close()
}

// receive lasts until ctx ends. take must not keep the data.
func (p *port) receive(ctx context.Context, take func(from route, data []byte)) {
	defer context.AfterFunc(ctx, func() { _ = p.conn.SetReadDeadline(time.Now()) })()
	for data, control := make([]byte, 8<<10), make([]byte, 128); ctx.Err() == nil; {
		if n, controlBytes, _, from, err := p.conn.ReadMsgUDPAddrPort(data, control); err == nil {
			take(route{from, destinationIn(control[:controlBytes])}, data[:n])
		}
	}
}

func destinationIn(control []byte) netip.Addr {
	var four ipv4.ControlMessage
	var six ipv6.ControlMessage
	if _, _ = four.Parse(control), six.Parse(control); four.Dst != nil {
		six.Dst = four.Dst
	}
	address, _ := netip.AddrFromSlice(six.Dst)
	return address.Unmap()
}

func controlFrom(local netip.Addr) []byte {
	if local.Is4() {
		return (&ipv4.ControlMessage{Src: local.AsSlice()}).Marshal()
	}
	return (&ipv6.ControlMessage{Src: local.AsSlice()}).Marshal()
}
