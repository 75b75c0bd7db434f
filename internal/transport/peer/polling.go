package peer

import (
	"errors"
	"net"
	"os"
	"time"
)

const pollEvery = 10 * time.Millisecond

// polling reads a connection without relying on being woken. While every processor is busy, Go's runtime takes only
// 128 ready sockets in 10 ms, in order. Behind thousands of field links, a peer would seem silent for a second.
type polling struct{ net.Conn }

func (p polling) Read(into []byte) (int, error) {
	for {
		if err := p.SetReadDeadline(time.Now().Add(pollEvery)); err != nil {
			return 0, err
		}
		if n, err := p.Conn.Read(into); !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		} else if n > 0 {
			return n, nil
		}
	}
}
