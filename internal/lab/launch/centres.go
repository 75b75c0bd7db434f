package launch

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os/exec"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/distance"
	"halden.example/bracket/internal/lab/workload"
)

// relays gives each centre a way to each port of each server.
func (s *System) relays() (kept, lost []distance.Relay) {
	c := s.config.Centres
	for from := range c.Relayed() {
		fromLost := c.OfServer[slices.Index(c.Numbers(), from)] == c.Lost
		for i, to := range c.Numbers() {
			for _, address := range []string{s.ports.http(i + 1), s.ports.field(i + 1), s.ports.peer(i + 1)} {
				relay := distance.Relay{From: from, To: address, HTTP: address == s.ports.http(i+1)}
				if from != to {
					relay.RoundTrip = c.RoundTrip
				}
				// The callers and the field near a lost centre still reach the other centres. Only its servers do not.
				if c.OfServer[i] == c.Lost || fromLost && address == s.ports.peer(i+1) {
					lost = append(lost, relay)
				} else {
					kept = append(kept, relay)
				}
			}
		}
	}
	return kept, lost
}

// startRelays gives those that will be cut a process of their own. The end of a cut wakes thousands at once, which must not hold the others up.
func (s *System) startRelays() (err error) {
	kept, lost := s.relays()
	if _, err := s.spawnRelays("relays", kept); err != nil {
		return err
	}
	s.toRelays, err = s.spawnRelays("lost-relays", lost)
	return err
}

func (s *System) spawnRelays(name string, relays []distance.Relay) (orders *json.Encoder, _ error) {
	if relays == nil {
		return json.NewEncoder(io.Discard), nil
	}
	cmd := exec.Command(s.config.Program, "relays")
	input, errInput := cmd.StdinPipe()
	output, errOutput := cmd.StdoutPipe()
	if err := errors.Join(errInput, errOutput); err != nil {
		return nil, err
	}
	process, err := s.exits.spawn(s.config.Data, name, mostThreads, cmd)
	if err != nil {
		return nil, err
	}
	s.tasks.Go(func() {
		<-s.ctx.Done()
		process.kill()
	})
	orders = json.NewEncoder(input)
	if err := orders.Encode(relays); err != nil {
		return nil, err
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return nil, <-s.exits
	}
	return orders, nil
}

// peerAddress is where one server reaches another.
func (s *System) peerAddress(from, to int) string {
	c := s.config.Centres
	if c.Relayed() == 0 || c.OfServer[from-1] == c.OfServer[to-1] {
		return s.ports.peer(to)
	}
	return distance.Via(c.Numbers()[from-1], s.ports.peer(to))
}

// Addresses are the servers' own, for HTTP.
func (s *System) Addresses() []string { return list(s.config.Servers, s.ports.http) }

func (s *System) loseCentre() {
	c := s.config.Centres
	if c.Lost == "" || !s.sleepUntil(c.LostAt) {
		return
	}
	_ = s.toRelays.Encode(true) // It fails only if the process has ended, which is reported.
	s.noteStruck(workload.Fault{At: time.Since(s.zero), For: c.LostFor, Kind: workload.LoseCentre, Server: 1 + slices.Index(c.OfServer, c.Lost)})
	s.sleepUntil(c.LostAt + c.LostFor)
	_ = s.toRelays.Encode(false)
}

// centreFlags tell the simulated field to use the relays.
func (s *System) centreFlags() (flags []string) {
	if c := s.config.Centres; c.Relayed() > 0 {
		for _, name := range c.OfServer {
			flags = append(flags, "--via-centres", name)
		}
		flags = append(flags, fmt.Sprintf("--via-near=%t", c.Near))
	}
	return flags
}
