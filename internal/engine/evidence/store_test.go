package evidence

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

// The one station has a sensor that moves at most 2 a second, and one with no declared rate.
const rated, unrated = 0, 1

var limits = interval.Interval{Hi: 100}

type bench struct {
	*Store
	t      *testing.T
	alarms int
	ledger breach.Ledger
}

// midway is the middle of sample k. The station's clock and the server's agree.
func midway(k int64) clock.Time { return clock.StartOf(k, time.Second).Add(time.Second / 2) }

// newBench has both sensors read 50 at sample 0, and promise [45, 55].
func newBench(t *testing.T) *bench {
	sensor := func(id string, rate float64) inventory.Sensor {
		return inventory.Sensor{ID: id, Station: "s", Quantity: "load", Limits: limits, Period: time.Second, MaxRate: rate, Cost: 1}
	}
	inv, err := inventory.New([]inventory.Sensor{sensor("a", 2), sensor("b", math.Inf(1))}, nil)
	if err != nil {
		t.Fatal(err)
	}
	b, promise := &bench{Store: NewStore(inv, LayoutOf(inv)), t: t}, wire.Promise{Number: 2, Lo: 45, Hi: 55}
	b.Open(0)
	b.hear(0, wire.Frame{Snapshot: true, Incarnation: 1, Reports: []wire.Report{
		{Sensor: rated, Seq: 1, Values: []float64{50}, Promise: promise},
		{Sensor: unrated, Seq: 1, Values: []float64{50}, Promise: promise},
	}})
	return b
}

// hear also has the log take whatever breaches the frame shows.
func (b *bench) hear(k int64, f wire.Frame) {
	b.t.Helper()
	b.hearUnlogged(k, f)
	b.commit(k, b.Amendment(math.MaxInt, false))
}

// commit counts an alarm for each rate that is newly logged as broken, as a node raises one.
func (b *bench) commit(k int64, a *breach.Amendment) {
	if a != nil {
		next := b.ledger.Amended(a)
		b.alarms += len(b.TakeLogged(midway(k), next.Since(&b.ledger).Changed))
		b.ledger = *next
	}
}

func (b *bench) hearUnlogged(k int64, f wire.Frame) {
	b.t.Helper()
	state := &b.stations[0]
	f.Station, f.Incarnation, f.Seq, f.Digest, f.Sampling = "s", max(f.Incarnation, state.Incarnation), state.Seq+1, state.WantedDigest, midway(k)
	if b.take(k, f); !state.Synced || state.Seq != f.Seq {
		b.t.Fatalf("%+v was not applied", f)
	}
}

// take has frames arrive with no delay.
func (b *bench) take(k int64, frames ...wire.Frame) {
	b.Take(midway(k), 1, Moment{midway(k), midway(k)}, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, Frames: frames}}}, b)
}

func (b *bench) Frame(clock.Time, *Process, int32, *wire.Frame, Outcome) {}
func (b *bench) Replaced(*Process, int32)                                {}
func (b *bench) Moved(*Process)                                          {}
func (b *bench) Alarm(_, _ string)                                       { b.alarms++ }

func (b *bench) vouch(k int64, behind ...wire.Behind) {
	b.hear(k, wire.Frame{Vouch: &wire.Vouch{Through: midway(k), Behind: behind}})
}

func (b *bench) expect(sensor int32, instant clock.Time, lo, hi float64) {
	b.t.Helper()
	view := b.View(b.sensors[sensor].SampleGroup, Instant{At: instant})
	if got, _, _ := view.At(sensor); got.Lo > lo || got.Hi < hi || got.Width() > hi-lo+1e-9 {
		b.t.Errorf("at %v sensor %d is in %v, want [%g, %g]", time.Duration(instant), sensor, got, lo, hi)
	}
}

func TestSilenceWidensByTheRateInStepsAndToTheLimitsAfterFiveSeconds(t *testing.T) {
	b := newBench(t)
	// Only one clock spans the time before a station's first frame.
	b.expect(rated, midway(0).Add(-400*time.Millisecond), 0, 100)
	b.expect(rated, midway(0)-1, 0, 100)
	b.expect(rated, midway(0), 50, 50)

	b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: 2, Sample: 1, Values: []float64{50}}}})
	for k := range int64(6) {
		b.expect(rated, midway(1+k).Add(-400*time.Millisecond), 50-2*float64(k), 50+2*float64(k))
		b.expect(rated, midway(1+k).Add(400*time.Millisecond), 50-2*float64(k), 50+2*float64(k))
	}
	b.expect(rated, midway(7), 0, 100)
	b.expect(unrated, midway(0), 50, 50)
	b.expect(unrated, midway(1), 0, 100)
}

func TestPromiseIsEvidenceOnlyAsFarAsItIsVouchedFor(t *testing.T) {
	b := newBench(t)
	b.vouch(2, wire.Behind{Sensor: unrated, Through: 1})
	b.expect(unrated, midway(1), 45, 55)
	b.expect(unrated, midway(2), 0, 100)
	b.expect(rated, midway(2), 46, 54)
	b.vouch(20)
	b.expect(unrated, midway(20), 45, 55)
	b.expect(unrated, midway(21), 0, 100)
}

func TestInstantOnASampleBoundaryHoldsBothSamples(t *testing.T) {
	b := newBench(t)
	b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 1, Values: []float64{70}}}})
	b.expect(unrated, clock.StartOf(1, time.Second), 50, 70)
}

func TestBadReadingMeansTheLimitsAtOnceDespiteARate(t *testing.T) {
	for bad, want := range map[float64][2]float64{math.NaN(): {0, 100}, -1: {-1, 100}, 101: {0, 101}, math.Inf(1): {0, 100}} {
		b := newBench(t)
		b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: 2, Sample: 1, Values: []float64{50, bad}}}})
		b.expect(rated, midway(0), 50, 50)
		b.expect(rated, midway(1), want[0], want[1])
		b.expect(rated, midway(2), want[0], want[1])
	}
}

func TestBrokenRateRaisesOneAlarmAndIsNeverTrustedAgain(t *testing.T) {
	b := newBench(t)
	for k := int64(1); k <= 3; k++ {
		b.hear(k, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: uint32(k + 1), Sample: k, Values: []float64{70}, RateBroken: k < 3}}})
		b.expect(rated, midway(k), 70, 70)
		b.expect(rated, midway(k+1), 0, 100)
	}
	if b.alarms != 1 {
		t.Errorf("%d alarms", b.alarms)
	}
}

func TestDoubtedRateIsSetAsideUntilItsStationClearsItOrRestarts(t *testing.T) {
	b := newBench(t)
	doubt := wire.Frame{Health: []wire.Health{{Sensor: rated, RateDoubted: true}}}
	b.hear(1, doubt)
	b.expect(rated, midway(1), 0, 100)
	b.hear(2, wire.Frame{Health: []wire.Health{{Sensor: rated}}})
	b.expect(rated, midway(2), 46, 54)
	if b.hear(3, doubt); b.alarms != 0 {
		t.Error("a doubt was logged")
	}
	restart := wire.Frame{Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.stations[0].WantedDigest, Health: []wire.Health{{Sensor: rated}}}
	b.Take(midway(4), 1, Moment{midway(4), midway(4)}, &Batch{Arrivals: []Arrival{{Process: 2, Move: 1, Frames: []wire.Frame{restart}}}}, b)
	if b.commit(4, b.Amendment(math.MaxInt, false)); b.alarms != 1 {
		t.Error("a restart cleared the doubt")
	}
}

func TestProbeOfAnOldSampleIsNeitherReplacedNorAnsweredByOneOfNewerSamples(t *testing.T) {
	b := newBench(t)
	old, probe := b.View(0, Instant{At: midway(1)}), &b.probes[rated]
	if b.RecordProbe(midway(5), ProbeRequest{Sensor: rated, From: 5, Through: 5}); !probe.Skips(&old) {
		t.Error("a probe of sample 5 is waited for, to learn sample 1")
	}
	b.RecordProbe(midway(5), ProbeRequest{Sensor: rated, From: 1, Through: 5})
	for seq, values := range [][]float64{{50, 50, 50}, {50, 50, 50, 50, 50}} {
		if !probe.InFlight {
			t.Error("the first probe's reply was taken for the second's")
		}
		b.hear(5, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: uint32(2 + seq), Sample: 5, Values: values}}})
	}
	if probe.InFlight {
		t.Error("its own reply did not end it")
	}
}

func TestSnapshotDropsEvidenceOlderThanAReportThatWasMissed(t *testing.T) {
	b := newBench(t)
	b.vouch(1)
	b.hear(1, wire.Frame{Snapshot: true, Promises: []wire.Standing{{Sensor: rated, Seq: 1}, {Sensor: unrated, Seq: 2}}})
	b.expect(rated, midway(1), 48, 52)
	b.expect(unrated, midway(1), 0, 100)
}

func TestSnapshotEndsThePromisesThatItLeavesOut(t *testing.T) {
	b := newBench(t)
	b.hear(1, wire.Frame{Snapshot: true, Incarnation: 1, Vouch: &wire.Vouch{Through: midway(1)}})
	b.expect(unrated, midway(0), 50, 50)
	b.expect(unrated, midway(1), 0, 100)
}

func TestRestartedStationLosesItsSamples(t *testing.T) {
	b := newBench(t)
	b.hear(0, wire.Frame{Snapshot: true, Incarnation: 2})
	b.expect(rated, midway(0), 0, 100)
}

func TestPromiseWithoutAFiniteBandCountsAsNone(t *testing.T) {
	b := newBench(t)
	b.hear(0, wire.Frame{Promises: []wire.Standing{{Sensor: unrated, Seq: 1, Promise: wire.Promise{Number: 3, Hi: 60, Slope: float32(math.NaN())}}}})
	if b.sensors[unrated].Promise.Live() {
		t.Error("the promise was kept")
	}
}

func TestFrameDoesNotFitIfItNamesAStrangerOrAnImpossibleTime(t *testing.T) {
	one := []float64{1}
	for name, f := range map[string]wire.Frame{
		"a stranger's report":      {Reports: []wire.Report{{Sensor: 2, Seq: 1, Values: one}}},
		"a stranger's promise":     {Promises: []wire.Standing{{Sensor: 2}}},
		"a stranger's health":      {Health: []wire.Health{{Sensor: 2}}},
		"a report with no reading": {Reports: []wire.Report{{Seq: 1}}},
		"the last sample there is": {Reports: []wire.Report{{Seq: 1, Values: one, Sample: math.MinInt64}}},
		"a clock that overflows":   {Sampling: math.MaxInt64},
		"a negative lag":           {Health: []wire.Health{{Lag: -1}}},
		"laggards out of order":    {Vouch: &wire.Vouch{Behind: []wire.Behind{{Sensor: 1}, {Sensor: 0}}}},
	} {
		if newBench(t).fits(0, &f) {
			t.Errorf("%s fits", name)
		}
	}
}

func TestFrameOfALostCopyDoesNotWaitForEver(t *testing.T) {
	b := newBench(t)
	station := &b.stations[0]
	copied := wire.Frame{Station: station.Name, Incarnation: station.Incarnation + 1, Seq: 2}
	now := midway(11)
	b.Take(now, 1, Moment{now, now}, &Batch{Arrivals: []Arrival{{Process: 99, Frames: []wire.Frame{copied}}}}, b)
	if b.GiveUpOnLost(now, 0); !station.Synced {
		t.Error("the copy's snapshot was given no time to come")
	}
	if b.GiveUpOnLost(now.Add(time.Minute), 0); station.Synced || station.Incarnation != b.Export(Instant{At: now}, station.Cursor).Incarnation {
		t.Errorf("this store and a copy of it disagree: %+v", station.Cursor)
	}
}

func TestSampleGroupStillCarriesAfterACopyOrANewInventory(t *testing.T) {
	b := newBench(t)
	b.hear(1, wire.Frame{Rows: []wire.Row{{Sample: 1, Readings: []wire.Reading{{Sensor: unrated}}}}, Vouch: &wire.Vouch{Through: midway(1)}})
	copied, successor, now := NewStore(b.Inventory, b.Layout), NewStore(b.Inventory, b.Layout), midway(1)
	copied.Open(now)
	copied.Import(now, now, Moment{now, now}, new(b.Export(Instant{At: now}, b.Cursors[0])), b)
	successor.Succeed(now, b.Store)
	for name, s := range map[string]*Store{"original": b.Store, "copy": copied, "successor": successor} {
		if !s.sensors[unrated].Carried() || !s.sampleGroups[0].Carries {
			t.Errorf("the %s has the promise %+v, and Carries is %v", name, s.sensors[unrated].Promise, s.sampleGroups[0].Carries)
		}
	}
}

func TestUnreachableSensorLosesEvenASampleThatIsStillItsLatest(t *testing.T) {
	b := newBench(t)
	b.edit(func(s *inventory.Sensor) { s.Period = time.Minute })
	slow, _ := b.Inventory.Find("a")
	b.hear(1, wire.Frame{Snapshot: true, Reports: []wire.Report{{Sensor: uint16(slow), Seq: 1, Values: []float64{50}, Promise: wire.Promise{Number: 2, Lo: 45, Hi: 55}}}})
	b.hear(7, wire.Frame{Health: []wire.Health{{Sensor: uint16(slow), Lag: time.Millisecond, SilentFor: Overdue + Slack}}})
	b.Lapse(midway(7), func(int32) {})
	b.vouch(8)
	b.expect(slow, midway(8), 0, 100)
	b.hear(9, wire.Frame{Health: []wire.Health{{Sensor: uint16(slow), Lag: time.Millisecond}}})
	b.vouch(9)
	b.expect(slow, midway(9), 45, 55)
}

func TestProbeIsNotRepeatedToAProcessThatIsBehind(t *testing.T) {
	b := newBench(t)
	probe := func(k int64) bool { return b.RecordProbe(midway(k), ProbeRequest{Sensor: rated, From: k, Through: k}) }
	b.stations[0].Process.backlog.add(midway(1), 2*mostBacklog)
	if first, repeat, later := probe(1), probe(2), probe(10); !first || repeat || !later {
		t.Errorf("the first is sent: %v, its repeat: %v, and one when the backlog has faded: %v", first, repeat, later)
	}
}
