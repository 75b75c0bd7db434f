// Package distance puts control centres between real processes on one machine. Whatever stands near a centre reaches each
// server through a relay, which delays what it carries, and carries nothing while either end's centre is lost.
package distance

import (
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"slices"
	"time"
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

// Check takes the number of servers, and the time of the last query.
func (c Centres) Check(servers int, last time.Duration) error {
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

// Numbers gives each server's centre, counted from zero in the order in which they are first named.
func (c Centres) Numbers() (ofServer []int) {
	var names []string
	for _, name := range c.OfServer {
		if !slices.Contains(names, name) {
			names = append(names, name)
		}
		ofServer = append(ofServer, slices.Index(names, name))
	}
	return ofServer
}

// Relayed is how many centres need relays, which is none if there is no distance and no loss to play.
func (c Centres) Relayed() int {
	if c.RoundTrip == 0 && c.Lost == "" {
		return 0
	}
	return slices.Max(c.Numbers()) + 1
}

// OfCaller is the one of so many centres that a caller stands near.
func OfCaller(name string, centres int) int {
	return int(crc32.ChecksumIEEE([]byte(name)) % uint32(centres))
}

// From turns one address of each server into those to dial from a centre. It also returns the ones to prefer.
func (c Centres) From(centre int, servers []string) (all, near []string) {
	for i, own := range c.Numbers() {
		if all = append(all, Via(centre, servers[i])); c.Near && own == centre {
			near = append(near, all[i])
		}
	}
	return all, near
}

// Via is the address of a centre's relay to a server. It has the same port, on another address of loopback.
func Via(centre int, server string) string {
	_, port, _ := net.SplitHostPort(server)
	return fmt.Sprintf("127.0.%d.1:%s", centre+1, port)
}
