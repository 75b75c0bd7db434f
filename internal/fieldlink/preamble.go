package fieldlink

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

const (
	magic = "BRKF"
	// Version 2 added patterns to promises, and version 3 moves between links without a snapshot.
	// A server speaks every version from oldestVersion on.
	oldestVersion, movingVersion, version = 1, 3, 3
	greetTimeout                          = 5 * time.Second
)

// greet runs one side's exchange of preambles. On a TLS connection that also completes the handshake.
func greet(ctx context.Context, conn net.Conn, exchange func(net.Conn) (byte, error)) (agreed byte, err error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return 0, err
	}
	if agreed, err = exchange(conn); err != nil {
		return 0, err
	}
	return agreed, conn.SetDeadline(time.Time{})
}

func asCaller(conn net.Conn) (byte, error) {
	if _, err := conn.Write(append([]byte(magic), version)); err != nil {
		return 0, err
	}
	theirs, err := readPreamble(conn)
	return version, cmp.Or(err, agree(theirs, version))
}

// asServer answers in the caller's version if it can, since servers are upgraded first.
// It answers a caller that it refuses too, so that both can say why.
func asServer(conn net.Conn) (byte, error) {
	theirs, err := readPreamble(conn)
	ours := min(max(theirs, oldestVersion), version)
	_, errWrite := conn.Write(append([]byte(magic), ours))
	return ours, cmp.Or(err, agree(theirs, ours), errWrite)
}

func readPreamble(conn net.Conn) (theirs byte, err error) {
	var preamble [len(magic) + 1]byte
	if _, err := io.ReadFull(conn, preamble[:]); err != nil {
		return 0, err
	}
	if string(preamble[:len(magic)]) != magic {
		return 0, errors.New("the other side is not a Bracket field link, or only one side uses TLS")
	}
	return preamble[len(magic)], nil
}

func agree(theirs, ours byte) error {
	if theirs != ours {
		return fmt.Errorf("the other side speaks field link version %d and this build speaks %d: upgrade the older one", theirs, ours)
	}
	return nil
}
