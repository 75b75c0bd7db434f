package replay

import (
	"slices"

	"halden.example/bracket/internal/lab/distance"
	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
)

// Centres spreads the servers over control centres.
type Centres = distance.Centres

func numbered(c Centres) chaos.Centres {
	return chaos.Centres{OfServer: c.Numbers(), RoundTrip: c.RoundTrip, Near: c.Near && c.OfServer != nil}
}

func lossOf(c Centres) []workload.Fault {
	if c.Lost == "" {
		return nil
	}
	return []workload.Fault{{At: c.LostAt, For: c.LostFor, Kind: workload.LoseCentre, Server: 1 + slices.Index(c.OfServer, c.Lost)}}
}
