package server

import (
	"testing"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/server/costs"
	"halden.example/bracket/internal/server/standing"
	"halden.example/bracket/internal/server/standing/alarms"
	"halden.example/bracket/internal/testkit/linktest"
)

func TestMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(node.Message), new(envelope), new(standing.Update), new(alarms.Amendment), new(costs.Uses), new(costs.Division), new(revocations), new(revocationsHeld), new(knownStarts))
}
