package server

import (
	"context"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/rpc"
)

// enforceLevel has both links turn away the programs that cannot work at it, and lets the nodes use it.
func (s *server) enforceLevel(level uint32) {
	s.mesh.Level.Store(level)
	s.hub.Level.Store(level)
	s.host.SetLevel(level)
}

// firstLevel spares a new site the raise, as far as that shuts out no program that is already part of it.
func (s *server) firstLevel() uint32 {
	return max(wire.Supported().Lowest, min(s.mesh.Level.HighestShared(), s.hub.Level.HighestShared()))
}

func (s *server) ownLevels(ctx context.Context) (*admin.ServerLevels, error) {
	field, err := s.engine.Field(ctx)
	if err != nil || field == nil {
		return nil, rpc.Unavailable("it does not know the field yet")
	}
	stations := &admin.StationCount{All: field.Stations}
	for _, held := range inspectAll(ctx, s.host, func(n *node.Node, now clock.Time) *int { return new(n.StationsHeld(now)) }) {
		stations.Held += held
	}
	return &admin.ServerLevels{Highest: wire.Supported().Highest, Field: s.hub.ByLevel(), AbsentStations: field.Stations - field.StationsSynced, Stations: stations}, nil
}
