package chaos

import (
	"slices"
	"testing"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

func TestPromisesHoldForSpreads(t *testing.T) {
	for _, kind := range []uint64{
		0, OnDemandSeeds, LateReadSeeds + EditSeeds, NumberSeeds, AnyStopSeeds, CrowdSeeds, AgedSeeds, WhenAskedSeeds, PartitionSeeds, PartitionSeeds + OnDemandSeeds + AgedSeeds,
	} {
		runTrials(t, SpreadSeeds+kind+*firstSeed, (*seeds+29)/30)
	}
}

func TestSpreadIsOfDecimals(t *testing.T) {
	inBothSites(t, steadyMeters(50.001, 50.0005, 50), func(s scene) {
		if r := s.askPlainly("spread(load)", 0); r.Status != api.Answer || r.Low != 0.001 || r.High != 0.001 {
			s.t.Errorf("got %+v", r)
		}
		s.expectVerdict("spread(load) >= 0.001", api.Yes)
		s.expectVerdict("spread(load) < 0.001", api.No)
		s.expectVerdict("spread(load) > 0.00099999999999999", api.Yes)
	})
}

func TestDeadSensorIsNotBothEndsOfASpread(t *testing.T) {
	inBothSites(t, append(steadyMeters(40, 45, 70), meter{id: "dead", station: "cut", reads: steady(10)}), func(s scene) {
		s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"cut"}})
		s.keepAsking("max(load)", 1, 9.3, api.Refusal)
		r := s.askPlainly("spread(load)", 0)
		if r.Reason != api.Unreachable || r.High-r.Low > 40.001 || !slices.Equal(r.Blockers, []string{"dead"}) || r.Reachable == nil || r.Reachable.Low != 30 {
			s.t.Errorf("got %+v", r)
		}
		s.expectVerdict("spread(load) >= 30", api.Yes)
		s.expectVerdict("spread(load) > 30", api.Unknown)
		s.expectVerdict("spread(load) > 70", api.No)
		if r := s.askPlainly("spread(load) by (id)", 0); r.Status != api.Answer || r.High != 0 {
			s.t.Errorf("got %+v", r)
		}
	})
}

func TestSpreadIsAnsweredToExactlyItsDeadbands(t *testing.T) {
	s := newScene(t, fedMeters(0.2, 0.7, 50, 94.1, 61.3)...)
	if exact, less := s.askPlainly("spread(load)", 0.8), s.askPlainly("spread(load)", 0.79); exact.Status != api.Answer || less.Reason != api.TooSlow {
		t.Errorf("got %+v and %+v", exact, less)
	}
}

func TestUnheardLimitsCompleteNoSpread(t *testing.T) {
	for _, split := range []bool{false, true} {
		s := withUnheardMeter(t, split, 700)
		s.expectVerdict("spread(load) > 95", api.Unknown)
		s.expectVerdict("spread(load) > 150", api.Unknown)
	}
}
