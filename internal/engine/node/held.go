package node

import "halden.example/bracket/internal/model/clock"

// StationsHeld counts the stations that have a live link to this server. One that has just stopped is not among them, though it is not yet silent.
func (n *Node) StationsHeld(now clock.Time) (held int) {
	if !n.Ready(now) {
		return 0
	}
	for station := range int32(n.store.NumStations()) {
		if n.gateway.Holds(station) {
			held++
		}
	}
	return held
}
