package site

import (
	"errors"
	"fmt"
	"net"
	"os"
	"syscall"

	"github.com/cespare/xxhash/v2"

	"halden.example/bracket/internal/model/clock"
)

// A start's mark is an abstract socket, which Linux removes when its process ends, and not before. Nothing is sent to it.
func markOf(start uint64) string { return fmt.Sprintf("@bracket-station-%x", start) }

// markStart lets later starts see that this one runs. The machine is the same for those that can see its mark, or zero if it has none.
func markStart(start uint64) (machine uint64, unmark func()) {
	network, err := os.Readlink("/proc/self/ns/net")
	boot := clock.Machine()
	if err != nil || boot == 0 {
		return 0, func() {}
	}
	mark, err := net.ListenPacket("unixgram", markOf(start))
	if err != nil {
		return 0, func() {}
	}
	return xxhash.Sum64String(network) ^ boot, func() { _ = mark.Close() }
}

func hasEnded(start uint64) bool {
	mark, err := net.Dial("unixgram", markOf(start))
	if err == nil {
		_ = mark.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
