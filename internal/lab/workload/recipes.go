package workload

import "time"

// recipes lists the generated workloads. The first is the built-in grid.
var recipes = []recipe{utility(), water(), datacentre(), wind(), soak(), selectors(), railway(), heating(), sewer()}

// utility is a distribution grid: transformers, and feeders and lines of 300 sensors.
func utility() recipe {
	region := label{name: "region", values: 4}
	return recipe{
		name: "utility",
		families: []family{
			{
				quantity: "temperature", unit: "C", count: 48_000, period: time.Second, declaresRate: true,
				signal: signal{limits: span(-40, 180), levels: span(35, 103), wander: 0.06},
				labels: []label{region},
			},
			{
				quantity: "load", unit: "kW", count: 30_000, period: time.Second,
				signal: signal{limits: span(0, 250), levels: span(15, 90), wander: 0.35, step: 6, stepEvery: 90},
				labels: []label{{name: "feeder", values: 100}, region},
			},
			{
				quantity: "voltage", unit: "V", count: 21_900, period: time.Second,
				signal: signal{limits: span(0, 300), levels: span(222, 242), wander: 0.08, noise: 0.05},
				labels: []label{{name: "line", values: 73}, region},
			},
			{
				quantity: "frequency", unit: "Hz", count: 100, period: time.Second,
				signal: signal{limits: span(45, 55), levels: span(49.99, 50.01), wander: 0.002},
				labels: []label{region},
			},
		},
		stationSize: span(12, 45), cost: span(1, 7), latencyMs: span(6, 110),
		topics: []topic{
			{aggregate: "sum", quantity: "load", by: []string{"feeder"}, accuracy: span(1.3, 5), deadlineMs: 200, weight: 55},
			{aggregate: "min", quantity: "voltage", by: []string{"line"}, accuracy: span(1, 3), deadlineMs: 1000, weight: 25},
			{aggregate: "count", quantity: "temperature", operator: ">", threshold: span(95, 95), accuracy: span(0.0005, 0.002), deadlineMs: 500, weight: 12},
			{aggregate: "count", quantity: "temperature", by: []string{"region"}, operator: ">", threshold: span(88, 98), accuracy: span(0.001, 0.004), deadlineMs: 500, weight: 3},
			{aggregate: "max", quantity: "temperature", by: []string{"region"}, accuracy: span(0.5, 2), deadlineMs: 2000, weight: 3},
			{aggregate: "avg", quantity: "voltage", by: []string{"line"}, accuracy: span(1, 3), deadlineMs: 2000, weight: 2},
		},
		scripts: 400, novelShare: 0.001,
	}
}

// water has small stations on a slow radio mesh, slow samples, and flows that step as pumps switch.
func water() recipe {
	zone := label{name: "zone", values: 60}
	return recipe{
		name: "water",
		families: []family{
			{
				quantity: "flow", unit: "l/s", count: 40_000, period: 2 * time.Second,
				signal: signal{limits: span(0, 400), levels: span(40, 160), wander: 0.05, step: 30, stepEvery: 40},
				labels: []label{zone, {name: "main", values: 25, scattered: true}},
			},
			{
				quantity: "pressure", unit: "kPa", count: 40_000, period: 2 * time.Second,
				signal: signal{limits: span(0, 1600), levels: span(250, 650), wander: 1, noise: 2},
				labels: []label{zone},
			},
			{
				quantity: "level", unit: "cm", count: 20_000, period: 5 * time.Second, declaresRate: true,
				signal: signal{limits: span(0, 1000), levels: span(250, 800), wander: 0.1, swing: 150, swingEvery: 400},
				labels: []label{zone},
			},
		},
		stationSize: span(2, 16), cost: span(1, 20), latencyMs: span(150, 900),
		topics: []topic{
			{aggregate: "sum", quantity: "flow", by: []string{"zone"}, accuracy: span(2, 8), deadlineMs: 3000, weight: 35},
			{aggregate: "sum", quantity: "flow", by: []string{"main"}, accuracy: span(4, 10), deadlineMs: 5000, weight: 10},
			{aggregate: "min", quantity: "pressure", by: []string{"zone"}, accuracy: span(5, 20), deadlineMs: 2000, weight: 30},
			{aggregate: "count", quantity: "level", operator: "<", threshold: span(200, 260), accuracy: span(0.001, 0.004), deadlineMs: 3000, weight: 10},
			{aggregate: "avg", quantity: "level", by: []string{"zone"}, accuracy: span(10, 30), deadlineMs: 10_000, weight: 15},
		},
		scripts: 250, novelShare: 0.0005,
	}
}

// datacentre has huge stations on fast links, quick noisy samples, and tenants spread over all the rows.
func datacentre() recipe {
	row := label{name: "row", values: 120}
	return recipe{
		name: "datacentre",
		families: []family{
			{
				quantity: "power", unit: "W", count: 60_000, period: 500 * time.Millisecond,
				signal: signal{limits: span(0, 1200), levels: span(150, 650), wander: 1, noise: 8, step: 60, stepEvery: 120},
				labels: []label{row, {name: "tenant", values: 200, scattered: true}, {name: "supply", values: 2, scattered: true}},
			},
			{
				quantity: "inlet", unit: "C", count: 30_000, period: 2 * time.Second, declaresRate: true,
				signal: signal{limits: span(0, 70), levels: span(17, 30), wander: 0.04},
				labels: []label{row},
			},
			{
				quantity: "fan", unit: "rpm", count: 10_000, period: 250 * time.Millisecond,
				signal: signal{limits: span(0, 20_000), levels: span(3000, 12_000), wander: 15, noise: 40},
				labels: []label{row},
			},
		},
		stationSize: span(200, 1000), cost: span(1, 2), latencyMs: span(2, 15),
		topics: []topic{
			{aggregate: "sum", quantity: "power", by: []string{"row"}, accuracy: span(20, 50), deadlineMs: 100, weight: 30},
			{aggregate: "sum", quantity: "power", by: []string{"tenant"}, accuracy: span(15, 60), deadlineMs: 500, weight: 25},
			{aggregate: "max", quantity: "power", by: []string{"row", "supply"}, accuracy: span(20, 40), deadlineMs: 200, weight: 10},
			{aggregate: "max", quantity: "inlet", by: []string{"row"}, accuracy: span(0.3, 1), deadlineMs: 200, weight: 25},
			{aggregate: "count", quantity: "fan", operator: "<", threshold: span(3800, 4200), accuracy: span(0.001, 0.003), deadlineMs: 300, weight: 10},
		},
		scripts: 600, novelShare: 0.002,
	}
}

// wind has strong trends, thresholds that keep moving, and sensors that sometimes read badly.
func wind() recipe {
	farm, model := label{name: "farm", values: 150}, label{name: "model", values: 6, scattered: true}
	return recipe{
		name: "wind",
		families: []family{
			{
				quantity: "output", unit: "kW", count: 50_000, period: time.Second,
				signal: signal{limits: span(0, 5000), levels: span(500, 4000), wander: 4, swing: 600, swingEvery: 300},
				labels: []label{farm, model},
			},
			{
				quantity: "vibration", unit: "mm/s", count: 25_000, period: time.Second,
				signal: signal{limits: span(0, 50), levels: span(1, 9), wander: 0.02, noise: 0.3, badShare: 0.0002},
				labels: []label{farm, model},
			},
			{
				quantity: "bearing", unit: "C", count: 25_000, period: 3 * time.Second, declaresRate: true,
				signal: signal{limits: span(-30, 150), levels: span(35, 85), wander: 0.05, swing: 6, swingEvery: 200},
				labels: []label{farm, model},
			},
		},
		stationSize: span(20, 200), cost: span(1, 10), latencyMs: span(30, 250),
		topics: []topic{
			{aggregate: "sum", quantity: "output", by: []string{"farm"}, accuracy: span(50, 150), deadlineMs: 500, weight: 50},
			{aggregate: "avg", quantity: "output", by: []string{"model"}, accuracy: span(150, 300), deadlineMs: 2000, weight: 5},
			{aggregate: "count", quantity: "vibration", by: []string{"model"}, operator: ">", threshold: span(7, 9), accuracy: span(0.003, 0.01), deadlineMs: 1000, weight: 15},
			{aggregate: "max", quantity: "bearing", by: []string{"farm"}, accuracy: span(1, 3), deadlineMs: 1000, weight: 20},
			{aggregate: "count", quantity: "bearing", operator: ">", threshold: span(70, 88), accuracy: span(0.002, 0.006), deadlineMs: 800, weight: 10},
		},
		scripts: 300, novelShare: 0.005,
	}
}

// soak is the built-in grid with random faults for as long as it lasts.
func soak() recipe {
	r := utility()
	r.name, r.faulty = "soak", true
	return r
}

// selectors asks about so many different sets of sensors that no server could keep them all.
func selectors() recipe {
	r := utility()
	r.name, r.novelShare = "selectors", 0.42
	for i := range r.families {
		f := &r.families[i]
		f.labels = append(f.labels, label{name: "block", values: 400}, label{name: "maker", values: 40, scattered: true},
			label{name: "year", values: 40, scattered: true})
	}
	for _, t := range r.topics[:3] {
		for _, by := range [][]string{{"block", "maker"}, {"block", "year"}, {"maker", "year"}} {
			t.by, t.deadlineMs, t.weight = by, 1000, 100
			r.topics = append(r.topics, t)
		}
	}
	return r
}
