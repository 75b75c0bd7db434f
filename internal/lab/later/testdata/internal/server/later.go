package server

import (
	"context"
	"time"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/later"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/transport/peer"
)

// sendLaterMessages sends one kind among the beats, and another on a stream of its own.
func (s *server) sendLaterMessages(ctx context.Context) {
	send := peer.Typed(s.mesh, "later", func(int, *later.Stream) {})
	for clock.Sleep(ctx, 20*time.Millisecond) {
		status := s.cluster.Status()
		for _, member := range status.Members {
			if member.Server != status.Self {
				s.peers.send(member.Server, &node.Message{Later: new(later.Message)})
				send(member.Server, new(later.Stream))
			}
		}
	}
}
