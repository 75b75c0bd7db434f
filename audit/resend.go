package main

import (
	"errors"
	"net"
	"os"
	"syscall"
)

const (
	tcpRTOMinUs     = 45   // Linux's TCP_RTO_MIN_US, since 6.15, which package syscall does not name
	advisedResendUs = 8000 // from "Lost packets" in docs/http-api.md
)

// A lossySpell is the part of a run in which the recorder resends as a caller on a lossy link is told to.
// It has connections of its own, since an open one does not go back to the kernel's longer wait.
type lossySpell struct {
	site
	from, until float64
}

func (l *lossySpell) covers(sent float64) bool { return l.from <= sent && sent < l.until }

var resendingSoon = net.Dialer{Control: func(_, _ string, socket syscall.RawConn) error {
	var refused error
	err := socket.Control(func(fd uintptr) {
		refused = syscall.SetsockoptInt(int(fd), syscall.IPPROTO_TCP, tcpRTOMinUs, advisedResendUs)
	})
	return errors.Join(err, os.NewSyscallError("setsockopt TCP_RTO_MIN_US", refused))
}}
