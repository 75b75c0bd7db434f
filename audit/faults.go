package main

import (
	"fmt"
	"slices"
)

// recoveryMs is how long the servers may take after a blackout to serve again.
const recoveryMs = 10_000

type fault struct {
	At       float64  `json:"at_ms"`
	For      float64  `json:"for_ms"`
	Kind     string   `json:"kind"`
	Sensors  []string `json:"sensors"`
	Stations []string `json:"stations"`
	Latency  float64  `json:"latency_ms"`
}

func (f *fault) end() float64 { return f.At + f.For }

func (f *fault) silences() bool {
	return f.Kind == "cut" || f.Kind == "restart"
}

func (a *audit) addFault(f *fault) error {
	switch f.Kind {
	case "kill", "drain", "pause", "isolate", "wipe", "rewind", "blackout":
		a.serverFaults = append(a.serverFaults, f)
		return nil
	case "slow", "cut", "restart", "clock":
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

// needNotBeGood covers a blackout with its recovery. The loss of a minority of servers excuses nothing.
func (a *audit) needNotBeGood(e *exchange) bool {
	return slices.ContainsFunc(a.serverFaults, func(f *fault) bool {
		return f.Kind == "blackout" && e.overlaps(f.At-a.clockError, f.end()+recoveryMs+a.clockError)
	})
}
