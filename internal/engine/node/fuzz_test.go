package node

import (
	"encoding/binary"
	"testing"

	"halden.example/bracket/internal/model/wire"
)

// eachMessage splits a link's bytes, for as long as take accepts them.
func eachMessage(stream []byte, take func(body []byte) bool) {
	for {
		length, n := binary.Uvarint(stream)
		if n <= 0 || length > uint64(len(stream)-n) || !take(stream[n:n+int(length)]) {
			return
		}
		stream = stream[n+int(length):]
	}
}

// Whatever the link's decoder accepts, in either direction, must leave the servers replying and the field process running.
// The seeds are a real exchange, so that their changes get past the checks of who is speaking.
func FuzzFieldLink(f *testing.F) {
	var ups, downs []byte
	var recording wire.Connection
	g := newRig(f, 2)
	g.tapUp = func(up *wire.Up) { ups = recording.Up.AppendUp(ups, up) }
	g.tapDown = func(down *wire.Down) { downs = recording.Down.AppendDown(downs, down) }
	g.mustAnswer(1)
	f.Add(ups, downs)
	f.Add(ups, []byte{})
	g.members.Generation++
	for server := range g.servers {
		g.admit(server+1, true)
	}
	g.pass(400 * rigTick)
	f.Add(ups, downs)
	f.Fuzz(func(t *testing.T, ups, downs []byte) {
		var link wire.Connection
		g := newRig(t, 2)
		gateway := g.servers[g.servers[0].store.Processes[0].Gateway-1]
		eachMessage(downs, func(body []byte) bool {
			down, err := link.Down.ReadDown(body)
			if err == nil {
				g.field.Receive(g.now, gateway.Self-1, down)
			}
			return err == nil
		})
		g.pass(4 * rigTick)
		eachMessage(ups, func(body []byte) bool {
			up, err := link.Up.ReadUp(body)
			if err == nil {
				gateway.FromField(g.now, g.now, 1, up)
				g.pass(rigTick)
			}
			return err == nil
		})
		g.ask(2)
	})
}
