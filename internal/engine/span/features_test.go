package span_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/engine/deal"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// untilBoundary is how long it is until some station next takes a sample, counting from a little while ago.
func (s *site) untilBoundary(ago time.Duration) time.Duration {
	soonest := period
	for _, series := range s.truth {
		from := time.Duration(s.now) - ago
		for d := time.Millisecond; d < soonest; d += time.Millisecond {
			if series.SampleAt(from+d, period) != series.SampleAt(from, period) {
				soonest = d
			}
		}
	}
	return soonest - ago
}

// gist is all of a reply that does not depend on which sensors were probed.
func gist(c *call) string {
	r := c.reply
	text := fmt.Sprint(r.Status, r.Reason, r.Verdict, r.Unit, r.Sensors, r.Unreachable, r.InventoryVersion, r.Version, r.Skipped, len(r.Explain))
	// The others are not always made tight enough for a percentage or an average of their own.
	if !c.Accuracy.Percent && !strings.HasPrefix(c.Query, "avg") {
		text += fmt.Sprint(r.Reachable != nil)
	}
	for _, g := range r.Groups {
		text += fmt.Sprint(g.Value, g.Status, g.Verdict, g.Sensors)
	}
	var stations []string
	for _, b := range r.BlockedStations {
		stations = append(stations, fmt.Sprint(b.Station, slices.Sorted(slices.Values(b.Sensors))))
	}
	return fmt.Sprint(text, slices.Sorted(slices.Values(r.Blockers)), slices.Sorted(slices.Values(stations)))
}

func TestSplitSiteRepliesAsAWholeOneDoes(t *testing.T) {
	search(t, func(t *testing.T, seed uint64, split *site) {
		compareWithWhole(t, seed, split, func(got, want *call) { t.Errorf("%v\nis not like\n%v", got, want) })
	})
}

// Only m2-6 is cut off. A sample of m3-3 ends while the query waits.
func TestRefusedRankMovesPastASoundSensorsBoundary(t *testing.T) {
	const seed = 44001710
	split := newSearchedSite(seed)
	split.pass(5 * time.Second)
	compareWithWhole(t, seed, split, func(got, want *call) { t.Errorf("%v\nis not like\n%v", got, want) })
}

func compareWithWhole(t *testing.T, seed uint64, split *site, differ func(got, want *call)) {
	whole, random := newSite(seed, 0), rand.New(rand.NewPCG(seed, 1))
	whole.pass(split.now.Sub(whole.now))
	for _, s := range []*site{whole, split} {
		s.edit(testtool.MustGet(s.catalog.Site().WithOutOfService("m1-0", "broken")))
		s.inject(workload.Fault{Kind: workload.Cut, For: time.Hour, Stations: []string{fmt.Sprint("s", seed%stations)}})
		s.ask(1, api.Request{Query: "sum(load)", DeadlineMs: 1000}, 0)
		s.pass(7 * time.Second)
	}
	for range 25 {
		// Near a boundary the two may speak of different samples.
		for whole.untilBoundary(20*time.Millisecond) < 50*time.Millisecond {
			whole.pass(30 * time.Millisecond)
		}
		split.pass(whole.now.Sub(split.now))
		r, server := request(random), 1+random.IntN(4)
		r.AgeMs, r.SkipOutOfService = 0, random.IntN(2) == 0
		if r.SampledAfter != "" && random.IntN(2) == 0 {
			r.DeadlineMs = 500
		}
		want, got := whole.ask(server, r, 0), split.ask(server, r, 0)
		whole.await(t, want)
		if split.await(t, got); gist(got) != gist(want) {
			differ(got, want)
		}
		whole.pass(split.now.Sub(whole.now))
	}
}

func TestVerdictIsExactAcrossPartitions(t *testing.T) {
	s := newSite(1, 3)
	for text, want := range map[string]api.Verdict{
		"sum(tenth) > 0.6": api.No, "sum(tenth) >= 0.6": api.Yes, "avg(tenth) < 0.1": api.No, "sum(tenth) < 0.6000000000000001": api.Yes,
	} {
		if c := s.ask(1, api.Request{Query: text, DeadlineMs: 1000}, 0); s.await(t, c).Verdict != want {
			t.Error(c)
		}
	}
}

func TestBudgetIsSpentOnceForAllPartitionsAndServers(t *testing.T) {
	s, exact := newSite(1, 4), api.Request{Query: "sum(level)", Accuracy: api.Within(0), DeadlineMs: 500}
	s.await(t, s.ask(1, exact, 0)) // First reads are charged to nobody.
	s.pass(2 * time.Second)
	price := s.await(t, s.ask(1, exact, 1e6)).Cost
	// Ten seconds of this budget pay for one such query and a half.
	budget, spent := price*0.15, 0.0
	s.pass(3 * time.Second)
	for i, want := range []api.Reason{"", api.Overloaded, api.Overloaded, ""} {
		c := s.ask(1+i, exact, budget)
		if r := s.await(t, c); r.Reason != want || want == api.Overloaded && r.Cost != 0 {
			t.Errorf("query %d: %v", i, c)
		}
		s.pass(1200 * time.Millisecond)
	}
	began := s.now
	for i := range 60 {
		exact.Query = fmt.Sprintf(`max(level{station="s%d"})`, i%stations)
		spent += s.await(t, s.ask(1+i%4, exact, budget)).Cost
		s.pass(100 * time.Millisecond)
	}
	if earned := budget * (s.now.Sub(began).Seconds() + 3); spent == 0 || spent > earned {
		t.Errorf("queries within single partitions spent %v of %v", spent, earned)
	}
}

func TestVerdictByLimitsWaitsForAPartitionUntilItIsLost(t *testing.T) {
	s, far := newSite(1, 3), api.Request{Query: "max(load) > 100", DeadlineMs: 1000}
	s.partitions[2].setDeaf(true)
	if c := s.ask(1, far, 0); s.await(t, c).Verdict != api.Unknown {
		t.Errorf("at first, %v", c)
	}
	s.after(150, func() { s.partitions[2].setDeaf(false) })
	if c := s.ask(1, far, 0); s.await(t, c).Verdict != api.No || c.repliedAt.Sub(c.sent) < 150*tick {
		t.Errorf("as it returns, %v", c)
	}
	s.partitions[2].setDeaf(true)
	if c := s.ask(1, far, 0); s.await(t, c).Verdict != api.Unknown {
		t.Errorf("silent again after it was heard, %v", c)
	}
	s.pass(5 * time.Second)
	if c := s.ask(1, far, 0); s.await(t, c).Verdict != api.No || c.reply.Unreachable == 0 {
		t.Errorf("once it is lost, %v", c)
	}
}

func TestTwoBriefSilencesWithNoQueryBetweenAreNoLoss(t *testing.T) {
	s, far := newSite(1, 3), api.Request{Query: "max(load) > 100", DeadlineMs: 300}
	for i := range 3 {
		s.partitions[2].setDeaf(true)
		if c := s.ask(1, far, 0); s.await(t, c).Verdict != api.Unknown || c.reply.Unreachable > 0 {
			t.Errorf("in silence %d, %v", i, c)
		}
		s.partitions[2].setDeaf(false)
		s.pass(6 * time.Second)
	}
}

func TestSampledAfterWaitsForNewSamplesOrUsesNone(t *testing.T) {
	s := newSite(1, 3)
	for _, text := range []string{"avg(load)", `avg(load{station="s1"})`} {
		r := api.Request{Query: text, Accuracy: api.Within(1), DeadlineMs: 500, Explain: true}
		r.SampledAfter = s.await(t, s.ask(2, r, 0)).ID
		if c := s.ask(1, r, 0); s.await(t, c).Reason != api.TooSlow || c.reply.Low > 0 || c.reply.High < 100 {
			t.Errorf("too soon, %v", c)
		}
		s.pass(800 * time.Millisecond)
		if c := s.ask(1, r, 0); s.await(t, c).Status != api.Answer || c.repliedAt.Sub(c.sent) < 100*time.Millisecond {
			t.Errorf("later, %v", c)
		}
	}
}

func TestPartitionsLearnWhereAnothersMinStands(t *testing.T) {
	s, told := newSite(1, 2), map[bool]bool{}
	for _, text := range []string{"min(load) by (zone)", "max(load) by (zone)"} {
		var elsewhere []float64
		s.tap = func(m *deal.Message) {
			if m.Close != nil {
				elsewhere = m.Close.Elsewhere
			}
		}
		c := s.ask(1, api.Request{Query: text, DeadlineMs: 1000}, 0)
		r, part := s.await(t, c), testtool.MustGet(s.catalog.Resolve(text, false)).Parts[1]
		for own, ids := range membersOf(part.Question) {
			extreme := r.Groups[part.Groups[own]].Low
			holds := slices.ContainsFunc(ids, func(id string) bool { return s.valueAt(id, c.sent) == extreme })
			if told[holds] = true; holds != math.IsInf(elsewhere[own], 1) || !holds && math.Abs(elsewhere[own]) != extreme {
				t.Errorf("%s: it was told %v of %v", text, elsewhere[own], extreme)
			}
		}
	}
	if len(told) < 2 {
		t.Error("only one case was tried")
	}
}

func TestEveryKindOfQueryMakesStandingDemandOnce(t *testing.T) {
	s := newSite(1, 2)
	s.await(t, s.ask(1, api.Request{Query: "sum(tenth)", DeadlineMs: 1000}, 0))
	s.pass(100 * time.Millisecond)
	// Server 1 has no replica of partition 2, which has half the sensors.
	for _, c := range []struct {
		request        api.Request
		budget, wanted float64
	}{
		{api.Request{Query: "sum(tenth)", Accuracy: api.Within(8)}, 0, 4},
		{api.Request{Query: "min(tenth)", Accuracy: api.Within(8)}, 0, 8},
		{api.Request{Query: "sum(tenth)", Accuracy: api.WithinPercent(50)}, 0, 0.15},
		{api.Request{Query: "sum(tenth) > 10.6"}, 0, 6},
		{api.Request{Query: "sum(tenth)", Accuracy: api.Within(8)}, 1, 0},
	} {
		wanted := 0.0
		s.tap = func(m *deal.Message) {
			if m.Close != nil && m.Close.Wanted != nil {
				wanted += m.Close.Wanted[0]
			}
		}
		c.request.DeadlineMs = 1000
		if s.await(t, s.ask(1, c.request, c.budget)); math.Abs(wanted-c.wanted) > 0.1 {
			t.Errorf("%+v: it wanted %v", c, wanted)
		}
	}
}
