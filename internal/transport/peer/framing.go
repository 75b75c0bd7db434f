package peer

import (
	"bufio"
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"halden.example/bracket/internal/model/wire"
)

//go:generate go tool msgp -file framing.go -o codec_gen.go -io=false -tests=false -unexported
//msgp:vartuple greeting acceptance

// MaxMessage is the length of the longest message, which is the largest backup on its way to the leader.
const MaxMessage = 1800 << 20

const (
	magic = "BRKP"
	// formatVersion is that of the greeting itself. It stays as it is, since a greeting can gain fields.
	formatVersion = 7
	maxGreeting   = 4 << 10
)

// greeting opens a connection, after the magic and the version. The listener answers with one
// frame: empty to accept, or else its reason for refusing. That answer is the same in every version.
// Having accepted, it sends a frame with an acceptance. Any later frame of the listener's is a complaint, for the caller's log.
type greeting struct {
	From, To int
	Stream   string // empty if the caller only asks who is there
	Process  uint64 // drawn at each start
	Address  string // the caller's own, as it has it
	Levels   wire.Levels
	Centre   string // where the caller stands, if it has been told
	HTTP     string // where the caller serves clients, if it can tell
}

// acceptance is what the listener tells of itself.
type acceptance struct {
	Process uint64
	Levels  wire.Levels
}

func writeGreeting(conn io.Writer, g greeting) error {
	w := bufio.NewWriter(conn)
	body, err := g.MarshalMsg(nil)
	if err != nil {
		return err
	}
	if _, err := w.Write(append([]byte(magic), formatVersion)); err != nil {
		return err
	}
	return errors.Join(writeFrame(w, body), w.Flush())
}

func readGreeting(r io.Reader) (g greeting, err error) {
	var head [len(magic) + 1]byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return g, err
	}
	if string(head[:len(magic)]) != magic {
		return g, errors.New("this is a Bracket peer port, and the caller speaks another protocol")
	}
	if version := head[len(magic)]; version != formatVersion {
		return g, fmt.Errorf("the caller speaks peer format %d and the listener only %d: upgrade the older server", version, formatVersion)
	}
	body, err := readFrame(r, maxGreeting)
	if err != nil {
		return g, err
	}
	_, err = g.UnmarshalMsg(body)
	return g, err
}

func writeAcceptance(conn io.Writer, a acceptance) error {
	w := bufio.NewWriter(conn)
	body, err := a.MarshalMsg(nil)
	return errors.Join(err, writeFrame(w, nil), writeFrame(w, body), w.Flush())
}

func readAcceptance(r io.Reader) (a acceptance, err error) {
	refusal, err := readFrame(r, maxGreeting)
	if err != nil {
		return a, fmt.Errorf("no answer to the greeting: %w", err)
	}
	if len(refusal) > 0 {
		return a, fmt.Errorf("refused: %s", refusal)
	}
	body, err := readFrame(r, maxGreeting)
	if err != nil {
		return a, err
	}
	_, err = a.UnmarshalMsg(body)
	return a, err
}

// writeMessage writes a varint that names the partition, and then a frame.
func writeMessage(w *bufio.Writer, partition uint64, msg []byte) error {
	if _, err := w.Write(binary.AppendUvarint(w.AvailableBuffer(), partition)); err != nil {
		return err
	}
	return writeFrame(w, msg)
}

func readMessage(r *bufio.Reader) (partition uint64, msg []byte, err error) {
	if partition, err = binary.ReadUvarint(r); err == nil {
		msg, err = readFrame(r, MaxMessage)
	}
	return partition, msg, err
}

func writeFrame(w io.Writer, msg []byte) error {
	if err := binary.Write(w, binary.BigEndian, uint32(len(msg))); err != nil {
		return err
	}
	_, err := w.Write(msg)
	return err
}

func readFrame(r io.Reader, limit uint32) ([]byte, error) {
	var size uint32
	if err := binary.Read(r, binary.BigEndian, &size); err != nil {
		return nil, err
	}
	if size > limit {
		return nil, fmt.Errorf("frame of %d bytes exceeds the limit of %d", size, limit)
	}
	msg := make([]byte, size)
	_, err := io.ReadFull(r, msg)
	return msg, err
}
