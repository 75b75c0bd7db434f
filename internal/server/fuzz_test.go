package server

import (
	"bytes"
	"testing"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/engine/replica"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/rpc"
	"halden.example/bracket/internal/testkit/linktest"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/peer"
)

// FuzzPeerMessages demands that what one server sends another is refused, or reads the same when it is sent on.
func FuzzPeerMessages(f *testing.F) {
	batch := &evidence.Batch{Bytes: 9, Arrivals: []evidence.Arrival{{Frames: wire.Frames{{Station: "north"}}}}, Requests: &evidence.Requests{}}
	for _, m := range []*node.Message{
		{Beat: &replica.Beat{Cluster: "c", Suspects: []int{2}, Positions: make([]replica.Position, 2), Runs: []replica.Run{{First: 1, Entries: []replica.Entry{{Batch: batch}}}}}},
		{CopyRequest: &node.CopyRequest{From: 3}},
		{Copy: &node.Copy{Stations: make([]evidence.Extract, 1), Last: true}},
	} {
		f.Add(new(messageEncoder).encode(m))
		f.Add(linktest.Grown(m))
	}
	f.Add(testtool.MustGet(sealed(1, rpc.Call{Operation: "status", Body: []byte("body")}).MarshalMsg(nil)))
	f.Add([]byte("\x95\x01\xc0\xc0\xc2\xdd\xff\xff\xff\xff")) // a call that claims four billion pieces
	f.Fuzz(func(t *testing.T, data []byte) {
		var e envelope
		if _, err := peer.Decode(data, &e); err == nil && e.Call != nil && !bytes.Equal(e.opened().Body, bytes.Join(e.Body, nil)) {
			t.Errorf("the call's body is %q", e.opened().Body)
		}
		m, err := decodeMessage(data)
		if err != nil {
			return
		}
		sent := new(messageEncoder).encode(m)
		if again, err := decodeMessage(sent); err != nil || !bytes.Equal(new(messageEncoder).encode(again), sent) {
			t.Errorf("%x is not read back: %v", sent, err)
		}
	})
}
