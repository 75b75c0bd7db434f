package testtool

import (
	"fmt"
	"net"
	"testing"
)

// Ports returns the first of a hundred ports on loopback that no other test is using, as `bracket up --port` needs.
// They lie below the range from which the kernel numbers outgoing connections.
func Ports(tb testing.TB) int {
	tb.Helper()
	for base := 20000; base < 32000; base += 100 {
		// Bracket leaves this one port unused, so holding it claims the rest, even across processes.
		claim, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", base+98))
		if err != nil {
			continue
		}
		tb.Cleanup(func() { claim.Close() })
		if allFree(base) {
			return base
		}
	}
	tb.Fatal("no hundred free ports from 20000 to 32000")
	return 0
}

func allFree(base int) bool {
	for port := base; port < base+100; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			listener.Close()
		} else if port != base+98 {
			return false
		}
	}
	return true
}
