package chaos

import (
	"encoding/binary"

	"halden.example/bracket/internal/model/wire"
)

// Each message of a field link is encoded as a new connection's first, since this network loses and reorders them.
type (
	upMessage   struct{ *wire.Up }
	downMessage struct{ *wire.Down }
)

func (m *upMessage) MarshalMsg(to []byte) ([]byte, error) {
	return new(wire.Codec).AppendUp(to, m.Up), nil
}

func (m *downMessage) MarshalMsg(to []byte) ([]byte, error) {
	return new(wire.Codec).AppendDown(to, m.Down), nil
}

func (m *upMessage) UnmarshalMsg(data []byte) (_ []byte, err error) {
	m.Up, err = new(wire.Codec).ReadUp(afterLength(data))
	return nil, err
}

func (m *downMessage) UnmarshalMsg(data []byte) (_ []byte, err error) {
	m.Down, err = new(wire.Codec).ReadDown(afterLength(data))
	return nil, err
}

func afterLength(data []byte) []byte {
	_, n := binary.Uvarint(data)
	return data[n:]
}
