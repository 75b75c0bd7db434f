package testtool

import (
	"fmt"
	"net"
	"testing"
)

// claimOffset is the one port of a hundred that Bracket leaves unused. Holding it claims the rest, even across processes.
const claimOffset = 98

// Ports returns the first of a hundred ports on loopback that no other test is using, as `bracket up --port` needs.
// They lie below the range from which the kernel numbers outgoing connections.
func Ports(tb testing.TB) int {
	tb.Helper()
	for base := 20000; base < 32000; base += 100 {
		claim, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", base+claimOffset))
		if err != nil {
			continue
		}
		tb.Cleanup(func() { claim.Close() })
		if AllFree(base) {
			return base
		}
	}
	tb.Fatal("no hundred free ports from 20000 to 32000")
	return 0
}

// AllFree reports whether nothing listens on a hundred ports from Ports.
func AllFree(base int) bool {
	for port := base; port < base+100; port++ {
		listener, err := net.Listen("tcp", fmt.Sprint("127.0.0.1:", port))
		if err == nil {
			listener.Close()
		} else if port != base+claimOffset {
			return false
		}
	}
	return true
}
