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

// gapBegins is a second by which each trial's sensor has been heard, and any excursion sampled.
const gapBegins = 14

// gap is what comes between a device's samples, or between the device and its station.
type gap struct {
	seconds                                           int
	bad, cut, pauses, deviceRestarts, stationRestarts bool
}

type gapTrial struct {
	scene
	dice
	gap
	seed uint64
}

func acrossGaps(t *testing.T, play func(*gapTrial)) {
	for seed := *firstSeed; seed < *firstSeed+(*seeds+9)/10; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			d := dice{rand.New(rand.NewPCG(seed, 4))}
			sometimes := func() bool { return d.IntN(3) == 0 }
			g := &gapTrial{scene{t: t}, d, gap{oneOf(d, 2, 8, 80), sometimes(), sometimes(), sometimes(), sometimes(), sometimes()}, seed}
			// If both ends forget, nothing is left to compare with.
			g.stationRestarts = g.stationRestarts && !g.deviceRestarts
			defer func() { t.Logf("%+v", g.gap) }()
			play(g)
		})
	}
}

// begin has one linked sensor, whose readings are bad from the start of the gap until a given second.
func (g *gapTrial) begin(rate, deadband float64, truth func(int) float64, badUntil int) {
	reads := func(second int) float64 {
		if gapBegins <= second && second < badUntil {
			return math.NaN()
		}
		return truth(second)
	}
	m := meter{id: "m", station: "s", reads: reads, truth: truth, declare: func(s *inventory.Sensor) {
		s.Source, s.MaxRate = fmt.Sprintf("sensor://d/m?heartbeat_ms=1&deadband=%v&signals=%s", deadband, oneOf(g.dice, "asked", "free")), rate
	}}
	g.scene = sceneWith(g.t, g.seed, 3, 1, []meter{m}, func(site *Site) { noteSamples(site, time.Second) })
	g.RunUntil(8 * time.Second)
	g.look()
}

func (g *gapTrial) look() *api.Reply { return g.ask("max(load)", 0) }

func (g *gapTrial) badUntil() int {
	if !g.bad {
		return 0
	}
	return gapBegins + g.seconds
}

func (g *gapTrial) cutFor(seconds int) {
	g.strike(float64(seconds), workload.Fault{Kind: workload.Cut, Sensors: []string{"m"}})
}

// cross plays the gap, and then leaves the link time to recover. Nobody asks meanwhile.
func (g *gapTrial) cross() {
	if g.RunUntil((gapBegins - 4) * time.Second); g.cut {
		g.cutFor(g.seconds + 12)
	}
	g.RunUntil(gapBegins * time.Second)
	l, calm := g.SensorLink, *g.SensorLink
	if l.Loss, l.Repeats, l.Longest = oneOf(g.dice, 0, 0.2), 0.1, 5*time.Second; g.pauses {
		l.Pauses = 1
	}
	if g.deviceRestarts {
		l.Restarts = 0.7
	}
	g.wait(float64(g.seconds) + 1)
	*l = calm
	if g.wait(6); g.stationRestarts {
		g.strike(1, workload.Fault{Kind: workload.Restart, Stations: []string{"s"}})
	}
	g.wait(10)
}

// trustsRate reports whether a short silence leaves the sensor narrower than its limits.
func (g *gapTrial) trustsRate() bool {
	g.look()
	g.cutFor(5)
	g.wait(1.5)
	r := g.look()
	return r.High-r.Low < 100
}

func TestLinkedJumpIsFoundAcrossAnyGap(t *testing.T) {
	acrossGaps(t, func(g *gapTrial) {
		g.begin(0.1, 0, turns(10, gapBegins+g.seconds, 90), g.badUntil())
		if g.cross(); g.trustsRate() {
			g.t.Error("a broken rate is still trusted")
		}
	})
}

func TestLinkedClimbWithinItsDeadbandIsFoundAcrossAnyGap(t *testing.T) {
	acrossGaps(t, func(g *gapTrial) {
		g.begin(0.1, 1, func(second int) float64 { return float64(min(max(10, second), 95)) }, g.badUntil())
		if g.cross(); g.trustsRate() {
			g.t.Error("a broken rate is still trusted")
		}
	})
}

func TestLinkedRateThatHoldsIsTrustedAcrossAnyGap(t *testing.T) {
	acrossGaps(t, func(g *gapTrial) {
		g.begin(0.5, oneOf(g.dice, 0, 0.1), func(second int) float64 { return float64(second) / 2 }, g.badUntil())
		if g.cross(); !g.trustsRate() {
			g.t.Error("a sound rate is no longer trusted")
		}
	})
}

func TestLinkedExcursionIsKeptAcrossAnyGap(t *testing.T) {
	acrossGaps(t, func(g *gapTrial) {
		// A device that restarts before it can be heard has lost its reading.
		g.cut = !g.deviceRestarts
		reading := oneOf(g.dice, -20.0, 150)
		g.begin(math.Inf(1), 0, turns(50, gapBegins-1-g.IntN(2), reading), sceneSeconds)
		g.cross()
		g.expectSensor(g.look(), "m", min(0, reading), max(100, reading), 150)
	})
}

func TestLinkedExcursionThatNarrowedIsToldWhenItWidensAgain(t *testing.T) {
	s := linkedScene(t, 2*time.Minute, pole("m", math.Inf(1), func(second int) float64 { return []float64{150, 120, 140}[min(second/10, 2)] })...)
	s.RunUntil(15 * time.Second)
	for s.Now() < 19*time.Second {
		s.ask("max(load)", 0)
		s.wait(0.2)
	}
	s.RunUntil(30 * time.Second)
	s.expectSensor(s.ask("max(load)", 1000), "m0", 0, 140, 150)
}
