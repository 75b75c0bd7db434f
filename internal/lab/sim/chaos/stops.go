package chaos

import (
	"time"

	"halden.example/bracket/internal/engine/node"
	"halden.example/bracket/internal/lab/workload"
)

// A stop that is drawn by the time of day seldom falls within a copy, or between a probe and its reply.
// These stops are set off by the messages themselves, and the rarest messages are the likeliest to do so.

// Stops makes one machine's clock stand still as messages leave or arrive, anywhere in the site.
type Stops struct {
	// Machine is a server's number, or a field machine's, which counts down from -1.
	Machine int
	// No stop lasts beyond Until, and all together last no longer than Total.
	Until, Total time.Duration
	// next is the earliest that another may begin.
	next time.Duration
}

// stopChance is how likely a message is to set off a stop.
func stopChance(message any) float64 {
	switch m := message.(type) {
	case *node.Message:
		if m.Beat == nil {
			return 0.4 // part of a copy
		} else if !m.Beat.Live || m.Beat.EchoOf == 0 {
			return 0.02 // part of a join
		}
	case *upMessage:
		if len(m.Frames) > 0 {
			return 0.03
		}
		return 0.01
	case *downMessage:
		return 0.01
	}
	return 0.0002
}

// mayStop is called as each message leaves, and as it arrives.
func (w *World) mayStop(message any) {
	s := &w.Stops
	if s.Total <= 0 || w.Now() < s.next || w.Now() >= s.Until || !w.chance(stopChance(message)) {
		return
	}
	d := dice{w.random}
	f := workload.Fault{At: w.Now(), Kind: Suspend, Server: s.Machine}
	if s.Machine < 0 {
		f.Kind, f.Server = SuspendField, -1-s.Machine
	}
	f.For = min(d.between(4*time.Millisecond, oneOf(d, time.Second/4, time.Second/4, 3*time.Second)), s.Until-w.Now(), s.Total)
	s.Total, s.next = s.Total-f.For, w.Now()+f.For+d.between(20*time.Millisecond, 3*time.Second)
	w.Inject(f)
}

// stops draws the machine whose clock stands still.
func (d dice) stops(site *Site, healed time.Duration) Stops {
	machine := 1 + d.IntN(site.Servers+site.Spares)
	if d.IntN(4) == 0 {
		machine = -1 - d.IntN(site.Processes)
	}
	return Stops{Machine: machine, Until: healed, Total: healed / 3}
}

// detours makes some routes slow in one direction. A round trip hides any stop that is shorter than itself.
func (d dice) detours(site *Site) map[route]time.Duration {
	detours, share := map[route]time.Duration{}, oneOf(d, 0, 0.2, 0.5)
	for from := -site.Processes; from <= site.Servers+site.Spares; from++ {
		for to := -site.Processes; to <= site.Servers+site.Spares; to++ {
			longest := 400 * time.Millisecond
			if from > 0 && to > 0 {
				longest = 150 * time.Millisecond
			}
			if d.Float64() < share {
				detours[route{from, to}] = d.between(10*time.Millisecond, longest)
			}
		}
	}
	return detours
}
