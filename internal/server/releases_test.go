package server

import (
	"testing"

	"halden.example/bracket/internal/lab/linktest"
	"halden.example/bracket/internal/node"
	"halden.example/bracket/internal/server/costs"
	"halden.example/bracket/internal/server/standing"
)

func TestMessagesPassBetweenReleases(t *testing.T) {
	linktest.Check(t, new(node.Message), new(envelope), new(standing.Update), new(costs.Uses), new(costs.Division), new(revocations), new(revocationsHeld), new(knownStarts))
}
