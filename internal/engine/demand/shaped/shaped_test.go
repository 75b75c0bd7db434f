package shaped

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/model/shape"
	"halden.example/bracket/internal/model/wire"
)

var (
	sum   = &query.Question{Aggregate: query.Sum}
	least = &query.Question{Aggregate: query.Min}
	count = &query.Question{Aggregate: query.Count}
)

// site is a policy over sensors that wander alike around 50, and take their terms whenever the test says.
type site struct {
	*Policy
	now clock.Time
}

func newSite(t *testing.T, size int) *site {
	t.Helper()
	sensors := make([]inventory.Sensor, size)
	for i := range sensors {
		sensors[i] = inventory.Sensor{
			ID: fmt.Sprintf("%06d", i), Station: fmt.Sprintf("%03d", i/1000), Quantity: "load",
			Limits: interval.Interval{Hi: 100}, Period: time.Second, MaxRate: math.Inf(1), Cost: 1,
		}
	}
	inv, err := inventory.New(sensors, nil)
	if err != nil {
		t.Fatal(err)
	}
	store := evidence.NewStore(inv, evidence.LayoutOf(inv))
	for i := range store.NumSensors() {
		state := store.Sensor(int32(i))
		state.Seq, state.Reading, state.LatestSample, state.Lag = 1, 50, -1, time.Millisecond
		state.Profile = wire.Profile{Wander: 0.1, Moves: 1}
	}
	return &site{Policy: New(store)}
}

func (s *site) Asked(now clock.Time, q *query.Question, set *query.Set, width float64, deadline time.Duration) {
	over := &query.Question{Aggregate: q.Aggregate, Sets: []*query.Set{set}}
	s.Policy.Asked(now, &evidence.Asked{Question: over, Width: width, Deadline: deadline})
}

func set(from, to int32) *query.Set {
	s := &query.Set{Key: fmt.Sprint(from, to)}
	for i := from; i < to; i++ {
		s.Members = append(s.Members, i)
	}
	return s
}

// pass lets seconds go by. Each begins with ask, and ends with every sensor taking a new promise.
func (s *site) pass(seconds int, ask func()) {
	for range seconds {
		s.now = s.now.Add(time.Second)
		ask()
		s.Work(s.now, math.MaxInt32)
		for i := range s.store.NumSensors() {
			state, terms := s.store.Sensor(int32(i)), s.Terms(s.now, int32(i), false)
			state.Promise, _ = shape.Choose(&terms, &state.Profile, state.Limits, -5, state.Reading)
			state.Promise.Number = 2
		}
	}
}

func (s *site) width(of *query.Set) (width float64) {
	for _, sensor := range of.Members {
		width += s.heldAt(s.store.Sensor(sensor), 0)
	}
	return width
}

func TestOverlappingSumsAreEachJustFilledAndASlackOnePaysNothing(t *testing.T) {
	s, whole, tight, slack := newSite(t, 200), set(0, 200), set(0, 50), set(50, 100)
	s.pass(20, func() {
		s.Asked(s.now, sum, whole, 200, time.Second)
		s.Asked(s.now, sum, tight, 30, time.Second)
		s.Asked(s.now, sum, slack, 100, time.Second)
	})
	if all, part := s.width(whole), s.width(tight); all < 170 || all > 210 || part < 25 || part > 32 {
		t.Errorf("the sums are %g of 200 wide, and %g of 30", all, part)
	}
	if in, out := s.Terms(s.now, 60, false).Price, s.Terms(s.now, 160, false).Price; in != out {
		t.Errorf("a member of the slack sum pays %g, and any other %g", in, out)
	}
}

func TestSumHandsOutJustItsAccuracyHoweverLongItCouldWait(t *testing.T) {
	widthWithin := func(deadline time.Duration) float64 {
		s, all := newSite(t, 100), set(0, 100)
		over := &query.Question{Aggregate: query.Sum, Sets: []*query.Set{all}}
		s.pass(30, func() { s.Policy.Asked(s.now, &evidence.Asked{Question: over, Width: 40, Deadline: deadline}) })
		return s.width(all)
	}
	if short, long := widthWithin(500*time.Millisecond), widthWithin(5*time.Second); math.Abs(short-40) > 1e-6 || math.Abs(long-40) > 1e-6 {
		t.Errorf("the bands add up to %g, and to %g with a long deadline", short, long)
	}
}

func TestEndedDemandLeavesNothingBehind(t *testing.T) {
	s, some := newSite(t, 20), set(0, 10)
	s.pass(10, func() {
		s.Asked(s.now, sum, some, 5, time.Millisecond)
		s.Asked(s.now, least, some, 1, time.Second)
		s.Asked(s.now, count, some, 1, time.Second)
	})
	if terms := s.Terms(s.now, 0, true); terms.Price == 0 || terms.PushFor != slowLease || len(terms.Extremes) != 1 || len(terms.Marks) == 0 {
		t.Errorf("while it lasts, the terms are %+v", terms)
	}
	s.pass(int((thresholdMemory + remembered).Seconds()), func() {})
	terms := s.Terms(s.now, 0, true)
	if terms.Price != 0 || terms.PushFor != 0 || len(terms.Extremes)+len(terms.Marks)+len(s.demands)+len(s.dueQueue)+s.held != 0 || s.accounts[0].asked != 0 {
		t.Errorf("%d demands hold %d members, and the terms are %+v", len(s.demands), s.held, terms)
	}
}

func TestSlowSensorPushesForARareCountDespiteItsRate(t *testing.T) {
	s, all := newSite(t, 2), set(0, 2)
	s.store.Sensor(0).Lag, s.store.Sensor(0).Step = 250*time.Millisecond, 1
	for range 3 {
		s.pass(9, func() {})
		s.pass(1, func() { s.Asked(s.now, count, all, 1, 800*time.Millisecond) })
	}
	if slow, quick := s.Terms(s.now, 0, false), s.Terms(s.now, 1, false); slow.PushFor != slowLease || quick.PushFor != 0 {
		t.Errorf("the slow one pushes for %d samples, and the quick one for %d", slow.PushFor, quick.PushFor)
	}
}

func TestLapsedSensorIsRenewedIfItIsTooDearForAPlan(t *testing.T) {
	s, all := newSite(t, 500), set(0, 500)
	s.store.Sensor(7).Cost = 15
	ask := func() { s.Asked(s.now, sum, all, 600, time.Second) }
	s.pass(10, ask)
	s.renewals, s.store.Sensor(7).Promise, s.store.Sensor(8).Promise = nil, wire.Promise{}, wire.Promise{}
	s.pass(1, ask)
	if !slices.Equal(s.renewals, []int32{7}) {
		t.Errorf("%v were renewed", s.renewals)
	}
}

func TestLowestSensorBecomesTheWitnessAndSetsTheOthersCut(t *testing.T) {
	s, all := newSite(t, 10), set(0, 10)
	s.store.Sensor(3).Reading = 40
	s.pass(6, func() { s.Asked(s.now, least, all, 2, time.Second) })
	witness, other := s.store.Sensor(3).Promise, s.store.Sensor(4).Promise
	if !slices.Contains(s.renewals, 3) && witness.Hi-witness.Lo > 2+1e-12 || other.Lo < witness.Hi-2 {
		t.Errorf("the witness promises %+v, and another %+v", witness, other)
	}
	if e := s.Terms(s.now, 4, false).Extremes[0]; e.Vacant || math.Abs(e.Cut-(witness.Hi-2)) > 0.11 {
		t.Errorf("with the witness at %+v, the others are told %+v", witness, e)
	}
}

func TestMinThatAnotherPartitionHoldsSetsTheCut(t *testing.T) {
	s, q := newSite(t, 10), *least
	q.Sets, s.store.Sensor(3).Reading = []*query.Set{set(0, 10)}, 40
	s.pass(6, func() {
		s.Policy.Asked(s.now, &evidence.Asked{Question: &q, Width: 2, Deadline: time.Second, Undercut: true, Lowest: 20})
	})
	if e := s.Terms(s.now, 3, false).Extremes[0]; e.Vacant || e.Cut < 18 || e.Cut > 20 {
		t.Errorf("its own lowest sensor is told %+v", e)
	}
}

func TestWorkKeepsToItsBudgetAndCarriesOn(t *testing.T) {
	s, all := newSite(t, 20_000), set(0, 20_000)
	s.Asked(0, sum, all, 20_000, time.Second)
	calls := 0
	for ; s.Terms(0, 19_999, false).Price == 0; calls++ {
		if spent := s.Work(0, 1000); spent == 0 || spent > 1000+stageStep*(curveVisits+2) {
			t.Fatalf("call %d made %d visits", calls, spent)
		}
	}
	if calls < len(all.Members)/1000 {
		t.Errorf("%d calls were enough", calls)
	}
}

func TestOneOffSumsLeaveThePricesOnTimeAlthoughPassesAreBehind(t *testing.T) {
	s, all := newSite(t, 4000), set(0, 4000)
	for i := range 400 {
		if s.now = s.now.Add(100 * time.Millisecond); i < 200 {
			s.Asked(s.now, sum, &query.Set{Key: fmt.Sprint(i), Members: all.Members}, float64(4000-15*i), time.Second)
		}
		s.Work(s.now, 8000)
		if price := s.Terms(s.now, 0, false).Price; i == 200 && (price == 0 || !s.behind()) || i == 399 && price != 0 {
			t.Errorf("at %v the price is %g, and passes are %v late", s.now, price, s.late)
		}
	}
}

func TestEverNewSetsTakeBoundedMemoryAndLeaveARecurringOneAlone(t *testing.T) {
	s, recurring := newSite(t, 20_000), set(0, 20_000)
	for i := range 1000 {
		s.now = s.now.Add(10 * time.Millisecond)
		s.Asked(s.now, count, recurring, 1, time.Second)
		s.Asked(s.now, count, &query.Set{Key: fmt.Sprint(i), Members: recurring.Members}, 1, time.Second)
		if s.Work(s.now, 10_000); s.held > s.room() {
			t.Fatalf("%d demands hold %d members", len(s.demands), s.held)
		}
	}
	if d := s.demands[keyOf(count, recurring, 0)]; len(s.demands) > 400 || d.episodes < 9 || !slices.Contains(s.claims.on(0, query.Count), d) {
		t.Errorf("%d demands are kept, and the recurring one has had %d episodes", len(s.demands), d.episodes)
	}
}

func TestNewServerLeavesTermsAloneUntilItCouldHaveSeenTheDemand(t *testing.T) {
	s, soon, later := newSite(t, 1), clock.Time(time.Second), clock.Time(5*time.Second)
	s.Work(0, 1)
	if pushed, probed := s.Terms(soon, 0, true), s.Terms(soon, 0, false); pushed.Rule != wire.Unchanged || probed.Rule != wire.Priced {
		t.Errorf("at first a push gets %+v, and a probe carries %+v", pushed, probed)
	}
	if terms := s.Terms(later, 0, true); terms.Rule != wire.Priced || terms.PushFor != 0 {
		t.Errorf("with nobody asking, a push still gets %+v", terms)
	}
}

func TestProbeAfterABlackoutKeepsTheTermsOfALivePromise(t *testing.T) {
	s := newSite(t, 3)
	s.pass(5, func() { s.Asked(s.now, sum, set(0, 3), 1, time.Second) })
	s.store.Sensor(1).Promise = wire.Promise{}
	s.Policy = New(s.store)
	s.Work(s.now, math.MaxInt32)
	s.accounts[2].regrow = true
	soon := s.now.Add(time.Second)
	for sensor, want := range []wire.Rule{wire.Unchanged, wire.Priced, wire.Priced} {
		if got := s.Terms(soon, int32(sensor), false).Rule; got != want {
			t.Errorf("sensor %d gets rule %v, want %v", sensor, got, want)
		}
	}
	s.store.Sensor(1).Promise = s.store.Sensor(0).Promise
	if s.Terms(soon, 1, false).Rule != wire.Priced {
		t.Error("the new policy does not correct its own first terms")
	}
	if s.Terms(s.now.Add(4*time.Second), 0, false).Rule != wire.Priced {
		t.Error("the old terms are still kept after 4 s")
	}
}

func TestEverySensorIsMetOnce(t *testing.T) {
	s := newSite(t, 3)
	s.store.Sensor(1).Seq = 0
	if got := s.Renewals(0); !slices.Equal(got, []int32{1}) {
		t.Errorf("%v were renewed", got)
	}
}

func TestSlowRegularQuestionIsLearnedAndGivenUpWhenItStops(t *testing.T) {
	d, now := demand{period: time.Second}, clock.Time(0)
	for range 5 {
		now = now.Add(15 * time.Second)
		d.asked(now, 1, time.Second)
	}
	if due, gone := d.rate(now.Add(14*time.Second)), d.rate(now.Add(time.Minute)); !d.regular || math.Abs(15*due-1) > 0.1 || gone > leastRate {
		t.Errorf("the rate is %g when the next is due, and %g long after", due, gone)
	}
}

func TestSumOverSensorsThatSampleSeldomIsPriced(t *testing.T) {
	s, all := newSite(t, 10), set(0, 10)
	s.store.SampleGroup(0).Period = time.Hour
	s.pass(3, func() { s.Asked(s.now, sum, all, 10, time.Second) })
	if terms := s.Terms(s.now, 0, false); terms.Price == 0 {
		t.Errorf("the terms are %+v", terms)
	}
}

func TestBeatBearsItsOwnChargesAndThoseOfItsMultiples(t *testing.T) {
	var a account
	var charges [5]charge
	for i, beat := range []wire.Beat{{Every: 2, At: 1}, {Every: 4, At: 3}, {Every: 5}, {Every: 3}, {}} {
		a.recharge(&charges[i], charge{1, beat})
	}
	if beat, share := a.beat(); beat != (wire.Beat{Every: 2, At: 1}) || share != 0.4 {
		t.Errorf("%v bears %g", beat, share)
	}
	for i := range charges {
		a.recharge(&charges[i], charge{})
	}
	if _, share := a.beat(); a.price != 0 || share != 0 {
		t.Errorf("%+v is left", a)
	}
}

func TestQuickSensorPushesForLongIfItsVouchWaitsForASlowOne(t *testing.T) {
	for slowest, long := range map[time.Duration]bool{5 * time.Millisecond: false, 60 * time.Millisecond: true} {
		s, all := newSite(t, 2), set(0, 2)
		s.store.SampleGroup(0).SlowestLag = slowest
		s.pass(5, func() { s.Asked(s.now, count, all, 1, 200*time.Millisecond) })
		if lease := s.Terms(s.now, 0, false).PushFor; lease >= slowLease != long {
			t.Errorf("beside a lag of %v it pushes for %d samples", slowest, lease)
		}
	}
}

func TestSumAllowsForWideBandsWhoseProfilesWereLost(t *testing.T) {
	priceBeside := func(width float64) float64 {
		s, all := newSite(t, 100), set(0, 100)
		for _, sensor := range all.Members[50:] {
			s.store.Sensor(sensor).Profile, s.store.Sensor(sensor).Promise = wire.Profile{}, wire.Promise{Number: 2, Lo: 50, Hi: 50 + width}
		}
		s.pass(1, func() { s.Asked(s.now, sum, all, 100, time.Second) })
		return s.demands[keyOf(sum, all, 100)].price.worth
	}
	if even, wide := priceBeside(1), priceBeside(1.4); wide <= even {
		t.Errorf("the others pay %g beside wide bands, and %g beside even ones", wide, even)
	}
}

func TestFirstPromisePushesOnlyWhileTheSiteStarts(t *testing.T) {
	s := newSite(t, 1)
	s.store.Sensor(0).Seq = 0
	for sensors, want := range map[int]int64{100_000: 26, 10_000_000: 76} {
		if s.store.SiteSensors = sensors; s.Terms(s.now, 0, false).PushFor != want {
			t.Errorf("among %d sensors, it pushes for %d samples, and not %d", sensors, s.Terms(s.now, 0, false).PushFor, want)
		}
	}
}
