package server

import (
	"bytes"
	"encoding/gob"
	"log/slog"

	"halden.example/bracket/internal/peer"
)

// gobStream opens a stream between the servers for messages that are too few to need a quicker encoding. They may be lost.
func gobStream[T any](mesh *peer.Mesh, name string, receive func(from int, message *T)) (send func(server int, message *T)) {
	stream := mesh.Stream(name, func(from int, data []byte) {
		message := new(T)
		if err := gob.NewDecoder(bytes.NewReader(data)).Decode(message); err != nil {
			slog.Warn("dropped a malformed message", "stream", name, "server", from, "cause", err)
			return
		}
		receive(from, message)
	})
	return func(server int, message *T) {
		var out bytes.Buffer
		if err := gob.NewEncoder(&out).Encode(message); err != nil {
			slog.Error("cannot encode a message", "stream", name, "cause", err)
			return
		}
		stream.Send(server, out.Bytes())
	}
}
