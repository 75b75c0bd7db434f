package fieldlink

import (
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"

	"halden.example/bracket/internal/model/wire"
)

//go:generate go tool msgp -file preamble.go -o preamble_gen.go -io=false -tests=false -unexported
//msgp:vartuple preamble

const (
	magic = "BRKF"
	// version is that of the preamble itself. It stays as it is, since a preamble can gain fields.
	version     = 9
	maxPreamble = 4 << 10
	// greetTimeout leaves time for the TLS handshakes of five links, at about 6 kB each, to share 2 kB/s.
	greetTimeout = 30 * time.Second
)

// preamble follows the magic, the version and two bytes of length. A process sends its own without waiting,
// so a server of several partitions could answer with the one that is wanted.
type preamble struct {
	Levels    wire.Levels
	Partition uint64
	// WallMs is a server's Unix time, or zero unless it is sure of that. A process that does not know the time dates its saved readings by it.
	WallMs int64
}

func preambleAt(levels wire.Levels) preamble {
	return preamble{Levels: levels, Partition: wire.SitePartition}
}

// greet exchanges preambles. On a TLS connection that also completes the handshake.
// Each side sends its own even to one that it refuses, so that both can say why.
func greet(ctx context.Context, conn net.Conn, ours preamble) (theirs preamble, err error) {
	defer context.AfterFunc(ctx, func() { _ = conn.Close() })()
	if err := conn.SetDeadline(time.Now().Add(greetTimeout)); err != nil {
		return theirs, err
	}
	if _, err := conn.Write(ours.encode()); err != nil {
		return theirs, err
	}
	theirs, err = readPreamble(conn)
	return theirs, cmp.Or(err, ours.agree(theirs), conn.SetDeadline(time.Time{}))
}

func (p preamble) encode() []byte {
	body, _ := p.MarshalMsg(nil) // Numbers cannot fail.
	return append(binary.BigEndian.AppendUint16(append([]byte(magic), version), uint16(len(body))), body...)
}

func readPreamble(r io.Reader) (p preamble, err error) {
	var head [len(magic) + 1]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return p, err
	}
	if string(head[:len(magic)]) != magic {
		return p, errors.New("the other side is not a Bracket field link, or only one side uses TLS")
	}
	if theirs := head[len(magic)]; theirs != version {
		return p, fmt.Errorf("the other side speaks field link version %d and this build speaks %d: upgrade the older one", theirs, version)
	}
	var size uint16
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return p, err
	}
	if size > maxPreamble {
		return p, fmt.Errorf("%w: a preamble of %d bytes, and the limit is %d", wire.ErrMalformed, size, maxPreamble)
	}
	body := make([]byte, size)
	if _, err := io.ReadFull(r, body); err != nil {
		return p, err
	}
	_, err = p.UnmarshalMsg(body)
	return p, err
}

func (p preamble) agree(theirs preamble) error {
	if !p.Levels.Overlaps(theirs.Levels) {
		return fmt.Errorf("the other side works at %v and this build at %v: upgrade the older one", theirs.Levels, p.Levels)
	}
	if theirs.Partition != p.Partition {
		return fmt.Errorf("the other side names partition %d, and this one knows only partition %d", theirs.Partition, p.Partition)
	}
	return nil
}
