// Package link is DNP3's link frames, and the segments in which they carry a fragment of the application layer.
package link

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"slices"
)

// The bits of a frame's control byte. Its lowest four are its function.
const (
	FromMaster = 0x80
	// Primary frames begin an exchange, and the others answer one.
	Primary = 0x40
	// CountBit alternates between the frames of ConfirmedData, so that a repeat shows.
	CountBit = 0x20
)

// The functions of primary frames, and then of their answers.
const (
	Reset, Test, ConfirmedData, Data, RequestStatus = 0, 2, 3, 4, 9
	Ack, Status                                     = 0, 11
)

const (
	// The length byte counts the control byte and the addresses too.
	headerSize, counted = 8, 5
	// A checksum follows the header, and each block of data.
	blockSize, checksumSize = 16, 2
	mostData                = 255 - counted
	start                   = "\x05\x64"
)

// ErrGarbled is for bytes that are no sound frame.
var ErrGarbled = errors.New("the reply is not DNP3, or has a wrong checksum")

// Frame is one link frame.
type Frame struct {
	Control  byte
	To, From uint16
	Data     []byte
}

// Function is one of those above.
func (f *Frame) Function() byte { return f.Control & 0x0f }

// Append adds the frame as it is sent.
func (f *Frame) Append(to []byte) []byte {
	header := append([]byte(start), byte(counted+len(f.Data)), f.Control)
	to = appendBlock(to, binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint16(header, f.To), f.From))
	for block := range slices.Chunk(f.Data, blockSize) {
		to = appendBlock(to, block)
	}
	return to
}

func appendBlock(to, block []byte) []byte {
	return binary.LittleEndian.AppendUint16(append(to, block...), checksum(block))
}

// Find is Read for a line that may add or damage bytes. After ErrGarbled it has passed over one byte, and can go on.
func Find(from *bufio.Reader) (*Frame, error) {
	for size := 1; ; {
		ahead, err := from.Peek(size)
		if err != nil {
			return nil, err
		}
		rest := bytes.NewReader(ahead)
		f, err := Read(rest)
		if errors.Is(err, ErrGarbled) || ahead[0] != start[0] {
			_, _ = from.Discard(1) // What has been peeked at is there.
			return nil, ErrGarbled
		} else if err == nil {
			_, err = from.Discard(size - rest.Len())
			return f, err
		}
		size = max(size+1, from.Buffered())
	}
}

// Read returns the frame that begins at the next byte.
func Read(from io.Reader) (*Frame, error) {
	header, err := readBlock(from, headerSize)
	if err != nil {
		return nil, err
	}
	if string(header[:2]) != start || header[2] < counted {
		return nil, ErrGarbled
	}
	f := &Frame{Control: header[3], To: binary.LittleEndian.Uint16(header[4:]), From: binary.LittleEndian.Uint16(header[6:])}
	for left := int(header[2]) - counted; left > 0; left -= blockSize {
		block, err := readBlock(from, min(left, blockSize))
		if err != nil {
			return nil, err
		}
		f.Data = append(f.Data, block...)
	}
	return f, nil
}

func readBlock(from io.Reader, size int) ([]byte, error) {
	block := make([]byte, size+checksumSize)
	if _, err := io.ReadFull(from, block); err != nil {
		return nil, err
	}
	if binary.LittleEndian.Uint16(block[size:]) != checksum(block[:size]) {
		return nil, ErrGarbled
	}
	return block[:size], nil
}

// checksum is CRC-16/DNP.
func checksum(data []byte) (sum uint16) {
	for _, b := range data {
		sum ^= uint16(b)
		for range 8 {
			sum = sum>>1 ^ 0xa6bc*(sum&1)
		}
	}
	return ^sum
}
