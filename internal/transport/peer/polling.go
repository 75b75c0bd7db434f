package peer

import (
	"errors"
	"net"
	"os"
	"time"
)

// Each poll that finds nothing doubles the wait for the next. Most of a server's connections are silent, and a poll wakes a thread.
const firstPoll, slowestPoll = 10 * time.Millisecond, 160 * time.Millisecond

// polling reads a connection without relying on being woken. While every processor is busy, Go's runtime takes only
// 128 ready sockets in 10 ms, in order. Behind thousands of field links, a peer would seem silent for a second.
type polling struct{ net.Conn }

func (p polling) Read(into []byte) (int, error) {
	for wait := firstPoll; ; wait = min(2*wait, slowestPoll) {
		if err := p.SetReadDeadline(time.Now().Add(wait)); err != nil {
			return 0, err
		}
		if n, err := p.Conn.Read(into); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		} else if n > 0 {
			return n, nil
		}
	}
}
