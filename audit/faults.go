package main

import (
	"fmt"
	"slices"
)

// recoveryMs is how long a server that was down may take to serve again.
const recoveryMs = 10_000

// outOfService is the kind of fault that a recorder's mark becomes.
const outOfService = "out_of_service"

type fault struct {
	At       float64  `json:"at_ms"`
	For      float64  `json:"for_ms"`
	Kind     string   `json:"kind"`
	Sensors  []string `json:"sensors"`
	Stations []string `json:"stations"`
	Latency  float64  `json:"latency_ms"`
	Server   any      `json:"server"` // a number, or "leader"

	victim int
}

func (f *fault) end() float64 { return f.At + f.For }

func (f *fault) silences() bool {
	return f.Kind == "cut" || f.Kind == "restart" || f.Kind == outOfService
}

func (f *fault) strikes(server int) bool { return f.Kind == "blackout" || f.victim == server }

func (a *audit) addFault(f *fault) error {
	switch f.Kind {
	case "kill", "drain", "pause", "isolate", "wipe", "rewind", "blackout":
		if number, ok := f.Server.(float64); ok {
			f.victim = int(number)
		}
		a.serverFaults = append(a.serverFaults, f)
		return nil
	case "slow", "cut", "restart", "clock", outOfService:
		a.fieldFaults = append(a.fieldFaults, f)
	default:
		return fmt.Errorf("unknown kind of fault %q", f.Kind)
	}
	for _, id := range f.Sensors {
		s := a.grid.byID[id]
		if s == nil {
			return fmt.Errorf("a fault names the unknown sensor %q", id)
		}
		s.faults = append(s.faults, f)
	}
	for _, station := range f.Stations {
		for _, s := range a.grid.byStation[station] {
			s.faults = append(s.faults, f)
		}
	}
	return nil
}

// findLeaders takes "leader" to be the one server that served worst during the fault, of those not already struck.
func (a *audit) findLeaders() {
	for _, f := range a.serverFaults {
		if f.Server != "leader" {
			continue
		}
		failures := map[int]int{}
		for _, e := range a.exchanges {
			// Followers refuse too while they lack a leader, so only an isolated server is known by its refusals.
			served := e.reply != nil && e.Received <= e.due() && (f.Kind != "isolate" || e.reply.fromEvidence())
			if served || e.Sent < f.At || e.Sent > f.end() {
				continue
			}
			if !slices.ContainsFunc(a.serverFaults, func(other *fault) bool {
				return other != f && other.victim == e.Server && e.overlaps(other.At, other.end())
			}) {
				failures[e.Server]++
			}
		}
		for server, count := range failures {
			if count > failures[f.victim] {
				f.victim = server
			}
		}
	}
}

// mayBeDown reports whether the server that was asked had a reason not to reply. An isolated one has none.
func (a *audit) mayBeDown(e *exchange) bool {
	return slices.ContainsFunc(a.serverFaults, func(f *fault) bool {
		end := f.end() + recoveryMs
		if f.Kind == "pause" {
			end = f.end() + 1000
		}
		return f.Kind != "isolate" && f.strikes(e.Server) && e.overlaps(f.At-a.clockError, end)
	})
}

// needNotBeGood covers the first second of any server fault but a drain, and a struck server until it has recovered.
// A client library would have left that server.
func (a *audit) needNotBeGood(e *exchange) bool {
	return slices.ContainsFunc(a.serverFaults, func(f *fault) bool {
		from := f.At - a.clockError
		return f.Kind != "drain" && e.overlaps(from, f.At+1000+a.clockError) || f.strikes(e.Server) && e.overlaps(from, f.end()+recoveryMs)
	})
}
