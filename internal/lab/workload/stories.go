package workload

import (
	"math"
	"math/rand/v2"
	"time"
)

// A story is a recipe whose sensors move together, for a physical reason, and in which one incident strikes one area.

// incidentOf is a story's incident. It begins 50 to 65 s into the run.
func incidentOf(seed uint64) event {
	return event{
		at:   time.Duration(50_000+15_000*share(seed, 0, -1)) * time.Millisecond,
		from: share(seed, 1, -1) * (1 - eventReach),
	}
}

// storyTraffic keeps operators at the incident for twice as long as at a site's event.
func storyTraffic(g *grid, o Options, random *rand.Rand) []Query {
	e := incidentOf(g.seed)
	return timedTraffic(g, o, random, []event{e, {at: e.at + eventLength - eventRamp, from: e.from}})
}

// struckStations names every nth station in the incident's area.
func (g *grid) struckStations(nth int) (names []string) {
	v, from := g.inventory, incidentOf(g.seed).from
	for s, station := range v.Stations {
		first, end := float64(station.First)/float64(v.Len()), float64(station.End)/float64(v.Len())
		if end > from && first < from+eventReach && s%nth == 0 {
			names = append(names, station.Name)
		}
	}
	return names
}

// moment is where and when a sample is taken. Families of equal count have the same places, and so measure the same plant.
type moment struct {
	seed           uint64
	place, seconds float64
}

// trait is a number in [0, 1) that is fixed for the plant at this place.
func (m moment) trait(stream int) float64 {
	return share(m.seed, stream, int64(mix(math.Float64bits(m.place))))
}

// incident returns the seconds since it began, which are negative before it and outside its area, and how far
// into the area this place lies, from 0 to 1.
func (m moment) incident() (since, into float64) {
	e := incidentOf(m.seed)
	if into = (m.place - e.from) / eventReach; into < 0 || into >= 1 {
		return -1, 0
	}
	return m.seconds - e.at.Seconds(), into
}

// ramp rises from 0 to 1 as x goes from 0 to length.
func ramp(x, length float64) float64 { return min(max(x/length, 0), 1) }

func fraction(x float64) float64 { return x - math.Floor(x) }

const railwayRoutes = 200

// railway is the 1,500 V supply of suburban railways. Each train's load passes from one feeder to the next.
func railway() recipe {
	labels := []label{{name: "section", values: 4 * railwayRoutes}, {name: "route", values: railwayRoutes}, {name: "intake", values: 25}, {name: "track", values: 2, scattered: true}}
	return recipe{
		name: "railway",
		families: []family{
			{
				quantity: "traction", unit: "A", count: 35_000, period: 500 * time.Millisecond, labels: labels,
				signal: signal{limits: span(-3000, 6000), levels: span(5, 40), wander: 0.1, noise: 1, perUnit: 1},
				story:  func(idle float64, m moment) float64 { return idle + trainCurrent(m) },
			},
			{
				quantity: "catenary", unit: "V", count: 35_000, period: time.Second, labels: labels,
				signal: signal{limits: span(0, 2000), levels: span(1560, 1640), wander: 0.4, noise: 2, perUnit: 1},
				story:  func(open float64, m moment) float64 { return open - (0.08+0.1*m.trait(2))*trainCurrent(m) },
			},
			{
				quantity: "rail", unit: "C", count: 30_000, period: 10 * time.Second, declaresRate: true, labels: labels,
				signal: signal{limits: span(-30, 80), levels: span(24, 50), wander: 0.08, perUnit: 10},
			},
		},
		stationSize: span(15, 90), cost: span(1, 4), latencyMs: span(4, 45),
		topics: []topic{
			{aggregate: "sum", quantity: "traction", by: []string{"route"}, accuracy: span(8, 30), deadlineMs: 500, weight: 25},
			{aggregate: "sum", quantity: "traction", by: []string{"intake"}, accuracy: span(5, 15), deadlineMs: 2000, weight: 8},
			{aggregate: "max", quantity: "traction", by: []string{"section"}, accuracy: span(100, 300), deadlineMs: 250, weight: 15},
			{aggregate: "min", quantity: "catenary", by: []string{"route", "track"}, accuracy: span(20, 60), deadlineMs: 500, weight: 25},
			{aggregate: "count", quantity: "catenary", by: []string{"intake"}, operator: "<", threshold: span(1250, 1350), accuracy: span(0.002, 0.006), deadlineMs: 1000, weight: 10},
			{aggregate: "max", quantity: "rail", by: []string{"route"}, accuracy: span(1, 2), deadlineMs: 5000, weight: 12},
			{aggregate: "count", quantity: "rail", operator: ">", threshold: span(46, 48), accuracy: span(0.001, 0.003), deadlineMs: 5000, weight: 5},
		},
		novelShare: 0.03, clients: storyTraffic,
	}
}

// trainCurrent is what the trains near a feeder draw. In the incident the signals fail: all brake, stand, and start together.
func trainCurrent(m moment) (amperes float64) {
	// All in seconds of running: a route's length, the gap between stops, and how far a feeder reaches.
	const length, stops, reach = 1500, 110, 20
	const held = 30
	route, along := math.Modf(m.place * railwayRoutes)
	since, _ := m.incident()
	clock := m.seconds - held*ramp(since, held)
	for direction, x := range []float64{along * length, (1 - along) * length} {
		headway := 150 + 300*share(m.seed, 2, int64(route))
		// How far the nearest train is past the feeder.
		past := headway * (fraction((clock-x)/headway+share(m.seed, 3+direction, int64(route))) - 0.5)
		// From each stop it accelerates, cruises, feeds its braking back, and stands.
		t := stops * fraction((x+past)/stops)
		effort := ramp(t, 4) - 0.8*ramp(t-28, 5) - 0.7*ramp(t-68, 3) + 0.5*ramp(t-82, 6)
		override := ramp(since, 2) - ramp(since-held-20, 8)
		effort += override * (-0.5 + 0.5*ramp(since-8, 6) + 1.2*ramp(since-held, 4) - effort)
		amperes += 2000 * effort * (1 - ramp(math.Abs(past), reach))
	}
	return amperes
}

// heating is a city's district heating: taps open for seconds, valves hunt, and changes of temperature travel down the pipes.
func heating() recipe {
	labels := []label{{name: "branch", values: 300}, {name: "district", values: 20}, {name: "landlord", values: 90, scattered: true}}
	return recipe{
		name: "heating",
		families: []family{
			{
				quantity: "heat", unit: "kW", count: 40_000, period: 2 * time.Second, labels: labels,
				signal: signal{limits: span(0, 1000), levels: span(20, 90), wander: 0.15, perUnit: 10},
				story:  buildingHeat,
			},
			{
				quantity: "supply", unit: "C", count: 40_000, period: 4 * time.Second, declaresRate: true, labels: labels,
				signal: signal{limits: span(0, 140), levels: span(76, 92), wander: 0.02, perUnit: 10},
				story: func(mean float64, m moment) float64 {
					along := fraction(20 * m.place)
					return mean - 8*along + 4*math.Sin(2*math.Pi*(m.seconds/900-3*along))
				},
				storyRate: 0.06,
			},
			{
				quantity: "differential", unit: "kPa", count: 20_000, period: time.Second, labels: labels,
				signal: signal{limits: span(0, 1000), levels: span(280, 360), wander: 0.3, noise: 1.5, perUnit: 1},
				story: func(atPump float64, m moment) float64 {
					// A district's pump controller moves all of its pressures at once.
					district, along := math.Modf(20 * m.place)
					return pumping(m) * (atPump - 190*along + 8*math.Sin(m.seconds/(5+5*share(m.seed, 2, int64(district)))+district))
				},
			},
		},
		stationSize: span(40, 250), cost: span(2, 12), latencyMs: span(60, 350),
		topics: []topic{
			{aggregate: "sum", quantity: "heat", by: []string{"branch"}, accuracy: span(2, 6), deadlineMs: 2000, weight: 25},
			{aggregate: "sum", quantity: "heat", by: []string{"landlord"}, accuracy: span(2, 8), deadlineMs: 10_000, weight: 12},
			{aggregate: "sum", quantity: "heat", by: []string{"district"}, accuracy: span(1, 3), deadlineMs: 5000, weight: 6},
			{aggregate: "min", quantity: "differential", by: []string{"district"}, accuracy: span(5, 10), deadlineMs: 1000, weight: 20},
			{aggregate: "avg", quantity: "differential", by: []string{"branch"}, accuracy: span(10, 25), deadlineMs: 2000, weight: 10},
			{aggregate: "min", quantity: "supply", by: []string{"branch"}, accuracy: span(0.5, 2), deadlineMs: 3000, weight: 17},
			{aggregate: "count", quantity: "supply", by: []string{"landlord"}, operator: "<", threshold: span(70, 72), accuracy: span(0.001, 0.01), deadlineMs: 5000, weight: 10},
		},
		novelShare: 0.05, clients: storyTraffic,
		// The power cut that stops the pumps also stops the stations that have no battery.
		faults: func(g *grid, at time.Duration) []Fault {
			return []Fault{{At: at, For: 12 * time.Second, Kind: Restart, Stations: g.struckStations(2)}}
		},
	}
}

// pumping is the share of their pressure that the pumps give. In the incident they run down, and restart after 25 s.
func pumping(m moment) float64 {
	since, into := m.incident()
	since -= 4 * into
	return 1 - 0.85*ramp(since, 6) + 0.85*ramp(since-25, 15)
}

func buildingHeat(radiators float64, m moment) float64 {
	heat := radiators
	if m.trait(2) < 0.15 {
		heat *= 1 + 0.3*math.Sin(2*math.Pi*(m.seconds/(40+80*m.trait(3))+m.trait(4)))
	}
	turn := int64(m.seconds/(8+30*m.trait(5)) + m.trait(6))
	if tap := share(math.Float64bits(m.trait(7)), 0, turn); tap < 0.12 {
		heat += 10 + 250*tap
	}
	// Most buildings are small, and a few are ten times their size.
	return heat * 0.4 * math.Pow(12, math.Pow(m.trait(8), 3)) * math.Sqrt(pumping(m))
}

// sewer is a region's drains: wells fill slowly and are pumped out quickly, and most sensors are on batteries.
func sewer() recipe {
	labels := []label{{name: "catchment", values: 250}, {name: "works", values: 30}, {name: "contractor", values: 7, scattered: true}}
	return recipe{
		name: "sewer",
		families: []family{
			{
				quantity: "well", unit: "cm", count: 25_000, period: 2 * time.Second, declaresRate: true, labels: labels,
				signal: signal{limits: span(0, 600), levels: span(40, 90), noise: 1, perUnit: 1},
				story: func(low float64, m moment) float64 {
					full, _ := wellCycle(m)
					flood := runoff(m)
					return low + 100*full*(1-flood) + 280*flood
				},
				storyRate: 12,
			},
			{
				quantity: "pumped", unit: "l/s", count: 25_000, period: 2 * time.Second, labels: labels,
				signal: signal{limits: span(0, 200), levels: span(10, 70), wander: 0.05, noise: 0.6, perUnit: 10},
				story: func(duty float64, m moment) float64 {
					if runoff(m) > 0.5 {
						return 1.7 * duty // The standby pump joins in.
					} else if _, running := wellCycle(m); running || runoff(m) > 0.2 {
						return duty
					}
					return 0
				},
			},
			{
				quantity: "depth", unit: "%", count: 50_000, period: 5 * time.Second, labels: labels,
				signal: signal{limits: span(0, 100), levels: span(5, 55), wander: 0.1, noise: 0.4, badShare: 0.0001, perUnit: 10},
				story: func(dry float64, m moment) float64 {
					depth := dry + 80*runoff(m)
					if depth > 95 && m.trait(5) < 0.2 {
						return math.NaN() // An ultrasonic gauge hears no echo once the water reaches it.
					}
					return depth
				},
			},
		},
		stationSize: span(3, 30), cost: span(2, 40), latencyMs: span(120, 1100),
		topics: []topic{
			{aggregate: "sum", quantity: "pumped", by: []string{"works"}, accuracy: span(0.4, 1.5), deadlineMs: 5000, weight: 12},
			{aggregate: "sum", quantity: "pumped", by: []string{"catchment"}, accuracy: span(1, 3), deadlineMs: 3000, weight: 15},
			{aggregate: "count", quantity: "pumped", by: []string{"works", "contractor"}, operator: ">", threshold: span(1, 1), accuracy: span(0.01, 0.04), deadlineMs: 10_000, weight: 8},
			{aggregate: "max", quantity: "well", by: []string{"catchment"}, accuracy: span(10, 25), deadlineMs: 3000, weight: 20},
			{aggregate: "count", quantity: "well", by: []string{"works"}, operator: ">", threshold: span(220, 250), accuracy: span(0.0003, 0.003), deadlineMs: 3000, weight: 15},
			{aggregate: "avg", quantity: "depth", by: []string{"catchment"}, accuracy: span(2, 6), deadlineMs: 10_000, weight: 15},
			{aggregate: "count", quantity: "depth", by: []string{"works"}, operator: ">", threshold: span(75, 85), accuracy: span(0.001, 0.005), deadlineMs: 5000, weight: 15},
		},
		novelShare: 0.02, clients: storyTraffic,
		// Water over their lids makes some radios retry, and then silences others.
		faults: func(g *grid, at time.Duration) []Fault {
			return []Fault{
				{At: at + 10*time.Second, For: 35 * time.Second, Kind: Slow, Stations: g.struckStations(3), Latency: 2500 * time.Millisecond},
				{At: at + 25*time.Second, For: 20 * time.Second, Kind: Cut, Stations: g.struckStations(10)},
			}
		},
	}
}

// wellCycle says how full a well is in dry weather, from 0 to 1, and whether its pump runs.
func wellCycle(m moment) (full float64, running bool) {
	filling := 0.65 + 0.2*m.trait(2)
	t := fraction(m.seconds/(240+660*m.trait(3)) + m.trait(4))
	return min(t/filling, (1-t)/(1-filling)), t > filling
}

// runoff is from 0 to 1. The incident is a cloudburst, which is heaviest in the middle of its area and drains along it.
func runoff(m moment) float64 {
	since, into := m.incident()
	since -= 20 * into
	return math.Sin(math.Pi*into) * (ramp(since, 35) - ramp(since-60, 300))
}
