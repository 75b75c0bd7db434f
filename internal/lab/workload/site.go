package workload

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"halden.example/bracket/internal/model/interval"
)

// siteName is the case whose every seed is another utility: its quantities, network, labels and clients are all drawn.
const siteName = "site"

// quantities is what a site may measure. Each draws its own liveliness, period and resolution.
var quantities = []family{
	{quantity: "load", unit: "kW", signal: signal{limits: span(0, 400), levels: span(20, 180), wander: 0.4, noise: 0.3, step: 9, stepEvery: 70, surge: 45}},
	{quantity: "voltage", unit: "V", signal: signal{limits: span(0, 280), levels: span(224, 240), wander: 0.05, noise: 0.12, surge: -5}},
	{quantity: "temperature", unit: "C", declaresRate: true, signal: signal{limits: span(-40, 160), levels: span(35, 100), wander: 0.04, swing: 4, swingEvery: 900}},
	{quantity: "solar", unit: "kW", signal: signal{limits: span(0, 120), levels: span(-10, 90), wander: 0.5, swing: 12, swingEvery: 240, surge: -25}},
	{quantity: "exchange", unit: "kW", signal: signal{limits: span(-500, 500), levels: span(-150, 150), wander: 0.8, noise: 1.5, surge: 60}},
	{quantity: "charger", unit: "kW", signal: signal{limits: span(0, 150), levels: span(-20, 80), noise: 0.05, step: 30, stepEvery: 200}},
	{quantity: "current", unit: "A", declaresRate: true, signal: signal{limits: span(0, 630), levels: span(60, 380), wander: 0.6, noise: 0.8, surge: 50}},
}

var siteDeadlinesMs = []int{200, 300, 500, 1000, 2000, 3000, 5000, 10_000}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

// site draws a recipe. A smaller site has fewer feeders, of the usual size.
func site(seed uint64, scale float64) recipe {
	random := rand.New(rand.NewPCG(seed, partSite))
	fewer := func(n int) int { return max(2, int(float64(n)*min(1, scale))) }
	feeders := int(logUniform(random, span(60, 600)))
	nested := []label{{name: "feeder", values: fewer(feeders)}, {name: "substation", values: fewer(feeders / 6)}, {name: "region", values: 3 + random.IntN(6)}}
	// No two have as many values, or they would divide the sensors alike.
	crossing := []label{
		{name: "phase", values: 3, scattered: true}, {name: "tariff", values: 4 + random.IntN(4), scattered: true},
		{name: "maker", values: 8 + random.IntN(8), scattered: true}, {name: "year", values: 16 + random.IntN(20), scattered: true},
	}[:2+random.IntN(3)]
	r := recipe{
		name:        siteName,
		stationSize: oneOf(random, span(2, 12), span(10, 60), span(30, 250), span(200, 1000), span(1, 1000)),
		cost:        span(1, oneOf(random, 2.0, 8, 25, 100)),
		latencyMs:   oneOf(random, span(3, 40), span(5, 120), span(20, 300), span(80, 600)),
		novelShare:  oneOf(random, 0.01, 0.05, 0.15, 0.4),
		clients:     siteTraffic,
	}
	kinds := random.Perm(len(quantities))[:2+random.IntN(4)]
	for n, kind := range kinds {
		f := quantities[kind]
		f.count = 100_000 / len(kinds)
		if n == 0 {
			f.count += 100_000 % len(kinds)
		}
		f.period, f.labels = oneOf(random, time.Second, time.Second, time.Second, 2*time.Second, 5*time.Second), slices.Concat(nested, crossing)
		lively := logUniform(random, span(0.4, 2.5))
		f.signal.wander, f.signal.noise, f.signal.perUnit = lively*f.signal.wander, lively*f.signal.noise, oneOf(random, 10.0, 100)
		r.families = append(r.families, f)
	}
	tolerance := logUniform(random, span(0.7, 3))
	for i := range r.families {
		r.topics = append(r.topics, r.siteTopics(random, &r.families[i], nested, crossing, tolerance)...)
	}
	return r
}

// siteTopics asks about one quantity along the network and across it, so that a sensor is in many questions.
func (r *recipe) siteTopics(random *rand.Rand, f *family, nested, crossing []label, tolerance float64) (topics []topic) {
	// Every deadline leaves time to probe the slowest sensor of a new question.
	fitting, _ := slices.BinarySearch(siteDeadlinesMs, int(2.5*r.latencyMs.Hi)+50)
	move := tolerance * f.signal.usualMove()
	for range 14 {
		along, across := oneOf(random, nested...).name, random.Perm(len(crossing))
		first, second := crossing[across[0]].name, crossing[across[1]].name
		t := topic{
			aggregate: oneOf(random, "sum", "sum", "avg", "count", "min", "max"), quantity: f.quantity,
			by:       oneOf(random, []string{"feeder"}, []string{"feeder"}, []string{along}, []string{along, first}, []string{along, first, second}, []string{first, second}),
			accuracy: span(move, 3*move), deadlineMs: siteDeadlinesMs[fitting+random.IntN(4)], weight: logUniform(random, span(1, 8)),
		}
		if t.aggregate == "count" {
			t.operator, t.threshold, t.accuracy = ">", tail(f.signal.levels, 1), span(0.001, 0.006)
			if f.signal.surge < 0 && f.signal.levels.Lo > f.signal.limits.Lo {
				t.operator, t.threshold = "<", tail(f.signal.levels, -1)
			}
			if random.IntN(4) == 0 {
				t.by = nil
			}
		}
		topics = append(topics, t)
	}
	return topics
}

// tail is where an alarm's threshold lies: near the upper or the lower end of the usual levels.
func tail(levels interval.Interval, side float64) interval.Interval {
	at := func(share float64) interval.Interval { return interval.Point(levels.Mid() + side*share*levels.Width()) }
	return at(0.35).Hull(at(0.45))
}

// usualMove is how far a sensor typically moves in ten samples.
func (g *signal) usualMove() float64 {
	const tries = 2000
	total := 0.0
	for i := range int64(tries) {
		seed := mix(uint64(i))
		total += math.Abs(g.at(seed, i+10, 0) - g.at(seed, i, 0))
	}
	return total / tries
}
