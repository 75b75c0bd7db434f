package fieldlink

import (
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/model/wire"
)

// A notice is any message other than an Up or a Down. An empty message announces it, and its first byte is its kind.
type noticeKind byte

const witnessNotice, shareNotice, custodyNotice noticeKind = 1, 2, 3

func appendNotice(to []byte, kind noticeKind, notice msgp.Marshaler) []byte {
	body, _ := notice.MarshalMsg([]byte{byte(kind)}) // Appending to a slice cannot fail.
	return append(binary.AppendUvarint(append(to, 0), uint64(len(body))), body...)
}

// readNotice first sees that the notice is whole, since generated decoders allocate for whatever length a list claims.
func readNotice(data []byte, into msgp.Unmarshaler) error {
	if rest, err := msgp.Skip(data); err != nil || len(rest) > 0 {
		return wire.ErrMalformed
	} else if _, err := into.UnmarshalMsg(data); err != nil {
		return wire.ErrMalformed
	}
	return nil
}

func (s *stream) sendNotice(kind noticeKind, notice msgp.Marshaler) {
	s.send(func(_ *wire.Connection, to []byte) []byte { return appendNotice(to, kind, notice) })
}

// notices has a receiver for each kind that one end knows.
type notices map[noticeKind]func([]byte) error

// before returns a receiver for stream.run that takes the notices out, and passes the other messages on. It skips unknown kinds.
func (known notices) before(others func([]byte) error) func([]byte) error {
	var announced bool
	return func(data []byte) error {
		if !announced {
			if announced = len(data) == 0; announced {
				return nil
			}
			return others(data)
		}
		if announced = false; len(data) == 0 {
			return wire.ErrMalformed
		}
		if receive := known[noticeKind(data[0])]; receive != nil {
			return receive(data[1:])
		}
		return nil
	}
}
