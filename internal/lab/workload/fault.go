package workload

import (
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"time"

	"halden.example/bracket/internal/model/inventory"
)

// Kind is a kind of fault.
type Kind string

// The first four strike the field, and the rest the servers.
const (
	Slow     Kind = "slow"
	Cut      Kind = "cut"
	Restart  Kind = "restart"
	Clock    Kind = "clock"
	Kill     Kind = "kill"
	Pause    Kind = "pause"
	Isolate  Kind = "isolate"
	Wipe     Kind = "wipe"
	Rewind   Kind = "rewind"
	Blackout Kind = "blackout"
	// Drain asks a server to stop, as a rolling restart does.
	Drain Kind = "drain"
	// LoseCentre silently cuts off the centre that holds Fault.Server. Its servers still hear each other, and no connection closes.
	// It comes from a flag, and never from a workload's file.
	LoseCentre Kind = "lose centre"
)

// InField reports whether the fault strikes sensors or stations.
func (k Kind) InField() bool { return k == Slow || k == Cut || k == Restart || k == Clock }

// As Fault.Server, Leader is the server that holds most stations when the fault begins, and RaftLeader the one that leads Raft.
const Leader, RaftLeader = 0, -1

// MaxDriftPPM is the most that a clock fault may drift.
const MaxDriftPPM = 500

// Fault is something that breaks at At and is mended For later.
type Fault struct {
	At, For           time.Duration
	Kind              Kind
	Sensors, Stations []string
	// Latency is the round trip during a Slow fault.
	Latency time.Duration
	// Step and DriftPPM belong to a Clock fault.
	Step     time.Duration
	DriftPPM float64
	// Server counts from 1, or is Leader or RaftLeader.
	Server int
}

type faultLine struct {
	AtMs      float64  `json:"at_ms"`
	ForMs     float64  `json:"for_ms"`
	Kind      Kind     `json:"kind"`
	Sensors   []string `json:"sensors,omitempty"`
	Stations  []string `json:"stations,omitempty"`
	LatencyMs float64  `json:"latency_ms,omitempty"`
	StepMs    float64  `json:"step_ms,omitempty"`
	DriftPPM  float64  `json:"drift_ppm,omitempty"`
	Server    any      `json:"server,omitempty"`
}

func parseFault(line []byte, v *inventory.Inventory) (Fault, error) {
	var l faultLine
	if err := json.Unmarshal(line, &l); err != nil {
		return Fault{}, err
	}
	f := Fault{
		At: fromMs(l.AtMs), For: fromMs(l.ForMs), Kind: l.Kind, Sensors: l.Sensors, Stations: l.Stations,
		Latency: fromMs(l.LatencyMs), Step: fromMs(l.StepMs), DriftPPM: l.DriftPPM,
	}
	if f.At < 0 || f.For < 0 || f.Latency < 0 {
		return f, errors.New("at_ms, for_ms and latency_ms cannot be negative")
	}
	switch f.Kind {
	case Slow, Cut, Restart, Clock:
		return f, f.checkField(v)
	case Kill, Pause, Isolate, Wipe, Rewind, Drain:
		if n, ok := l.Server.(float64); ok && n >= 1 && n == math.Trunc(n) {
			f.Server = int(n)
		} else if l.Server == "raft_leader" {
			f.Server = RaftLeader
		} else if l.Server != "leader" {
			return f, fmt.Errorf(`a %s fault needs "server": a number from 1, "leader" or "raft_leader"`, f.Kind)
		}
		return f, nil
	case Blackout:
		return f, nil
	default:
		return f, fmt.Errorf("unknown kind of fault %q", f.Kind)
	}
}

func (f Fault) checkField(v *inventory.Inventory) error {
	if len(f.Sensors) > 0 && (f.Kind == Restart || f.Kind == Clock) {
		return fmt.Errorf("a %s fault strikes stations, not sensors", f.Kind)
	}
	if math.Abs(f.DriftPPM) > MaxDriftPPM {
		return fmt.Errorf("drift_ppm is %g, and may be at most %d either way", f.DriftPPM, MaxDriftPPM)
	}
	for _, id := range f.Sensors {
		if _, ok := v.Find(id); !ok {
			return fmt.Errorf("sensor %q is not in the inventory", id)
		}
	}
	for _, name := range f.Stations {
		if _, ok := v.Station(name); !ok {
			return fmt.Errorf("station %q is not in the inventory", name)
		}
	}
	return nil
}

func (f Fault) line() any {
	l := faultLine{
		AtMs: toMs(f.At), ForMs: toMs(f.For), Kind: f.Kind, Sensors: f.Sensors, Stations: f.Stations,
		LatencyMs: toMs(f.Latency), StepMs: toMs(f.Step), DriftPPM: f.DriftPPM,
	}
	switch {
	case f.Kind.InField() || f.Kind == Blackout:
	case f.Server == Leader:
		l.Server = "leader"
	case f.Server == RaftLeader:
		l.Server = "raft_leader"
	default:
		l.Server = f.Server
	}
	return l
}
