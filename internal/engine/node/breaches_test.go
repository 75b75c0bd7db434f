package node

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/breach"
)

// shows counts the sensors whose readings a server shows, and those for which its limits are open.
func (s *rigServer) shows() (shown, open int) {
	for _, x := range s.Stretched().Excursions() {
		if x.Reading == math.MaxFloat32 && x.Unnamed {
			open++
		} else {
			shown++
		}
	}
	return shown, open
}

func (g *rig) expectShown(wantShown, wantOpen int) {
	g.t.Helper()
	for _, s := range g.servers {
		if shown, open := s.shows(); shown != wantShown || open != wantOpen || !s.Answering(g.now) {
			g.t.Errorf("server %d shows %d, has %d open, and answers: %t", s.Self, shown, open, s.Answering(g.now))
		}
	}
}

func TestStormOfReadingsOutsideTheLimitsIsLoggedInFewEntries(t *testing.T) {
	const stations = 200
	g := rigReading(t, stations, 150, func(g *rig) { g.full = true })
	g.pass(time.Second)
	g.expectShown(0, stations*perStation)
	g.full = false
	g.pass(3 * time.Second)
	if g.expectShown(stations*perStation, 0); g.amendments > stations*perStation/1000 {
		t.Errorf("the log took %d entries", g.amendments)
	}
}

func TestQueryWaitsForTheCommitThatBoundsAReading(t *testing.T) {
	for _, commits := range []bool{true, false} {
		g := rigReading(t, 1, 150, func(g *rig) { g.full = true })
		g.pass(time.Second)
		s := g.servers[0]
		s.Ask(g.now, 0, Ask{Request: api.Request{Query: "max(load) > 200", DeadlineMs: 2000}, Left: 2 * time.Second})
		g.pass(100 * time.Millisecond)
		g.full = !commits
		if g.pass(1900 * time.Millisecond); len(s.replies) != 1 {
			t.Fatalf("there were %d replies by the deadline", len(s.replies))
		}
		if r := s.replies[0]; (r.Verdict == api.No) != commits || (r.High == 150) != commits {
			t.Errorf("the log takes the reading: %t, and the reply is %+v", commits, r)
		}
	}
}

// Server 3 has missed every announcement, as well as the log.
func TestServerThatTheLogDoesNotReachLearnsTheLedgerFromTheOthers(t *testing.T) {
	g := rigReading(t, 1, 150, func(g *rig) { g.servers[2].unfed = true })
	g.pass(time.Second)
	g.expectShown(perStation, 0)
	ledger := g.ledger
	g.ledger = &breach.Ledger{}
	g.restart(3)
	g.ledger, g.servers[2].unfed = ledger, true
	g.pass(time.Second)
	g.expectShown(perStation, 0)
}

func TestSensorThatHasBrokenItsRateIsReadEachPeriodUnasked(t *testing.T) {
	m := newMeters(t, meterCount, 20*ms)
	row := &m.catalog.Inventory().List()[0]
	m.Amend(&breach.Amendment{Breaches: []breach.Breach{{Key: breach.KeyOf(row), Rate: new(breach.RateOf(row))}}})
	before := m.reads
	if m.pass(60 * row.Period); m.reads-before < 54 || m.reads-before > 61 {
		t.Errorf("it was read %d times in 60 periods", m.reads-before)
	}
	if report := m.node.Report(m.now); report.BrokenRates != 1 || report.BrokenRateSensors[0] != row.ID {
		t.Errorf("an operator is shown %v", report.BrokenRateSensors)
	}
}

// BenchmarkStorm has 48,000 sensors wait for the log at once.
func BenchmarkStorm(b *testing.B) {
	const sensors = 48_000
	for b.Loop() {
		g := rigReading(b, sensors/perStation, 150, func(g *rig) { g.full = true })
		g.pass(time.Second)
		g.full = false
		var longest, took time.Duration
		for len(g.servers[2].Node.keeper.Ledger().Breaches) < sensors {
			began := time.Now()
			g.pass(rigTick)
			for _, s := range g.servers {
				s.Stretched()
			}
			if longest = max(longest, time.Since(began)); g.amendments > 0 {
				took += rigTick
			}
		}
		b.ReportMetric(float64(g.amendments), "entries")
		b.ReportMetric(float64(took.Milliseconds()), "ms-until-shown")
		b.ReportMetric(float64(longest.Milliseconds()), "ms/longest-step-of-three")
		began := time.Now()
		g.pass(time.Second)
		b.ReportMetric(time.Since(began).Seconds()/3, "cores-afterwards")
	}
}
