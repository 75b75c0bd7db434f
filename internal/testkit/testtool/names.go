package testtool

import (
	"context"
	"encoding/binary"
	"net"
	"net/netip"
	"slices"
	"time"
)

// Resolver uses no network. It gives every name these IPv4 addresses, after the delay of the name server that is asked.
func Resolver(delay func(nameServer string) time.Duration, addresses ...string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, nameServer string) (net.Conn, error) {
		near, far := net.Pipe()
		wait := time.After(delay(nameServer))
		go func() {
			defer func() { _ = far.Close() }()
			question := make([]byte, 512)
			if _, err := far.Read(question); err != nil {
				return
			}
			select {
			case <-wait:
				_, _ = far.Write(answerTo(question[2:], addresses))
			case <-ctx.Done():
			}
		}()
		return near, nil
	}}
}

// answerTo begins with its length, as on a stream.
func answerTo(question []byte, addresses []string) []byte {
	const header, typeA = 12, 1
	nameEnd := header + slices.Index(question[header:], 0)
	if question[nameEnd+2] != typeA {
		addresses = nil
	}
	answer := slices.Concat(question[:2], []byte{0x85, 0x80, 0, 1, 0, byte(len(addresses)), 0, 0, 0, 0}, question[header:nameEnd+5])
	for _, address := range addresses {
		answer = slices.Concat(answer, []byte{0xc0, header, 0, typeA, 0, 1, 0, 0, 0, 1, 0, 4}, netip.MustParseAddr(address).AsSlice())
	}
	return append(binary.BigEndian.AppendUint16(nil, uint16(len(answer))), answer...)
}
