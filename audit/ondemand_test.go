package main

import (
	"math"
	"testing"
)

// From 2 s on something is wrong with b, which last read 15 and moves by at most 5 a second. a reads 20.
func TestOnDemandSensorNeedNotShowWhatNobodyRead(t *testing.T) {
	sensorCut := fault{Kind: "cut", At: 2000, For: 60_000, Sensors: []string{"b"}}
	stationCut := fault{Kind: "cut", At: 2000, For: 60_000, Stations: []string{"two"}}
	for name, c := range map[string]struct {
		fault  *fault
		values []float64
		high   string
		want   offence
	}{
		"cut alone, and widened by its rate": {&sensorCut, nil, "80", ""},
		"cut alone, and not widened":         {&sensorCut, nil, "60", dropped},
		"cut with its station":               {&stationCut, nil, "80", dropped},
		"bad reading":                        {nil, []float64{20, 15, 15, math.NaN()}, "40", ""},
	} {
		t.Run(name, func(t *testing.T) {
			a := soundAudit(t)
			b := a.grid.byID["b"]
			if b.onDemand = true; c.fault != nil {
				must(t, a.addFault(c.fault))
			} else {
				b.values = c.values
			}
			must(t, a.add(0, exchangeOf(t, 10_000, 10_010, `{"query":"sum(load)","accuracy":100,"deadline_ms":200}`, `"low":20,"high":`+c.high)))
			expectOffence(t, a, c.want)
		})
	}
}
