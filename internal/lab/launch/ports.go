package launch

import (
	"fmt"
	"net"
	"slices"
)

const (
	highestBasePort = 65535 - 99
	// A server listens for the field and for its peers this far above its HTTP port.
	fieldOffset, peerOffset = 20, 40
)

// ports lays out the hundred ports from a base. Servers are numbered from 1.
type ports int

func (p ports) at(offset int) string { return fmt.Sprintf("127.0.0.1:%d", int(p)+offset) }

func (p ports) http(n int) string  { return p.at(n - 1) }
func (p ports) field(n int) string { return p.at(fieldOffset + n - 1) }
func (p ports) peer(n int) string  { return p.at(peerOffset + n - 1) }
func (p ports) simulator() string  { return p.at(60) }
func (p ports) controls() string   { return p.at(99) }

// sensors is where field process n listens for devices. It is UDP, so it may share a number with another port.
func (p ports) sensors(n int) string { return p.at(n - 1) }

// checkFree fails before anything starts, rather than mistake another run's server for one of ours.
func (p ports) checkFree(servers int) error {
	all := slices.Concat(list(servers, p.http), list(servers, p.field), list(servers, p.peer), []string{p.simulator(), p.controls()})
	for _, address := range all {
		listener, err := net.Listen("tcp", address)
		if err != nil {
			return fmt.Errorf("cannot use ports %d to %d; stop what holds them, or choose others with --port: %w", p, p+99, err)
		}
		listener.Close()
	}
	return nil
}
