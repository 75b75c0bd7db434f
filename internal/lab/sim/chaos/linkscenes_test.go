package chaos

import (
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// pole is one device on a cellular link, with a point for each series.
func pole(name string, rate float64, series ...func(int) float64) (meters []meter) {
	for i, reads := range series {
		meters = append(meters, meter{id: fmt.Sprint(name, i), station: "s", reads: reads, declare: func(s *inventory.Sensor) {
			s.Source, s.Latency, s.MaxRate = fmt.Sprintf("sensor://%s/%d", name, i), 150*time.Millisecond, rate
		}})
	}
	return meters
}

func linkedScene(t *testing.T, keepAlive time.Duration, meters ...meter) scene {
	return sceneWith(t, *firstSeed, 3, 1, meters, func(site *Site) { noteSamples(site, keepAlive) })
}

func TestDeviceOfFourPointsKeepsToItsMonthlyBytes(t *testing.T) {
	// IPv4 and UDP take 28 bytes, and DTLS 29, or 36 with the station's connection id. A clock that has run for months takes 3 more.
	const overhead, warmUp, measured = 28 + 36 + 3, 3 * time.Minute, 10 * time.Minute
	for _, c := range []struct {
		keepAlive, every time.Duration
		most             float64
	}{
		// These questions fall at every part of the period in turn.
		{2 * time.Minute, 0, 6}, {2 * time.Minute, 60100 * time.Millisecond, 15}, {2 * time.Minute, 1010 * time.Millisecond, 800},
		{25 * time.Second, 0, 17}, {25 * time.Second, 60100 * time.Millisecond, 25},
		// This one always falls at a boundary, and so needs two samples.
		{2 * time.Minute, time.Minute, 20},
	} {
		t.Run(fmt.Sprint(c.keepAlive, " asked every ", c.every), func(t *testing.T) {
			t.Parallel()
			s := sceneWith(t, *firstSeed, 1, 1, pole("p", math.Inf(1), steady(50), steady(50), steady(50), steady(50)), func(site *Site) {
				for i := range site.Truth {
					random, walk := rand.New(rand.NewPCG(uint64(i), 0)), []float64{50}
					for k := range (warmUp + measured + time.Minute) / time.Second {
						walk = append(walk, math.Round(100*(walk[k]+0.3*random.NormFloat64()))/100)
					}
					site.Truth[i].Values, site.Readings[i].Values = walk, walk
				}
				noteSamples(site, c.keepAlive)
			})
			play := func(d time.Duration) (bytes float64) {
				before, end := s.Totals(), s.Now()+d
				for next := s.Now(); c.every > 0 && next < end; next += c.every {
					s.RunUntil(next)
					if r := s.request(api.Request{Query: "sum(load)", Accuracy: api.WithinPercent(5), DeadlineMs: 1000}); r.Status != api.Answer {
						t.Fatalf("at %v: %+v", s.Now(), r)
					}
				}
				s.RunUntil(end)
				spent := s.Totals().Since(before)
				return float64(spent.DatagramBytes + overhead*spent.Datagrams)
			}
			play(warmUp)
			monthly := play(measured) * float64(30*24*time.Hour/measured) / 1e6
			if t.Logf("%.1f MB a month", monthly); monthly > c.most || monthly == 0 {
				t.Fail()
			}
		})
	}
}

func TestIdleDeviceIsNotAskedForItsNeighboursQuestions(t *testing.T) {
	datagrams := func(meters []meter) uint64 {
		s := linkedScene(t, 2*time.Minute, meters...)
		s.askThroughout(10, api.Request{Query: `sum(load{id="busy0"})`, Accuracy: api.Within(5), DeadlineMs: 1000})
		before := s.Totals()
		if refused := s.askThroughout(60, api.Request{Query: `sum(load{id="busy0"})`, Accuracy: api.Within(5), DeadlineMs: 1000}); refused > 0 {
			t.Errorf("%d were refused", refused)
		}
		return s.Totals().Since(before).Datagrams
	}
	busy := pole("busy", math.Inf(1), steady(50))
	if alone, beside := datagrams(busy), datagrams(append(busy, pole("idle", math.Inf(1), steady(50))...)); beside > alone+20 || alone > 100 {
		t.Errorf("one device took %d datagrams in a minute, and %d beside an idle one", alone, beside)
	}
}

func TestIdleDeviceTellsOfAnExcursionAndAJump(t *testing.T) {
	excursion := pole("hot", math.Inf(1), turns(50, 10, 150))
	s := linkedScene(t, 2*time.Minute, append(excursion, pole("jumpy", 0.1, turns(10, 10, 60))...)...)
	s.SensorLink.Loss = 0.3
	s.RunUntil(40 * time.Second)
	s.SensorLink.Loss = 0
	if r := s.ask(`max(load{id="hot0"})`, 1000); r.High != 150 || r.Probed != 0 {
		t.Errorf("got %+v", r)
	}
	s.expectSensor(s.request(api.Request{Query: `sum(load{id="jumpy0"})`, Accuracy: api.Within(0), DeadlineMs: 1000}), "jumpy0", 60, 60, 0)
	s.strike(8, workload.Fault{Kind: workload.Cut, Sensors: []string{"jumpy0"}})
	s.wait(1.5)
	s.expectAtLimits(s.ask(`sum(load{id="jumpy0"})`, 0), "jumpy0")
	s.wait(9.5)
	s.keepAsking(`sum(load{id="jumpy0"})`, 0, s.Now().Seconds()+1, api.Answer)
}

// The device has vouched for its band in this period, and a new session may not take that sample again.
func TestKnownBugLinkedDeviceIsRefusedWithTimeLeft(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		s := linkedScene(t, time.Second, meter{id: "m", station: "s", reads: steady(50), declare: func(s *inventory.Sensor) {
			s.Source, s.Period = "sensor://d/m?signals=free", 10*time.Second
		}})
		s.RunUntil(12 * time.Second)
		if s.keepAsking("sum(load)", 20, 31, api.Answer); restarts {
			s.SensorLink.Restarts = 1
		}
		s.wait(1.5)
		s.SensorLink.Restarts = 0
		s.wait(3)
		exact := api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: 3000}
		if reply := s.request(exact); reply.Status != api.Answer && !restarts {
			t.Errorf("with no restart, got %+v", reply)
		} else if reply.Status == api.Answer && restarts {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
		if s.RunUntil(41 * time.Second); s.request(exact).Status != api.Answer {
			t.Error("it is refused in its next period too")
		}
	}
}

// Its band's lease ends while it is away, and with that all that it was asked for.
func TestLostDeviceIsUnreachableUntilItIsHeard(t *testing.T) {
	s := linkedScene(t, 2*time.Minute, pole("m", math.Inf(1), steady(50))...)
	loose := api.Request{Query: "sum(load)", Accuracy: api.Within(20), DeadlineMs: 1000}
	s.askThroughout(15, loose)
	s.strike(65, workload.Fault{Kind: workload.Cut, Sensors: []string{"m0"}})
	back := s.Now() + 65*time.Second
	for lost := s.Now() + 8*time.Second; s.Now() < back-time.Second; s.wait(0.25) {
		if reply := s.request(loose); s.Now() > lost && reply.Unreachable != 1 {
			t.Fatalf("at %v: %+v", s.Now(), reply)
		}
	}
	s.askThroughout(20, loose)
	if reply := s.request(loose); reply.Status != api.Answer {
		t.Errorf("20 s after it is back: %+v", reply)
	}
}
