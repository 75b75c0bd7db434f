package server

import (
	"maps"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/distance"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestStatusListsTheCopiesOfDistantServers(t *testing.T) {
	t.Parallel()
	s := newSplitSite(t, 3, false)
	s.stopAll()
	for n, c := range s.configs {
		c.Peers = maps.Clone(c.Peers)
		for other, address := range c.Peers {
			if other != n {
				testtool.Must(t, distance.Relay{From: n, To: address, RoundTrip: 200 * time.Millisecond}.Start(t.Context()))
				c.Peers[other] = distance.Via(n, address)
			}
		}
		s.configs[n] = c
	}
	s.startAndAwait(1, 2, 3)
	s.awaitPartitions(1)
}
