package chaos

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// These show open bugs. Each has a control, which leaves out its trigger and must be answered.

func expectRefusalsOnlyWithTrigger(t *testing.T, refusals func(triggered bool) int) {
	t.Helper()
	t.Parallel()
	with, without := refusals(true), refusals(false)
	t.Logf("%d refusals, and %d in the control", with, without)
	if without > 0 {
		t.Error("the control was refused")
	} else if with == 0 {
		t.Error("nothing was refused, so update docs/known-issues.md")
	}
}

func exactLoad(deadlineMs int) api.Request {
	return api.Request{Query: "sum(load)", Accuracy: api.Within(0), DeadlineMs: deadlineMs}
}

func TestKnownBugLossySensorLinkCausesRefusals(t *testing.T) {
	expectRefusalsOnlyWithTrigger(t, func(lossy bool) int {
		meters := loneMeters(10, 0, twenty)
		for i := range meters {
			meters[i].declare = func(row *inventory.Sensor) {
				row.Source, row.Latency = fmt.Sprintf("sensor://%s/p?heartbeat_ms=1", row.ID), 100*time.Millisecond
			}
		}
		s := sceneWith(t, 1, 3, 1, meters, func(site *Site) { noteSamples(site, time.Second) })
		s.askThroughout(5, exactLoad(500))
		if lossy {
			s.SensorLink.Loss = 0.05
		}
		return s.askThroughout(20, exactLoad(400))
	})
}

func TestKnownBugScriptsRetriesRunOutWhileACentreIsLost(t *testing.T) {
	expectRefusalsOnlyWithTrigger(t, func(lost bool) (refused int) {
		meters := loneMeters(10, time.Second, twenty)
		for i := range meters {
			meters[i].declare = func(row *inventory.Sensor) { row.Latency = 45 * time.Millisecond }
		}
		s := sceneWith(t, 1, 5, 3, meters, func(site *Site) {
			site.Centres = Centres{OfServer: []int{0, 0, 1, 1, 2}, RoundTrip: 20 * time.Millisecond}
		})
		if lost {
			s.strike(40, workload.Fault{Kind: workload.LoseCentre, Server: 1})
		}
		s.askThroughout(3, exactLoad(500))
		for range 20 {
			ticket := s.AskPlainly(exactLoad(200))
			if s.wait(0.33); s.Record(ticket).Reply.Status != api.Answer {
				refused++
			}
		}
		return refused
	})
}

func betweenCentres(t *testing.T, apart time.Duration, meters []meter) scene {
	return sceneWith(t, 1, 5, 3, meters, func(site *Site) {
		site.Centres, site.Split = inTurn(5, 3, apart), inventory.SiteOf(site.Inventory).Split(2)
	})
}

func TestKnownBugExactQueryIsRefusedBetweenDistantCentres(t *testing.T) {
	expectRefusalsOnlyWithTrigger(t, func(distant bool) int {
		var apart time.Duration
		if distant {
			apart = 60 * time.Millisecond
		}
		s := betweenCentres(t, apart, loneMeters(25, time.Second, jumping(100)))
		s.wait(2)
		return s.askThroughout(1, exactLoad(1000))
	})
}

func TestKnownBugProbeThatOutlastsTheEvidenceIsNotUsed(t *testing.T) {
	expectRefusalsOnlyWithTrigger(t, func(slow bool) (refused int) {
		meters, latency := loneMeters(1, 0, twenty), 3*time.Second
		if slow {
			latency = 7 * time.Second
		}
		meters[0].declare = func(row *inventory.Sensor) { row.Latency = latency }
		for seed := range uint64(8) { // A probe is sometimes much quicker than usual.
			refused += sceneWith(t, 1+seed, 3, 1, meters).askThroughout(0.1, exactLoad(10_000))
		}
		return refused
	})
}
