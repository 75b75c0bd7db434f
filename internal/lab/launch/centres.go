package launch

import (
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/distance"
	"halden.example/bracket/internal/lab/workload"
)

// relays gives each centre a way to each port of each server.
func (s *System) relays() (all []distance.Relay) {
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
					relay.Cut = new(distance.Cut)
				}
				all = append(all, relay)
			}
		}
	}
	return all
}

// startRelays gives them a process of their own, since the end of a cut wakes thousands at once, which must not hold the callers up.
func (s *System) startRelays() (err error) {
	relays, cmd := s.relays(), exec.Command(s.config.Program, "relays")
	if relays == nil {
		return nil
	}
	input, errInput := cmd.StdinPipe()
	output, errOutput := cmd.StdoutPipe()
	if err := errors.Join(errInput, errOutput); err != nil {
		return err
	}
	process, err := s.exits.spawn(s.config.Data, "relays", mostThreads, cmd)
	if err != nil {
		return err
	}
	s.tasks.Go(func() {
		<-s.ctx.Done()
		process.kill()
	})
	s.toRelays = json.NewEncoder(input)
	if err := s.toRelays.Encode(relays); err != nil {
		return err
	}
	if _, err := output.Read(make([]byte, 1)); err != nil {
		return <-s.exits
	}
	return nil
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
