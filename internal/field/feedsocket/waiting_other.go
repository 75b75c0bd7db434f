//go:build !unix

package feedsocket

import (
	"errors"
	"syscall"
	"time"
)

var errUnsupported = errors.New("a feed needs Linux or another Unix")

func waitingBytes(syscall.Conn) (int, error)      { return 0, errUnsupported }
func awaitInput(syscall.Conn, time.Duration) bool { return false }
