package workload

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"strconv"
	"time"

	"halden.example/bracket/api"
)

const (
	// An operator asks about sessionLength queries, about thinkTime apart, and then turns to something else.
	sessionLength, thinkTime = 4, 3 * time.Second
	// eventRush is the share by which an event raises the rate of queries.
	eventRush = 0.15
)

func siteTraffic(g *grid, o Options, random *rand.Rand) []Query {
	var events []event
	for n := range int64(o.Duration/eventEvery) + 1 {
		events = append(events, nthEvent(g.seed, n))
	}
	return timedTraffic(g, o, random, events)
}

// timedTraffic draws scripts that repeat on a timer, operators who look around, and the rush that follows each event.
func timedTraffic(g *grid, o Options, random *rand.Rand, events []event) (queries []Query) {
	for n, rate := 0, 0.0; rate < (1-g.novelShare)*o.QPS; n++ {
		script, perSecond := g.script(random, ScriptPrefix+strconv.Itoa(n), o.Duration)
		queries, rate = append(queries, script...), rate+perSecond
	}
	sessions := func(from, until time.Duration, qps float64, place func() float64) {
		for at := from; at < min(until, o.Duration); at += time.Duration(random.ExpFloat64() * sessionLength / qps * float64(time.Second)) {
			queries = append(queries, g.session(random, at, place())...)
		}
	}
	sessions(0, o.Duration, g.novelShare*o.QPS, random.Float64)
	for _, e := range events {
		sessions(e.at+eventRamp, e.at+eventLength, eventRush*o.QPS, func() float64 { return e.from + eventReach*random.Float64() })
	}
	queries = slices.DeleteFunc(queries, func(q Query) bool { return q.At >= o.Duration })
	for i := range queries {
		queries[i].At = queries[i].At.Truncate(time.Millisecond)
	}
	slices.SortStableFunc(queries, func(a, b Query) int { return cmp.Compare(a.At, b.At) })
	return queries
}

// script asks a few questions together, as a dashboard does. One in five keeps to the clock's whole seconds,
// and one in ten starts only during the run.
func (g *grid) script(random *rand.Rand, name string, duration time.Duration) (queries []Query, perSecond float64) {
	panel := make([]api.Request, 1+random.IntN(6))
	for i := range panel {
		panel[i] = g.request(random, true)
		panel[i].Client = name
	}
	every := oneOf(random, 200*time.Millisecond, 500*time.Millisecond, time.Second, time.Second, 2*time.Second, 5*time.Second, 15*time.Second)
	start := time.Duration(random.Int64N(int64(every)))
	switch random.IntN(10) {
	case 0, 1:
		start = start.Truncate(time.Second)
	case 2:
		start += time.Duration(random.Int64N(int64(duration)))
	}
	for at := start; at < duration; at += every {
		for _, request := range panel {
			queries = append(queries, Query{At: at + time.Duration(random.Int64N(int64(20*time.Millisecond))), Request: request})
		}
	}
	return queries, float64(len(panel)) / every.Seconds()
}

// session is an operator who looks at one place on the network: again, more closely, or in another way.
func (g *grid) session(random *rand.Rand, at time.Duration, place float64) (queries []Query) {
	name := operatorName(random)
	var request api.Request
	for i := range 1 + random.IntN(2*sessionLength-1) {
		switch step := random.IntN(4); {
		case i == 0 || step < 2:
			t := g.topic(random)
			f := g.family(t.quantity)
			request = g.requestAbout(random, t, member{f, int(place * float64(g.count(f)))})
			request.Client = name
		case step == 2:
			request.Accuracy.Value /= 2
		}
		queries = append(queries, Query{At: at, Request: request})
		at += time.Duration(random.ExpFloat64() * float64(thinkTime))
	}
	return queries
}
