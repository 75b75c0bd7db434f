package node

import (
	"time"

	"halden.example/bracket/internal/model/clock"
)

const (
	// Servers stand apart if the round trip to a majority takes apartFrom. No network within one centre is as slow.
	apartFrom = 8 * time.Millisecond
	// From a round trip of neighbourFrom to the nearest peer, it is worth asking a field process for the time.
	neighbourFrom = 15 * time.Millisecond
	// A copy from a distant server leaves several round trips of doubt about each station's clock, until the station's next frame.
	// That matters most where samples are a second apart or less, and those stations have all spoken after vagueFor.
	vagueFor = 1250 * time.Millisecond
)

// apart reports whether the distance between the servers takes a real share of a short deadline.
func (n *Node) apart() bool { return n.trip() >= apartFrom }

func (n *Node) trip() time.Duration {
	if n.replica == nil {
		return 0
	}
	return n.replica.Trip()
}

// vague reports whether this server knows the stations' clocks much less well than its peers do, so that they may answer where it cannot.
func (n *Node) vague(now clock.Time) bool {
	return n.copiedAt > now.Add(-vagueFor) && n.apart()
}

// askNeighbour is for the site's node alone, since each request has a cost. The partitions' nodes share its answers.
func (n *Node) askNeighbour() {
	trip := n.replica.NearestTrip()
	if trip < neighbourFrom || !n.isSite() {
		trip = 0
	}
	n.gateway.AskNeighbour(n.now, n.replica.LastBarrier(), trip)
}

// neighbour is what the site's node has last heard from its own centre: from another server if there is one, or else from a field process.
func (n *Node) neighbour() clock.Reading {
	if !n.apart() {
		return clock.Reading{}
	}
	if reading, found := n.replica.ReadingWithin(n.now, apartFrom); found {
		return reading
	}
	return n.gateway.Neighbour()
}

// hearNeighbour is for a node whose own peers are all far away.
func (n *Node) hearNeighbour() {
	if n.replica == nil || n.replica.NearestTrip() < apartFrom {
		return
	}
	reading := n.site.neighbour
	if n.isSite() {
		reading = n.neighbour()
	}
	n.witnesses.HearNearby(&n.nearby, reading, n.replica.NearestTrip())
}
