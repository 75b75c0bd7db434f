package node

import (
	"crypto/sha256"
	"encoding/binary"

	"halden.example/bracket/internal/wire"
)

// Sessions is those from First up to but excluding Next. Their keys come from Secret, which no field process sees.
type Sessions struct{ Secret, First, Next uint64 }

func (s *Sessions) draw() uint64 {
	s.Next++
	return s.Next - 1
}

func (s *Sessions) keyOf(session uint64) uint64 { return mix(s.Secret, session) }

func (s *Sessions) issued(up *wire.Up) bool {
	return s.First <= up.Session && up.Session < s.Next && up.Key == s.keyOf(up.Session)
}

// mix gives a number that cannot be worked out without the secret.
func mix(secret, n uint64) uint64 {
	var both [16]byte
	binary.BigEndian.PutUint64(both[:], secret)
	binary.BigEndian.PutUint64(both[8:], n)
	sum := sha256.Sum256(both[:])
	return binary.BigEndian.Uint64(sum[:])
}
