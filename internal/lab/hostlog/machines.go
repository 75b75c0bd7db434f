package hostlog

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/launch"
)

// Machine is what a report says of one host.
type Machine struct {
	Name string      `json:"name"`
	Role launch.Role `json:"role"`
	Lost bool        `json:"lost,omitempty"`
	// StolenShare is the share of its CPU time that its own host took, in its last life.
	StolenShare float64 `json:"stolen_share"`
	Before      *Offset `json:"clock_before,omitempty"`
	After       *Offset `json:"clock_after,omitempty"`
}

// Machines describes each host.
func (r *Run) Machines() (all []Machine) {
	for _, host := range r.Hosts {
		m := Machine{Name: host.Name, Role: host.Role, Lost: r.lost(host.Name)}
		joined, finished := r.readings(r.Events[host.Name], Joined), r.readings(r.Events[host.Name], Finished)
		if len(joined) > 0 {
			m.Before = &joined[0].Clock
		}
		if len(joined) > 0 && len(finished) > 0 {
			first, last := joined[len(joined)-1], finished[len(finished)-1]
			m.After, m.StolenShare = &last.Clock, (last.StolenS-first.StolenS)/max(1, last.CPUS-first.CPUS)
		}
		all = append(all, m)
	}
	return all
}

func (m Machine) String() string {
	if m.Lost {
		return fmt.Sprintf("%s (%s) was LOST, and the run is judged without its results", m.Name, m.Role)
	}
	return fmt.Sprintf("%s (%s): %.1f%% of its CPU time stolen; clock %v before, %v after", m.Name, m.Role, 100*m.StolenShare, m.Before, m.After)
}

func (o *Offset) String() string {
	if o == nil {
		return "unknown"
	}
	return fmt.Sprintf("%+.2f ± %.2f ms", o.Ms, o.WithinMs)
}

func (o *Offset) size() float64 {
	if o == nil {
		return 0
	}
	return math.Abs(o.Ms)
}

// Notable keeps a summary short: of the field hosts it has only the lost, the most robbed of time, and the one whose clock is furthest out.
func Notable(all []Machine) []Machine {
	fields := slices.DeleteFunc(slices.Clone(all), func(m Machine) bool { return m.Role != launch.Field })
	if len(fields) == 0 {
		return all
	}
	robbed := slices.MaxFunc(fields, func(a, b Machine) int { return cmp.Compare(a.StolenShare, b.StolenShare) })
	furthest := slices.MaxFunc(fields, func(a, b Machine) int {
		return cmp.Compare(max(a.Before.size(), a.After.size()), max(b.Before.size(), b.After.size()))
	})
	return slices.DeleteFunc(slices.Clone(all), func(m Machine) bool { return m.Role == launch.Field && !m.Lost && m != robbed && m != furthest })
}

// ClockFlaws says where two clocks surely differed by more than the judge was told. Servers' clocks do not matter.
func ClockFlaws(all []Machine, clockError, skew time.Duration) (flaws []string) {
	check := func(flag string, allowed time.Duration, applies func(a, b launch.Role) bool) {
		most, between := 0.0, ""
		for _, a := range all {
			for _, b := range all {
				if gap := max(a.Before.ahead(b.Before), a.After.ahead(b.After)); gap > most && applies(a.Role, b.Role) {
					most, between = gap, a.Name+" and "+b.Name
				}
			}
		}
		if most > allowed.Seconds()*1000 {
			flaws = append(flaws, fmt.Sprintf("the clocks of %s differed by at least %.2f ms, but %s is %v", between, most, flag, allowed))
		}
	}
	check("--clock-error", clockError, func(a, b launch.Role) bool {
		return a != launch.Server && b != launch.Server && (a == launch.Sender || b == launch.Sender)
	})
	check("--skew", skew, func(a, b launch.Role) bool { return a == launch.Field && b == launch.Field })
	return flaws
}

// ahead is the least by which one clock led the other.
func (o *Offset) ahead(other *Offset) float64 {
	if o == nil || other == nil {
		return 0
	}
	return o.Ms - o.WithinMs - other.Ms - other.WithinMs
}
