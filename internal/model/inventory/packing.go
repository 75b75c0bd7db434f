package inventory

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/klauspost/compress/zstd"

	"halden.example/bracket/internal/base/gobs"
)

// The first byte of the stored form says whether gob follows, or gob in zstd.
const (
	plainVersion  = 1
	packedVersion = 2
)

// leastPacked is the fewest sensors that are worth compressing.
const leastPacked = 1000

func (s *stored) encode() ([]byte, error) {
	size := 0
	for _, c := range slices.Concat(s.Fields, s.Labels) {
		size += 4*len(c.Codes) + 8*len(c.Numbers)
		for _, value := range c.Values {
			size += len(value)
		}
	}
	plain, err := gobs.Encode(plainVersion, s, size)
	if err != nil || s.Sensors < leastPacked {
		return plain, err
	}
	packer, err := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithWindowSize(1<<20))
	if err != nil {
		return nil, err
	}
	return bytes.Clone(packer.EncodeAll(plain[1:], []byte{packedVersion})), nil // at its own size, since it is kept
}

func (s *stored) decode(data []byte) (err error) {
	switch {
	case len(data) == 0:
		return errDamaged
	case data[0] == plainVersion:
		data = data[1:]
	case data[0] == packedVersion:
		data, err = unpack(data[1:])
	default:
		return fmt.Errorf("the stored inventory has format version %d, but this program reads up to version %d; upgrade it", data[0], packedVersion)
	}
	if err == nil {
		err = gobs.Decode(data, s)
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errDamaged, err)
	}
	return nil
}

// unpack shares no decoder, since one keeps its last result alive.
func unpack(data []byte) ([]byte, error) {
	unpacker, err := zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecoderMaxMemory(4<<30))
	if err != nil {
		return nil, err
	}
	defer unpacker.Close()
	return unpacker.DecodeAll(data, nil)
}
