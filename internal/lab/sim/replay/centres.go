package replay

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
)

// Centres spreads the servers over control centres. With the zero value they stand side by side.
type Centres struct {
	// OfServer names each server's centre.
	OfServer []string
	// RoundTrip is added between any two centres.
	RoundTrip time.Duration
	// Near has field processes and client libraries prefer the servers of their own centre.
	Near bool
	// Lost, unless it is empty, names a centre that is cut off from everything at LostAt, for LostFor.
	Lost            string
	LostAt, LostFor time.Duration
}

// check takes the number of servers, and the time of the last query.
func (c Centres) check(servers int, last time.Duration) error {
	switch {
	case len(c.OfServer) != servers && (len(c.OfServer) > 0 || c.RoundTrip != 0 || c.Lost != ""):
		return fmt.Errorf("--centres must name one centre for each server, but it has %d names and --servers is %d", len(c.OfServer), servers)
	case c.RoundTrip < 0:
		return errors.New("--round-trip cannot be negative")
	case c.Lost == "":
	case !slices.Contains(c.OfServer, c.Lost):
		return fmt.Errorf("--lose-centre names %q, which is not in --centres", c.Lost)
	case slices.Min(c.OfServer) == slices.Max(c.OfServer):
		return errors.New("--lose-centre needs at least two centres")
	case c.LostAt < 0 || c.LostAt >= last || c.LostFor <= 0:
		return fmt.Errorf("--lose-at must be between 0 and the last query at %v, and --lose-for above 0", last)
	}
	return nil
}

// numbered counts the centres in the order in which they are first named.
func (c Centres) numbered() chaos.Centres {
	centres, names := chaos.Centres{RoundTrip: c.RoundTrip, Near: c.Near && c.OfServer != nil}, []string(nil)
	for _, name := range c.OfServer {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
		centres.OfServer = append(centres.OfServer, slices.Index(names, name))
	}
	return centres
}

func (c Centres) faults() []workload.Fault {
	if c.Lost == "" {
		return nil
	}
	return []workload.Fault{{At: c.LostAt, For: c.LostFor, Kind: chaos.LoseCentre, Server: 1 + slices.Index(c.OfServer, c.Lost)}}
}
