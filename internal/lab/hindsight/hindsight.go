// Package hindsight bounds from below the sensor cost of a planner that knows every future value and query.
//
// In its model nothing is slow or broken, and the queries of each second are answered together at its end. A contact
// gives the exact value, and may start a fixed band around it. Bands lapse and vouches come for free, and each sensor
// has a free contact just before the first second. Decisions are left out, and a min or max needs no sensor to attain it.
//
// Sums and counts tie sensors together. A price on each unit of their widths unties them, so that each sensor can find
// its own best contacts. Whatever the prices, what all sensors pay, less the price of the widths allowed, is a lower bound.
package hindsight

import (
	"context"
	"errors"
	"math"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/query"
)

// Bound is about one quantity, after the warm-up. Costs are per second.
type Bound struct {
	Quantity string `json:"quantity"`
	// AtLeast is the lower bound.
	AtLeast float64 `json:"at_least"`
	// PlanCost is what the plans at the last prices cost, and PlanExcess the mean share by which they are too wide for
	// a sum or a count. Where the excess is small, the least cost lies between AtLeast and about PlanCost.
	PlanCost   float64 `json:"plan_cost"`
	PlanExcess float64 `json:"plan_excess"`
}

// Solve adjusts prices for so many rounds. More rounds give a tighter bound.
func Solve(ctx context.Context, w *workload.Workload, rounds int) ([]Bound, error) {
	queries, err := w.Queries()
	if err != nil {
		return nil, err
	}
	if len(queries) == 0 || queries[len(queries)-1].At < workload.WarmUp {
		return nil, errors.New("the workload has no queries after the warm-up")
	}
	series, err := w.Truth(nil)
	if err != nil {
		return nil, err
	}
	seconds := secondOf(queries[len(queries)-1].At)
	sensors := make([]sensor, len(series))
	for i := range sensors {
		sensors[i] = newSensor(&w.Inventory.Sensors[i], &series[i], seconds)
	}
	if err := attachDemand(sensors, query.NewCatalog(w.Inventory), queries); err != nil {
		return nil, err
	}
	quantities := w.Inventory.Quantities()
	bounds := make([]Bound, len(quantities.Values()))
	var group errgroup.Group
	for code, name := range quantities.Values() {
		group.Go(func() (err error) {
			bounds[code], err = newMarket(sensors, quantities.Sensors(int32(code)), seconds).settle(ctx, rounds)
			bounds[code].Quantity = name
			return err
		})
	}
	return bounds, group.Wait()
}

// secondOf numbers the seconds after the warm-up from 1. Second 0 stands for the end of the warm-up.
func secondOf(at time.Duration) int { return int((at-workload.WarmUp)/time.Second) + 1 }

// market is the sensors of one quantity, and the demands on them.
type market struct {
	sensors []*sensor
	demands []*demand
	seconds int
}

func newMarket(all []sensor, members []int32, seconds int) *market {
	m, seen := &market{seconds: seconds}, map[*demand]bool{}
	for _, i := range members {
		m.sensors = append(m.sensors, &all[i])
		for _, d := range all[i].demands {
			if !seen[d] {
				seen[d], m.demands = true, append(m.demands, d)
			}
		}
	}
	return m
}

func (m *market) settle(ctx context.Context, rounds int) (Bound, error) {
	const firstStep, lastStep = 2, 0.02
	var bound Bound
	p := newPlanner(m.seconds)
	for round := range rounds {
		if err := ctx.Err(); err != nil {
			return bound, err
		}
		var paid, contacts, excess, limits float64
		for _, d := range m.demands {
			paid -= d.open()
		}
		for _, s := range m.sensors {
			total, cost := p.plan(s)
			paid, contacts = paid+total, contacts+cost
		}
		step := firstStep * math.Pow(lastStep/firstStep, float64(round)/float64(rounds))
		for _, d := range m.demands {
			over, n := d.close(step)
			excess, limits = excess+over, limits+n
		}
		bound.AtLeast = max(bound.AtLeast, paid/float64(m.seconds))
		bound.PlanCost, bound.PlanExcess = contacts/float64(m.seconds), excess/max(limits, 1)
	}
	return bound, nil
}
