package main

import (
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"syscall"
	"testing"
)

func TestOnlyTheLossySpellResendsSoon(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(http.ResponseWriter, *http.Request) {}))
	defer server.Close()
	r := &recorder{site: site{addresses: server.Listener.Addr().String(), http1: true}, lossy: lossySpell{from: 1000, until: 2000}}
	must(t, r.connect())
	waitOf := func(s *site) (us int) {
		conn, err := s.client.Transport.(*http.Transport).DialContext(t.Context(), "tcp", s.addresses)
		if errors.Is(err, syscall.ENOPROTOOPT) || errors.Is(err, syscall.EINVAL) {
			t.Skip(err)
		}
		must(t, err)
		defer conn.Close()
		socket, err := conn.(*net.TCPConn).SyscallConn()
		must(t, err)
		must(t, socket.Control(func(fd uintptr) { us, err = syscall.GetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpRTOMinUs) }))
		must(t, err)
		return us
	}
	// The kernel rounds up to its tick, of at most 10 ms.
	if us := waitOf(r.siteAt(1000)); us < advisedResendUs || us > 10_000 {
		t.Errorf("in the spell a socket waits %d µs", us)
	}
	for _, sent := range []float64{0, 999, 2000} {
		if s := r.siteAt(sent); s != &r.site || s.dialer.Control != nil {
			t.Errorf("a query at %v ms does not keep the kernel's wait", sent)
		}
	}
}
