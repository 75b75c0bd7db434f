package bench

import (
	"math"
	"time"

	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
)

// Costs are what the field counted.
type Costs struct {
	FieldCost   float64            `json:"field_cost_per_s"`
	SensorCost  float64            `json:"sensor_cost_per_s"`
	StationCost float64            `json:"station_cost_per_s"`
	ByQuantity  map[string]float64 `json:"sensor_cost_by_quantity_per_s"`
	Probes      float64            `json:"probes_per_s"`
	Pushes      float64            `json:"pushes_per_s"`
	Retries     float64            `json:"retries_per_s"`
	Vouches     float64            `json:"vouches_per_s"`
	// Bare counts the exchanges that held neither a contact nor a vouch.
	Bare  float64 `json:"bare_exchanges_per_s"`
	Bytes float64 `json:"field_bytes_per_s"`
	// StreamBytes is what a plain stream of every sample would carry.
	StreamBytes float64 `json:"stream_bytes_per_s"`

	WorstSecond float64 `json:"worst_second_cost"`
	// WarmUp is all that was spent until the warm-up ended, not a rate.
	WarmUp float64 `json:"warmup_cost"`
	// DoubleProbes covers the whole run.
	DoubleProbes float64 `json:"double_probes"`
	// BySecond is the field cost of each second from time zero, averaged over ResolutionS.
	BySecond    []float64 `json:"cost_by_second"`
	ResolutionS float64   `json:"cost_resolution_s"`
}

func costs(m Meter, from, until time.Duration) Costs {
	rate := func(total func(*sim.Totals) float64) float64 {
		return math.Round(m.between(from, until, total)/(until-from).Seconds()*10) / 10
	}
	upTo := func(end time.Duration, total func(*sim.Totals) float64) float64 {
		return math.Round(m.first(total) + m.between(-m.Every, end, total))
	}
	c := Costs{
		FieldCost:    rate((*sim.Totals).FieldCost),
		SensorCost:   rate(func(t *sim.Totals) float64 { return t.SensorCost }),
		StationCost:  rate(func(t *sim.Totals) float64 { return t.StationCost }),
		Probes:       rate(func(t *sim.Totals) float64 { return float64(t.Probes) }),
		Pushes:       rate(func(t *sim.Totals) float64 { return float64(t.Pushes) }),
		Retries:      rate(func(t *sim.Totals) float64 { return float64(t.Retries) }),
		Vouches:      rate(func(t *sim.Totals) float64 { return float64(t.Vouches) }),
		Bare:         rate(func(t *sim.Totals) float64 { return float64(t.BareFrames + t.BareOrders) }),
		Bytes:        rate(func(t *sim.Totals) float64 { return float64(t.Bytes) }),
		WarmUp:       upTo(min(until, workload.WarmUp), (*sim.Totals).FieldCost),
		DoubleProbes: upTo(until+m.Every, func(t *sim.Totals) float64 { return float64(t.DoubleProbes) }),
		ByQuantity:   map[string]float64{},
		ResolutionS:  m.Every.Seconds(),
	}
	for _, readings := range m.Parts {
		if len(readings) == 0 {
			continue
		}
		for quantity := range readings[len(readings)-1].Totals.ByQuantity {
			if _, known := c.ByQuantity[quantity]; !known {
				c.ByQuantity[quantity] = rate(func(t *sim.Totals) float64 { return t.ByQuantity[quantity] })
			}
		}
	}
	for at := time.Duration(0); at < until; at += time.Second {
		cost := math.Round(m.between(at, at+time.Second, (*sim.Totals).FieldCost))
		c.BySecond = append(c.BySecond, cost)
		if at >= from {
			c.WorstSecond = max(c.WorstSecond, cost)
		}
	}
	return c
}
