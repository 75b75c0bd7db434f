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
	// Version 2 added patterns to promises. A server speaks every version from oldestVersion on.
	oldestVersion, version = 1, 2
	greetTimeout           = 5 * time.Second
)

// greet runs one side's exchange of preambles. On a TLS connection that also completes the handshake.
func greet(ctx context.Context, conn net.Conn, exchange func(net.Conn) error) error {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return err
	}
	if err := exchange(conn); err != nil {
		return err
	}
	return conn.SetDeadline(time.Time{})
}

func asCaller(conn net.Conn) error {
	if _, err := conn.Write(append([]byte(magic), version)); err != nil {
		return err
	}
	theirs, err := readPreamble(conn)
	if err != nil {
		return err
	}
	return agree(theirs, version)
}

// asServer answers in the caller's version if it can, since servers are upgraded first.
// It answers a caller that it refuses too, so that both can say why.
func asServer(conn net.Conn) error {
	theirs, err := readPreamble(conn)
	ours := min(max(theirs, oldestVersion), version)
	_, errWrite := conn.Write(append([]byte(magic), ours))
	return cmp.Or(err, agree(theirs, ours), errWrite)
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
