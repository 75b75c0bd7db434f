package evidence

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

func TestOnlyAValueNarrowsAStretch(t *testing.T) {
	b := newBench(t)
	report := func(k int64, v float64) {
		b.hear(k, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: uint32(k + 1), Sample: k, Values: []float64{v}}}})
	}
	b.read(1, 110)
	b.Recall([]breach.Breach{readingOf("b", 150), readingOf("b", -10), readingOf("a", 150)})
	b.commit(1, b.Amendment(math.MaxInt, false))
	b.expect(unrated, midway(20), -10, 150)
	b.expect(rated, midway(20), 0, 100)
	if b.edit(func(s *inventory.Sensor) { s.MaxRate = 20 }); len(b.Stretched().Excursions()) != 2 {
		t.Errorf("after an edit it has %v", b.Stretched().Excursions())
	}
	b.hear(2, wire.Frame{Snapshot: true, Health: []wire.Health{{Sensor: unrated, Lag: time.Millisecond}}})
	b.hear(3, wire.Frame{Health: []wire.Health{{Sensor: unrated, Lag: time.Millisecond, Bad: true, OutOfRange: new(110.0)}}})
	report(4, math.NaN())
	b.expect(unrated, midway(4), -10, 150)
	report(5, 40)
	b.expect(unrated, midway(20), 0, 100)
}

func readingOf(id string, v float64) breach.Breach {
	return breach.Breach{Key: breach.Key{ID: id}, Stretch: &breach.Stretch{Low: v, High: v}}
}

func (b *bench) read(k int64, v float64) {
	b.t.Helper()
	b.hearUnlogged(k, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: uint32(k + 1), Sample: k, Values: []float64{v}}}})
}

func TestReadingIsNeitherShownNorDeniedUntilItIsLogged(t *testing.T) {
	b := newBench(t)
	b.read(1, 150)
	if b.expect(unrated, midway(1), 0, open); b.Trouble(midway(1)).Of(unrated).OutOfRange {
		t.Error("it is named")
	}
	b.commit(1, b.Amendment(math.MaxInt, false))
	view := b.View(0, Instant{At: midway(1)})
	if _, basis, _ := view.At(unrated); basis != Read {
		t.Error("it would be probed again")
	}
	b.expect(unrated, midway(0), 0, 150)
	b.expect(unrated, midway(1), 0, 150)
}

func TestLateEndOfOneExcursionDoesNotEndTheNext(t *testing.T) {
	b := newBench(t)
	b.read(1, 150)
	b.commit(1, b.Amendment(math.MaxInt, false))
	b.read(2, 50)
	late := b.Amendment(math.MaxInt, true)
	b.read(3, 150)
	b.expect(unrated, midway(3), 0, open)
	b.commit(3, b.Amendment(math.MaxInt, false))
	if b.commit(3, late); len(b.ledger.Breaches) != 1 {
		t.Errorf("the ledger has %v", b.ledger.Breaches)
	}
	b.expect(unrated, midway(3), 0, 150)
}

func TestStretchThatOthersSawEndStandsOnlyWhileRoundsMayNeedIt(t *testing.T) {
	b := newBench(t)
	b.read(1, 150)
	b.commit(1, b.Amendment(math.MaxInt, false))
	later := b.place(unrated)
	later.Frame++
	b.commit(2, &breach.Amendment{Ends: []breach.End{{Key: breach.Key{ID: "b"}, At: later}}})
	b.Review(midway(6))
	b.expect(unrated, midway(2), 0, 150)
	b.Review(midway(7))
	if b.expect(unrated, midway(7), 0, 100); b.Amendment(math.MaxInt, true) != nil || len(b.breached) > 0 {
		t.Error("it is not forgotten")
	}
}

func TestStretchThatWiderLimitsHoldIsUnseenAndEndsWithTheNextValue(t *testing.T) {
	b := newBench(t)
	b.commit(1, &breach.Amendment{Breaches: []breach.Breach{readingOf("b", 90)}})
	b.Review(midway(1))
	if b.expect(unrated, midway(20), 0, 100); b.sensors[unrated].OutOfRange {
		t.Error("it is out of range")
	}
	b.read(2, 50)
	b.Review(midway(2))
	if b.commit(2, b.Amendment(math.MaxInt, true)); len(b.ledger.Breaches) > 0 {
		t.Errorf("the ledger has %v", b.ledger.Breaches)
	}
}

func TestEarlierInstantKeepsItsLimitsHoweverOftenTheyNarrow(t *testing.T) {
	b := newBench(t)
	for k, v := range []float64{180, 150, 120, 50} {
		b.read(int64(k+1), v)
		b.commit(int64(k+1), b.Amendment(math.MaxInt, false))
	}
	b.expect(unrated, midway(1), 0, 180)
	b.expect(unrated, midway(2), 0, 150)
	b.expect(unrated, midway(4), 50, 50)
	b.expect(unrated, midway(5), 0, 100)
}

func TestBadReadingBeforeTheEndOfAnExcursionIsPartOfIt(t *testing.T) {
	b := newBench(t)
	b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 1, Values: []float64{150}}}})
	b.hear(3, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 3, Sample: 3, Values: []float64{math.NaN(), 50}}}})
	b.expect(unrated, midway(2), 0, 150)
}

func TestBrokenRateNoLongerNarrowsABand(t *testing.T) {
	b := newBench(t)
	b.vouch(1)
	b.expect(rated, midway(1), 48, 52)
	b.hear(1, wire.Frame{Health: []wire.Health{{Sensor: rated, Lag: time.Millisecond, RateBroken: true}}})
	b.expect(rated, midway(0), 50, 50)
	b.expect(rated, midway(1), 0, 100)
}

func TestLoggingOneExcursionDoesNotCapASampleOfTheLast(t *testing.T) {
	b := newBench(t)
	for k, values := range [][]float64{{150}, {50}, {150, 50, 120}} {
		b.hear(int64(k+1), wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: uint32(k + 2), Sample: int64(k + 1), Values: values}}})
	}
	b.expect(unrated, midway(1), 0, 150)
	b.expect(unrated, midway(3), 0, 120)
}
