package chaos

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/inventory"
)

// These scenes show known issues that break no rule of the simulation's judge, since their replies are true.

const mayHaveGone = "update docs/known-issues.md if the bug has gone: "

// badRefusals judges them as bench would. Judge leaves them out.
func (s scene) badRefusals() int {
	return check.Judge(check.Run{Inventory: s.Inventory, Truth: s.truthAsSampled(s.Inventory), Records: s.Records}).BadRefusals
}

// No generated workload reads on demand, so nothing else holds such a site to the yardstick of refusals.
func TestOnDemandSensorsWithTimeForTheirReadsCauseNoBadRefusal(t *testing.T) {
	t.Parallel()
	s := sceneOf(t, 2, onDemandMeters(4, 200*time.Millisecond)...)
	for _, rest := range []float64{0, 10, 70} { // The limits are unchecked, checked, and then due for a check.
		s.wait(rest)
		for _, query := range []string{"sum(load)", "max(load)", "count(load > 150)"} {
			s.request(api.Request{Query: query, Accuracy: api.Within(0), DeadlineMs: 1000})
		}
	}
	if bad := s.badRefusals(); bad > 0 {
		t.Errorf("%d of %d replies were bad refusals", bad, len(s.Records))
	}
}

func TestKnownBugRefusalBeforeALimitIsCheckedHasOpenBounds(t *testing.T) {
	t.Parallel()
	s := newScene(t, onDemandMeters(1, 600*time.Millisecond)...)
	reply := s.request(api.Request{Query: "sum(load)", Accuracy: api.Within(5), DeadlineMs: 100})
	if reply.Reason != api.TooSlow || reply.High < math.MaxFloat32 || s.badRefusals() != 1 {
		t.Errorf(mayHaveGone+"%+v", reply)
	}
}

func TestKnownBugPartitionThatLosesTwoServersStandsAtItsLimitsForTenSeconds(t *testing.T) {
	t.Parallel()
	s := splitScene(t, 5, twenty, func(site *Site) { site.Healing.Patience = placement.UsualPatience })
	s.wait(2)
	s.lose(4, 5)
	s.wait(9)
	if reply := s.askAt(2, inSecond); reply.Low != 0 || reply.High != 100 {
		t.Errorf(mayHaveGone+"%+v", reply)
	}
	s.wait(3)
	s.expectAnswerAt(2, inSecond)
}

func TestKnownBugDividingRealDevicesOnANarrowLinkRefusesMostQueries(t *testing.T) {
	t.Parallel()
	before, after := crowdedField{perReport: 4 * time.Millisecond, timed: sim.Reads{{}}, calm: 5}.answersAround(t, 4, divideInFour)
	if before < 0.8 || slices.Max(after[2:]) > 0.5 {
		t.Errorf(mayHaveGone+"it answered %.2f before, and then %.2f", before, after)
	}
}

func TestKnownBugWhenAskedSensorIsRefusedForAPeriodAfterABlackout(t *testing.T) {
	t.Parallel()
	meters := askedMeters(1, twenty)
	meters[0].declare = func(s *inventory.Sensor) { s.Read, s.Period = inventory.WhenAsked, 20*time.Second }
	s := newScene(t, meters...)
	s.expectAnswerAt(2, "sum(load)")
	s.strike(0.5, workload.Fault{Kind: workload.Blackout})
	s.wait(12)
	if reply := s.askAt(2, "sum(load)"); reply.Reason != api.TooSlow {
		t.Errorf(mayHaveGone+"%+v", reply)
	}
	s.wait(10)
	s.expectAnswerAt(2, "sum(load)")
}

func TestKnownBugSilentSensorKeepsTheLimitOfASlip(t *testing.T) {
	t.Parallel()
	s := sceneWith(t, *firstSeed, 3, 1, loneMeters(1, 0, twenty), loggedEdits)
	s.wait(2)
	s.strike(100, workload.Fault{Kind: KillField})
	for _, limit := range []float64{1000, 100} {
		s.wait(2)
		s.setEveryMax(limit)
	}
	s.wait(10)
	if reply := s.askAt(1, "max(load)"); reply.InventoryVersion != 2 || reply.High != 1000 {
		t.Errorf(mayHaveGone+"%+v", reply)
	}
}

func TestKnownBugReadingOutsideTheLimitsIsNotNamedWhileMostDisksAreFull(t *testing.T) {
	t.Parallel()
	for _, full := range []bool{false, true} {
		meters := loneMeters(2, time.Second, twenty)
		meters[1].reads, meters[1].truth = turns(100, 3, 150), steady(100)
		s := sceneOf(t, 1, meters...)
		for _, server := range s.servers[:2] {
			server.disk.SetFull(full)
		}
		s.wait(6)
		reply := s.askAt(3, "max(load)")
		if open := reply.High >= math.MaxFloat32; open != full || open != (len(reply.OutOfRange) == 0) {
			t.Errorf(mayHaveGone+"%+v", reply)
		}
	}
}

func TestKnownBugServerThatCannotReachAPartitionStaysReady(t *testing.T) {
	t.Parallel()
	s := ledScene(t, 2, servers(7))
	for other := 4; other <= 6; other++ {
		s.cutLink(7, other)
	}
	s.wait(7)
	if reply := s.askAt(7, inSecond); reply.Reason != api.NoQuorum || s.servers[6].health[0] != ready {
		t.Errorf(mayHaveGone+"%+v", reply)
	}
}

// Server 2 passes the query on to another centre, whose wall clocks are wrong.
func TestKnownBugRelayedReplyIsDatedByAnotherServersWallClock(t *testing.T) {
	t.Parallel()
	dated := func(wrongBy time.Duration) (sinceSent int64) {
		s := splitScene(t, 5, twenty, func(site *Site) {
			site.Centres = Centres{OfServer: []int{0, 1, 1, 0, 0}, RoundTrip: 100 * time.Millisecond}
		})
		s.wait(3)
		for _, server := range []int{1, 4, 5} {
			s.servers[server-1].setWallClock(wrongBy)
		}
		s.askAt(2, inSecond)
		s.askAt(2, inSecond)
		sent := s.servers[1].unixMs()
		return s.askAt(2, inSecond).InstantMs - sent
	}
	if right, wrong := dated(0), dated(40*time.Millisecond); wrong < right+30 {
		t.Errorf(mayHaveGone+"it is dated %d ms after its query, and %d ms with sound clocks", wrong, right)
	}
}

func TestKnownBugAgedReplyWidensLateForAStationThatFallsSilent(t *testing.T) {
	t.Parallel()
	for maxAgeMs, want := range map[int]api.Status{0: api.Refusal, 5000: api.Answer} {
		s := sceneOf(t, 1, loneMeters(1, 0, twenty)...)
		s.wait(8)
		s.askEverywhere()
		s.strike(30, workload.Fault{Kind: workload.Cut, Stations: []string{"s0"}})
		s.wait(2.5)
		if reply := s.askAged(0, maxAgeMs); reply.Status != want {
			t.Errorf(mayHaveGone+"%+v", reply)
		}
	}
}
