package hindsight

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/interval"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/lab/testtool"
	"halden.example/bracket/internal/lab/workload"
)

const seconds = 4

var limits = interval.Interval{Lo: 0, Hi: 9}

// tiny is three sensors, with a value for second 0 and for each second after it, and one question asked every second.
type tiny struct {
	values   [3][seconds + 1]float64
	text     string
	accuracy float64
}

func costOf(sensor int) float64 { return float64(1 + sensor) }

func (c *tiny) workload(t *testing.T) *workload.Workload {
	var sensors []inventory.Sensor
	var series []workload.Series
	for i, values := range c.values {
		sensors = append(sensors, inventory.Sensor{
			ID: string(rune('a' + i)), Station: "s", Quantity: "q", Limits: limits, Period: time.Second, MaxRate: math.Inf(1), Cost: costOf(i),
		})
		series = append(series, workload.Series{Values: append(make([]float64, workload.WarmUp/time.Second), values[:]...)})
	}
	v, err := inventory.New(sensors, nil)
	testtool.Must(t, err)
	var queries []workload.Query
	for second := range seconds {
		request := api.Request{Query: c.text, Accuracy: api.Within(c.accuracy), DeadlineMs: 1000}
		queries = append(queries, workload.Query{At: workload.WarmUp + time.Duration(second)*time.Second, Request: request})
	}
	return &workload.Workload{
		Inventory: v,
		Truth:     func(func(int) bool) ([]workload.Series, error) { return series, nil },
		Queries:   func() ([]workload.Query, error) { return queries, nil },
	}
}

// schedule is what is known of one sensor in each second, and the number of contacts that this takes.
type schedule struct {
	known    []interval.Interval
	contacts float64
}

// schedules lists every way to go on from second t. Second 0 always has its free contact.
func schedules(values []float64, t int) (all []schedule) {
	if t == len(values) {
		return []schedule{{}}
	}
	extend := func(contacts float64, known ...interval.Interval) {
		for _, rest := range schedules(values, t+len(known)) {
			all = append(all, schedule{append(slices.Clip(known), rest.known...), contacts + rest.contacts})
		}
	}
	if t > 0 {
		extend(0, limits)
	}
	band := interval.Point(values[t])
	for until := t; until < len(values); until++ {
		band = band.Hull(interval.Point(values[until]))
		known := []interval.Interval{interval.Point(values[t])}
		for range until - t {
			known = append(known, band)
		}
		extend(float64(min(t, 1)), known...)
	}
	return all
}

// widths give each question's width from what is known of the sensors, and from the range of their true values.
var widths = map[string]func(x, y, z, truth interval.Interval) float64{
	"sum(q)": func(x, y, z, _ interval.Interval) float64 { return x.Width() + y.Width() + z.Width() },
	"min(q)": func(x, y, z, truth interval.Interval) float64 { return truth.Lo - min(x.Lo, y.Lo, z.Lo) },
	"max(q)": func(x, y, z, truth interval.Interval) float64 { return max(x.Hi, y.Hi, z.Hi) - truth.Hi },
	"count(q >= 5)": func(x, y, z, _ interval.Interval) (undecided float64) {
		for _, v := range [...]interval.Interval{x, y, z} {
			if v.Lo < 5 && v.Hi >= 5 {
				undecided++
			}
		}
		return undecided
	},
}

func (c *tiny) exhaustive() float64 {
	best, width := math.Inf(1), widths[c.text]
	ys, zs := schedules(c.values[1][:], 0), schedules(c.values[2][:], 0)
	for _, x := range schedules(c.values[0][:], 0) {
		for _, y := range ys {
			for _, z := range zs {
				cost := x.contacts*costOf(0) + y.contacts*costOf(1) + z.contacts*costOf(2)
				fits := cost < best
				for t := 1; fits && t <= seconds; t++ {
					u, v, w := c.values[0][t], c.values[1][t], c.values[2][t]
					fits = width(x.known[t], y.known[t], z.known[t], interval.Interval{Lo: min(u, v, w), Hi: max(u, v, w)}) <= c.accuracy
				}
				if fits {
					best = cost
				}
			}
		}
	}
	return best / seconds
}

func TestBoundIsBelowAndNearExhaustiveSearch(t *testing.T) {
	for text := range widths {
		r := rand.New(rand.NewPCG(1, 1))
		var bounded, least float64
		for range 40 {
			c := tiny{text: text, accuracy: float64(r.IntN(3))}
			for i := range c.values {
				for second := range c.values[i] {
					c.values[i][second] = float64(3 + r.IntN(4))
				}
			}
			bounds, err := Solve(t.Context(), c.workload(t), 200)
			testtool.Must(t, err)
			best := c.exhaustive()
			if bounds[0].AtLeast > best+1e-3 {
				t.Fatalf("%+v: the bound %v is above the least cost %v", c, bounds[0].AtLeast, best)
			}
			bounded, least = bounded+bounds[0].AtLeast, least+best
		}
		t.Logf("%s: the bound is %.2f of the least cost", text, bounded/least)
		if bounded < 0.9*least {
			t.Errorf("%s: the bound is too loose", text)
		}
	}
}
