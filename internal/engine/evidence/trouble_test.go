package evidence

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestRecoveryAndAReadingOutOfRangeAreListedAtOnce(t *testing.T) {
	b, now := newBench(t), midway(10)
	b.hear(10, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond, SilentFor: 2 * Overdue}}})
	if !b.Trouble(now).Of(rated).Unreachable {
		t.Error("the silent sensor is not listed")
	}
	b.hear(10, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond}}})
	if b.Trouble(now).Of(rated).Unreachable {
		t.Error("it is still listed once it is back")
	}
	b.hear(10, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 10, Values: []float64{120}}}})
	if !b.Trouble(now).Of(unrated).OutOfRange {
		t.Error("the reading out of range is not listed")
	}
}

// A count that the rate had settled must be read again. Any frame revises its station, but this news can also come without one.
func TestBrokenRateRevisesItsStation(t *testing.T) {
	b := newBench(t)
	before := b.revisions[0]
	b.breachesOf(rated).logged.Rate = new(breach.RateOf(new(b.Inventory.At(rated))))
	if b.judge(rated); b.Unchanged(0, []int32{rated}, before, false) {
		t.Error("it did not")
	}
}

func TestEarlierSamplesStayStretchedWhenASensorIsBackWithinItsLimits(t *testing.T) {
	b := newBench(t)
	b.hear(5, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 5, Values: []float64{120}}}})
	b.hear(10, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 3, Sample: 10, Values: []float64{60}}}})
	b.expect(unrated, midway(7), 0, 120)
	b.expect(unrated, midway(10), 60, 60)
	b.expect(unrated, midway(11), 0, 100)
}

func TestSilenceOutlastsARestartOfTheStationUntilTheSensorIsHeard(t *testing.T) {
	b := newBench(t)
	b.hear(10, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond, SilentFor: Overdue}}})
	b.hear(11, wire.Frame{Snapshot: true, Incarnation: 2, Health: []wire.Health{{Sensor: rated}, {Sensor: unrated}}})
	if sensors := b.Trouble(midway(11)).sensors; !sensors[rated].Unreachable || sensors[unrated].Unreachable || !b.InheritsSilence(0) {
		t.Errorf("after the restart: %+v", sensors)
	}
	b.hear(12, wire.Frame{Health: []wire.Health{{Sensor: rated, SilentFor: time.Second}}})
	if !b.Trouble(midway(12)).Of(rated).Unreachable || b.InheritsSilence(0) {
		t.Error("the new start's shorter silence replaced the longer")
	}
	b.hear(13, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond}}})
	if b.Trouble(midway(13)).Of(rated).Unreachable {
		t.Error("it is still listed once it is back")
	}
}

func TestCopyKnowsThatASilenceIsInherited(t *testing.T) {
	b := newBench(t)
	b.hear(10, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond, SilentFor: Overdue}}})
	for _, restarted := range []bool{false, true} {
		if restarted {
			b.hear(11, wire.Frame{Snapshot: true, Incarnation: 2, Health: []wire.Health{{Sensor: rated}}})
		}
		copied, now := NewStore(b.Inventory, b.Layout), midway(11)
		copied.Open(now)
		copied.Import(now, now, Moment{now, now}, new(b.Export(Instant{At: now}, b.Cursors[0])), b)
		if !copied.Trouble(now).Of(rated).Unreachable || copied.InheritsSilence(0) != restarted {
			t.Errorf("with a restart (%v), the copy has %+v", restarted, copied.sensors[rated])
		}
	}
}

// A sensor with a long period gives its new station no signal for as long.
func TestReplyToAProbeEndsAnInheritedSilence(t *testing.T) {
	b := newBench(t)
	b.hear(10, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond, SilentFor: Overdue}}})
	b.hear(11, wire.Frame{Snapshot: true, Incarnation: 2, Health: []wire.Health{{Sensor: rated}}})
	for seq, reading := range []float64{math.NaN(), 50} {
		b.hear(12, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: uint32(seq + 1), Sample: 12, Values: []float64{reading}}}})
		if b.Trouble(midway(12)).Of(rated).Unreachable != math.IsNaN(reading) {
			t.Errorf("after %v: %+v", reading, b.Trouble(midway(12)).sensors)
		}
	}
}

func TestNewsOfASilenceThatWasHeldUpDoesNotRestartIt(t *testing.T) {
	for _, related := range []bool{true, false} {
		b, sealed := newBench(t), Moment{midway(10), midway(10)}
		if !related {
			b.ClockLost(clock.Loss{At: midway(5), Most: clock.AnyLoss})
		}
		frame := wire.Frame{Station: "s", Incarnation: 1, Seq: 2, Sampling: midway(3), Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond, SilentFor: time.Second}}}
		b.Take(midway(10), 1, sealed, &Batch{Arrivals: []Arrival{{Process: 1, Move: 1, EchoAge: 8 * time.Second, Held: time.Second, Frames: []wire.Frame{frame}}}}, b)
		if since := b.sensors[rated].SilentSince; since.Sub(midway(2)).Abs() > Slack {
			t.Errorf("with the clocks related (%v), it is silent since %v", related, time.Duration(since))
		}
	}
}

// Only a station's own word may end its silence, or restart the count of it.
func TestEditsAndCopiesDoNotRestartAStationsSilence(t *testing.T) {
	steps := map[rune]func(*bench, clock.Time){
		'e': func(b *bench, now clock.Time) {
			rows := slices.Clone(b.Inventory.List())
			rows[unrated].Limits.Hi++
			inv := testtool.MustGet(inventory.New(rows, nil))
			next := NewStore(inv, LayoutOf(inv))
			next.Succeed(now, b.Store)
			b.Store = next
		},
		'c': func(b *bench, now clock.Time) {
			copied := NewStore(b.Inventory, b.Layout)
			copied.Open(now)
			copied.Import(now, now, Moment{now, now}, new(b.Export(Instant{At: now}, b.Cursors[0])), b)
			b.Store = copied
		},
	}
	for _, asked := range []bool{true, false} {
		for _, story := range []string{"", "e", "c", "ec", "ce", "ece", "cec", "ecc"} {
			b, since := newBench(t), midway(0).Add(wire.IdlePing)
			if asked {
				since = midway(1)
				b.RecordVouchRequest(since, 0, since.Add(time.Second))
			}
			for i, step := range story {
				steps[step](b, since.Add(time.Duration(i+1)*400*time.Millisecond))
			}
			if early, due := b.Lost(since.Add(Overdue-Slack), 0), b.Lost(since.Add(Overdue+Slack), 0); early || !due {
				t.Errorf("asked %v, after %q: lost early %v, and when due %v", asked, story, early, due)
			}
		}
	}
}

func TestDeviceThatWasLostWithItsStationIsUnreachableUntilItIsHeard(t *testing.T) {
	for back, lost := range map[int64]bool{3: false, 20: true} {
		b := newBench(t)
		b.hear(1, wire.Frame{Timings: []wire.Timing{{Sensor: rated, Lateness: wire.Lateness{Late: time.Millisecond, Before: time.Millisecond}}}})
		b.RecordVouchRequest(midway(1), 0, midway(2))
		b.hear(back, wire.Frame{Snapshot: true, Incarnation: 2, Health: []wire.Health{{Sensor: rated}, {Sensor: unrated, Lag: time.Millisecond}}})
		if sensors := b.Trouble(midway(back)).sensors; sensors[rated].Unreachable != lost || sensors[unrated].Unreachable {
			t.Errorf("back at %d s: %+v", back, sensors)
		}
		b.hear(back, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: 1, Sample: back, Values: []float64{50}}}})
		if b.sensors[rated].SilentSince != clock.Never {
			t.Error("it is still silent once it is heard")
		}
	}
}

// A new partition's servers may copy each other before the station has come.
func TestCopyOfAStationThatIsOutOfStepKeepsItsSensorsSilences(t *testing.T) {
	b, now := newBench(t), midway(20)
	origin, copied := NewStore(b.Inventory, b.Layout), NewStore(b.Inventory, b.Layout)
	origin.Open(0)
	origin.Adopt(Moment{now, now}, 0, []Trace{
		{Key: breach.KeyOf(new(b.Inventory.At(rated))), SilentFor: Overdue},
		{Key: breach.KeyOf(new(b.Inventory.At(unrated)))},
	})
	copied.Open(now)
	copied.Import(now, now, Moment{now, now}, new(origin.Export(Instant{At: now}, origin.Cursors[0])), b)
	b.Store = copied
	b.hear(20, wire.Frame{Snapshot: true, Incarnation: 2, Health: []wire.Health{{Sensor: rated}, {Sensor: unrated}}})
	if sensors := b.Trouble(now).sensors; !sensors[rated].Unreachable || sensors[unrated].Unreachable {
		t.Errorf("got %+v", sensors)
	}
}

func TestFounderThatMissedAMoveIsToldOfASensorsSilence(t *testing.T) {
	b, now := newBench(t), midway(20)
	told, founder := NewStore(b.Inventory, b.Layout), NewStore(b.Inventory, b.Layout)
	told.Open(now)
	founder.Open(now)
	told.Adopt(Moment{now, now}, 0, []Trace{{Key: breach.KeyOf(new(b.Inventory.At(rated))), SilentFor: Overdue}})
	if founder.Adopt(Moment{now, now}, 0, told.Recollect(now, 0, 0)); !founder.Trouble(now).Of(rated).Unreachable {
		t.Error("it does not count the sensor")
	}
}

func TestStationThatWasSoundIsListedOnTime(t *testing.T) {
	b, asked := newBench(t), midway(10)
	b.hear(10, wire.Frame{})
	b.Lapse(asked, nil)
	b.Trouble(asked)
	if !b.staysSound(asked, 0) || !b.trouble.noneCanLapse {
		t.Fatal("it would be looked at ten times a second")
	}
	b.RecordVouchRequest(asked.Add(-time.Second), 0, asked)
	for now := asked; now < asked.Add(2*Overdue); now = now.Add(relistAfter) {
		if listed := b.Trouble(now).Of(unrated).Unreachable; listed != b.Lost(now, 0) {
			t.Fatalf("after %v, it is listed: %v", now.Sub(asked), listed)
		}
	}
}

func TestSilentSensorOfASoundStationIsListedAtOnce(t *testing.T) {
	b, now := newBench(t), midway(10)
	b.hear(10, wire.Frame{})
	b.Lapse(now, nil)
	b.Trouble(now)
	b.hear(10, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond, SilentFor: 2 * Overdue}}})
	if !b.Trouble(now).Of(rated).Unreachable || b.trouble.noneCanLapse {
		t.Error("it is passed over")
	}
}
