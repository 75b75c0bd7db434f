package planner

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

// BenchmarkNewQuestion measures all the planner's time for a question that it has never seen, from its arrival to its reply.
// Frames keep coming meanwhile, and one sensor in 4,000 is silent.
func BenchmarkNewQuestion(b *testing.B) {
	// Each leaves out another sensor, so that no two have the same set.
	over := func(aggregate string, i int) string {
		return fmt.Sprintf(`%s(temperature{id!="t%07d"})`, aggregate, i/12%4000*25+i%12)
	}
	count := func(random *rand.Rand) string {
		return fmt.Sprintf("count(temperature > %.6f)", 60+50*random.Float64())
	}
	kinds := []struct {
		name string
		// gap is the time between two questions over 48,000 sensors.
		gap time.Duration
		ask func(random *rand.Rand, i int, sensors float64) api.Request
	}{
		{"count", ms, func(random *rand.Rand, _ int, sensors float64) api.Request {
			return request(count(random), sensors/40, 500)
		}},
		{"probed-count", ms, func(random *rand.Rand, _ int, sensors float64) api.Request {
			return request(count(random), sensors/500, 500)
		}},
		{"sum", 10 * ms, func(_ *rand.Rand, i int, sensors float64) api.Request { return request(over("sum", i), sensors, 1000) }},
		{"probed-sum", 50 * ms, func(_ *rand.Rand, i int, sensors float64) api.Request {
			return request(over("sum", i), 0.38*sensors, 1000)
		}},
		{"own-count", ms, func(random *rand.Rand, _ int, sensors float64) api.Request {
			return request(fmt.Sprintf("count(temperature > %.6f * rating)", 0.6+0.5*random.Float64()), sensors/40, 500)
		}},
		{"own-sum", 10 * ms, func(_ *rand.Rand, i int, sensors float64) api.Request {
			return request(strings.Replace(over("sum", i), ")", " * rating)", 1), 100*sensors, 1000)
		}},
		{"own-max", 10 * ms, func(_ *rand.Rand, i int, _ float64) api.Request {
			return request(strings.Replace(over("max", i), ")", " / rating)", 1), 0.002, 1000)
		}},
		{"topk", 10 * ms, func(_ *rand.Rand, i int, _ float64) api.Request {
			return request(strings.Replace(over("topk", i), "(", "(10, ", 1), 0.1, 1000)
		}},
		{"quantile", 10 * ms, func(_ *rand.Rand, i int, _ float64) api.Request {
			return request(strings.Replace(over("quantile", i), "(", "(0.95, ", 1), 1, 1000)
		}},
		{"same-max", 10 * ms, func(*rand.Rand, int, float64) api.Request { return request("max(temperature)", 0.1, 1000) }},
		{"same-topk", 10 * ms, func(*rand.Rand, int, float64) api.Request { return request("topk(10, temperature)", 0.1, 1000) }},
		{"same-quantile", 10 * ms, func(*rand.Rand, int, float64) api.Request { return request("quantile(0.95, temperature)", 1, 1000) }},
		{"same-spread", 10 * ms, func(*rand.Rand, int, float64) api.Request { return request("spread(temperature)", 0.2, 1000) }},
		{"max", 10 * ms, func(_ *rand.Rand, i int, _ float64) api.Request { return request(over("max", i), 0.1, 1000) }},
	}
	for _, sensors := range []int{48_000, 480_000} {
		for _, kind := range kinds {
			b.Run(fmt.Sprintf("%s/%d", kind.name, sensors), func(b *testing.B) {
				random := rand.New(rand.NewPCG(1, 1))
				p := newPlant(random, utility(random, sensors), Config{})
				// A silent sensor would leave a max no answer.
				for sensor := int32(7); int(sensor) < len(p.sensors) && !strings.HasSuffix(kind.name, "max") && !strings.HasSuffix(kind.name, "topk") && kind.name != "same-spread"; sensor += 4001 {
					p.silence(sensor, true)
				}
				p.run(6 * time.Second)
				asked, gap := 0, kind.gap*time.Duration(sensors/48_000)
				askNext := func() {
					p.ask(kind.ask(random, asked, float64(sensors)))
					p.run(gap)
					asked++
				}
				for range 2 * time.Second / gap {
					askNext()
				}
				p.replies, p.probes, p.planning, p.applying = nil, 0, 0, 0
				began := p.now
				for b.Loop() {
					askNext()
				}
				answers := 0
				for _, reply := range p.replies {
					if reply.Status == api.Answer {
						answers++
					}
				}
				b.ReportMetric(float64(p.planning)/float64(b.N), "ns/op")
				b.ReportMetric(float64(p.probes)/float64(b.N), "probes/op")
				b.ReportMetric(100*float64(answers)/float64(len(p.replies)), "%answered")
				b.ReportMetric(1000*p.applying.Seconds()/p.now.Sub(began).Seconds(), "frames-ms/s")
			})
		}
	}
}

// BenchmarkLongestTick asks the dearest questions of a million sensors, and reports the longest that the planner kept frames waiting.
func BenchmarkLongestTick(b *testing.B) {
	listed, explained := request("count(temperature > 70)", 100_000, 20_000), request("sum(temperature)", 1e6, 20_000)
	ranked := request("quantile(0.5, temperature)", 1, 20_000)
	listed.List, explained.Explain, ranked.Explain = true, true, true
	for name, r := range map[string]api.Request{
		"count": request("count(temperature > 70)", 0, 5000), "sum": request("sum(temperature)", 50_000, 5000), "max": request("max(temperature)", 0, 5000),
		"by-station": request(`sum(temperature{station=~"s0.*"}) by (station)`, 4, 5000), "topk": request("topk(1000, temperature)", 0, 5000), "quantile": request("quantile(0.5, temperature)", 0, 5000),
		"spread": request("spread(temperature)", 0, 5000), "explain-quantile": ranked,
		"spread-by-station": request(`spread(temperature{station=~"s0.*"}) by (station)`, 0, 5000),
		"list":              listed, "explain": explained,
	} {
		b.Run(name, func(b *testing.B) {
			random := rand.New(rand.NewPCG(1, 1))
			p := newPlant(random, utility(random, 480_000), Config{Stopwatch: clock.Now})
			// Time in which other programs had the core does not count.
			runtime.GC()
			runtime.LockOSThread()
			defer runtime.UnlockOSThread()
			defer p.Close()
			p.timer = func() time.Duration { _, used := clock.ThreadTime(); return used }
			for b.Loop() {
				for p.ask(r); p.Pending() > 0; {
					p.run(10 * ms)
				}
			}
			b.ReportMetric(float64(p.planning)/float64(b.N), "ns/op")
			b.ReportMetric(1000*p.longestTick.Seconds(), "longest-ms")
		})
	}
}
