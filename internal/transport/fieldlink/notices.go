package fieldlink

import (
	"encoding/binary"

	"github.com/tinylib/msgp/msgp"

	"halden.example/bracket/internal/model/wire"
)

// A notice is any message other than an Up or a Down. An empty message announces it, and its first byte is its kind.
type noticeKind byte

const witnessNotice, shareNotice noticeKind = 1, 2

func appendNotice(to []byte, kind noticeKind, notice msgp.Marshaler) []byte {
	body, _ := notice.MarshalMsg([]byte{byte(kind)}) // Appending to a slice cannot fail.
	return append(binary.AppendUvarint(append(to, 0), uint64(len(body))), body...)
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
