package replay

import (
	"testing"
	"time"

	"halden.example/bracket/internal/lab/sim/chaos"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// The faults begin once the promises have settled, and each has time to end before the next.
const firstFault, faultLength, faultGap = 12 * time.Second, 1500 * time.Millisecond, faultLength + faultTail + 130*time.Millisecond

// inTurn strikes the given servers together with each kind of fault.
func inTurn(servers []int, kinds ...workload.Kind) (faults []workload.Fault) {
	for i, kind := range kinds {
		for _, server := range servers {
			faults = append(faults, workload.Fault{At: firstFault + time.Duration(i)*faultGap, For: faultLength, Kind: kind, Server: server})
		}
	}
	return faults
}

func TestLossOfAMinorityOrARestartCausesNoRefusals(t *testing.T) {
	losses := []workload.Kind{workload.Kill, workload.Pause, workload.Isolate, workload.Wipe, workload.Rewind}
	changes := inTurn([]int{1}, workload.Drain, workload.Drain, workload.Drain, chaos.Reload, chaos.Reload)
	changes[1].Server, changes[2].Server = 2, 3
	for name, o := range map[string]Options{
		"the server with most stations":       {Servers: 3, Faults: inTurn([]int{workload.Leader}, losses...)},
		"Raft's leader":                       {Servers: 3, Faults: inTurn([]int{workload.RaftLeader}, losses...)},
		"two of five":                         {Servers: 5, Faults: inTurn([]int{1, 4}, losses...)},
		"terse links":                         {Servers: 3, Processes: 100, Faults: inTurn([]int{workload.Leader}, losses...)},
		"rolling restart and new inventories": {Servers: 3, Faults: changes},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			scale := max(0.02, float64(o.Processes)/4000) // Each process needs a station.
			w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: scale, Duration: firstFault + 5*faultGap, QPS: 600}))
			o.ExplainEvery = 20
			struck := testtool.MustGet(Run(t.Context(), w, o))
			o.SpareServers = true
			spared := testtool.MustGet(Run(t.Context(), w, o))
			if struck.Verdict.Broken() > 0 {
				t.Error(struck.Verdict)
			}
			for i, f := range struck.ServerFaults {
				if without := spared.ServerFaults[i].Refusals; total(f.Refusals) > total(without) {
					t.Errorf("%s at %v: the refusals are %v, and without it %v", f.Kind, f.At, f.Refusals, without)
				}
			}
		})
	}
}

func total[K comparable](counts map[K]int) (sum int) {
	for _, n := range counts {
		sum += n
	}
	return sum
}
