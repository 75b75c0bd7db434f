package workload

import (
	"math/rand/v2"
	"time"

	"halden.example/bracket/internal/model/inventory"
)

const (
	// struckShare of the field suffers each fault.
	struckShare = 0.03
	// Faults name only servers that the smallest cluster has.
	namedServers = 3
	// A server has this long to catch up before the next is struck, so a majority is always well.
	serverRecovery = 15 * time.Second
)

// randomFaults draws field faults and server faults after the warm-up. The two kinds overlap freely.
func randomFaults(v *inventory.Inventory, duration time.Duration, random *rand.Rand) []Fault {
	seconds := func(lo, hi float64) time.Duration {
		return time.Duration(uniform(random, span(lo, hi))*1000) * time.Millisecond
	}
	var faults []Fault
	field, servers := WarmUp, WarmUp+seconds(0, 10)
	for min(field, servers) < duration {
		if field <= servers {
			f := fieldFault(v, random)
			f.At, f.For = field, seconds(1, 15)
			faults, field = append(faults, f), field+seconds(5, 25)
			continue
		}
		kinds := []Kind{Kill, Kill, Pause, Pause, Isolate, Isolate, Wipe, Wipe, Rewind, Rewind, Blackout}
		f := Fault{At: servers, For: seconds(0.5, 8), Kind: kinds[random.IntN(len(kinds))]}
		if f.Kind != Blackout {
			f.Server = oneOf(random, Leader, RaftLeader, 1+random.IntN(namedServers))
		}
		faults, servers = append(faults, f), servers+f.For+serverRecovery+seconds(0, 20)
	}
	return faults
}

func fieldFault(v *inventory.Inventory, random *rand.Rand) Fault {
	f := Fault{Kind: []Kind{Slow, Cut, Restart, Clock}[random.IntN(4)]}
	if f.Kind == Slow {
		f.Latency = fromMs(float64(int(logUniform(random, span(200, 3000)))))
	}
	if f.Kind == Clock {
		f.Step, f.DriftPPM = time.Duration(random.IntN(7201)-3600)*time.Second, float64(random.IntN(2*MaxDriftPPM+1)-MaxDriftPPM)
	}
	if (f.Kind == Slow || f.Kind == Cut) && random.IntN(2) == 0 {
		for _, i := range someOf(v.Len(), random) {
			f.Sensors = append(f.Sensors, v.List()[i].ID)
		}
		return f
	}
	for _, i := range someOf(len(v.Stations), random) {
		f.Stations = append(f.Stations, v.Stations[i].Name)
	}
	return f
}

func someOf(n int, random *rand.Rand) []int { return random.Perm(n)[:1+int(struckShare*float64(n))] }
