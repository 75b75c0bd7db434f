package feedsocket

import (
	"errors"
	"net"
	"os"
	"syscall"
	"time"

	"halden.example/bracket/internal/field/feed"
	"halden.example/bracket/internal/model/clock"
)

// Watched is a connection that tells how far its reader has caught up. It fits under TLS, which reads only once it has given out all that it can.
type Watched struct {
	// Conn must be a syscall.Conn.
	net.Conn
	// Drained, unless it is nil, is told from within Read that all that came before a time has been returned.
	Drained func(clock.Time)
	// Of the bytes that were waiting at lookedAt, so many are left.
	lookedAt clock.Time
	left     int
}

// Read takes no deadline. Close the connection to end it.
func (w *Watched) Read(buffer []byte) (n int, err error) {
	for {
		if w.left <= 0 && w.Drained != nil {
			if err := w.look(); err != nil {
				return 0, err
			}
		}
		_ = w.SetReadDeadline(time.Now().Add(feed.LookEvery))
		n, err = w.Conn.Read(buffer)
		if w.left -= n; !errors.Is(err, os.ErrDeadlineExceeded) {
			return n, err
		}
	}
}

func (w *Watched) look() (err error) {
	drained, now := w.lookedAt, clock.Now()
	if now.Sub(drained) < feed.LookEvery/4 {
		return nil
	}
	w.lookedAt = now
	if w.left, err = waitingBytes(w.Conn.(syscall.Conn)); err != nil {
		return err
	} else if w.left == 0 {
		drained = now
	}
	w.Drained(drained)
	return nil
}
