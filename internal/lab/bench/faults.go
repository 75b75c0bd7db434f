package bench

import (
	"cmp"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

const (
	// aftermath is how long after a server fault ends refusals are still put down to it.
	aftermath = 10 * time.Second
	// runGap is the longest time between the sending of two refused queries of one run.
	runGap = 100 * time.Millisecond
)

// FaultEffect is what happened from the start of a server fault until its aftermath ended or the next one started.
type FaultEffect struct {
	Kind workload.Kind `json:"kind"`
	// Server is 0 for a blackout.
	Server   int     `json:"server"`
	AtS      float64 `json:"at_s"`
	ForS     float64 `json:"for_s"`
	Refusals int     `json:"refusals"`
	// ExtraRefusals takes off as many as the run had in so long a time away from all faults.
	ExtraRefusals int `json:"extra_refusals"`
	// LongestRunMs is measured between the sending of a run's first and last query.
	LongestRunMs float64 `json:"longest_refusal_run_ms"`
	// These compare one second's field cost with the run's mean: the dearer of the two whole seconds that
	// the fault's first second touches, and the dearest of all.
	LossCost  float64 `json:"loss_cost_ratio"`
	WorstCost float64 `json:"worst_cost_ratio"`

	from, until time.Duration
}

// faultEffects takes the usual rate of refusals from measuredFrom on.
func faultEffects(records []check.Record, faults []workload.Fault, costs *Costs, measuredFrom time.Duration) []FaultEffect {
	// A fault of the field has refusals of its own, which would hide those of a server's loss if they counted as usual.
	var disturbed []FaultEffect
	for _, f := range faults {
		if f.Kind.InField() && f.Kind != workload.Clock {
			disturbed = append(disturbed, FaultEffect{from: f.At, until: f.At + f.For + aftermath})
		}
	}
	faults = slices.DeleteFunc(slices.Clone(faults), func(f workload.Fault) bool { return f.Kind.InField() })
	slices.SortFunc(faults, func(a, b workload.Fault) int { return cmp.Compare(a.At, b.At) })
	effects := []FaultEffect{}
	for i, f := range faults {
		e := FaultEffect{Kind: f.Kind, Server: f.Server, AtS: f.At.Seconds(), ForS: f.For.Seconds(), from: f.At, until: f.At + f.For + aftermath}
		if next := slices.IndexFunc(faults[i:], func(g workload.Fault) bool { return g.At >= f.At+f.For && g.At > f.At }); next > 0 {
			e.until = min(e.until, faults[i+next].At)
		}
		e.LossCost, e.WorstCost = costs.dearest(e.from, e.from+time.Second), costs.dearest(e.from, e.until)
		effects = append(effects, e)
	}
	disturbed = append(disturbed, effects...)
	var calm, calmRefused float64
	for i := range records {
		r := &records[i]
		if r.Sent >= measuredFrom && !slices.ContainsFunc(disturbed, func(e FaultEffect) bool { return e.covers(r) }) {
			if calm++; refused(r) {
				calmRefused++
			}
		}
	}
	for i := range effects {
		effects[i].countRefusals(records, calmRefused/max(1, calm))
	}
	return effects
}

func (e *FaultEffect) covers(r *check.Record) bool {
	return e.from <= r.Received && r.Received < e.until
}

func (e *FaultEffect) countRefusals(records []check.Record, usualShare float64) {
	var sendings []time.Duration
	usual := 0.0
	for i := range records {
		if r := &records[i]; e.covers(r) {
			if usual += usualShare; refused(r) {
				sendings = append(sendings, r.Sent)
			}
		}
	}
	slices.Sort(sendings)
	e.Refusals, e.ExtraRefusals = len(sendings), max(0, len(sendings)-int(math.Round(usual)))
	var first time.Duration
	for i, sent := range sendings {
		if i == 0 || sent-sendings[i-1] > runGap {
			first = sent
		}
		e.LongestRunMs = max(e.LongestRunMs, milliseconds(sent-first))
	}
}

// dearest is the highest cost of the whole seconds that a span of time touches, as a multiple of the mean.
func (c *Costs) dearest(from, until time.Duration) (ratio float64) {
	for at := from.Truncate(time.Second); at < until && int(at/time.Second) < len(c.BySecond) && c.FieldCost > 0; at += time.Second {
		ratio = max(ratio, math.Round(100*c.BySecond[at/time.Second]/c.FieldCost)/100)
	}
	return ratio
}
