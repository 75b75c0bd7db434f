package evidence

import (
	"math"
	"slices"
	"testing"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestNarrowedLimitsAreJudgedByTheLastReadingWhateverCameBetween(t *testing.T) {
	now := midway(1)
	afresh := func(b *bench) (last *Store) {
		last, b.Store = b.Store, NewStore(b.Inventory, b.Layout)
		b.Open(now)
		return last
	}
	edit := func(b *bench) { b.edit(func(s *inventory.Sensor) { s.MaxRate = 3 }) }
	for name, between := range map[string]func(*bench){
		"an edit":          edit,
		"a band":           func(b *bench) { b.vouch(4) },
		"a restart":        func(b *bench) { b.hear(1, wire.Frame{Snapshot: true, Incarnation: 2}) },
		"a new generation": func(b *bench) { last := afresh(b); b.Inherit(last) },
		"a bad reading": func(b *bench) {
			b.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: rated, Seq: 2, Sample: 1, Values: []float64{math.NaN()}}}})
		},
		"an edit and a copy": func(b *bench) {
			edit(b)
			last := afresh(b)
			b.Import(now, now, Moment{now, now}, new(last.Export(Instant{At: now}, last.Cursors[0])), b)
		},
		"a move": func(b *bench) {
			_, departing := afresh(b).Foresee(now, &Edition{Site: inventory.SiteOf(b.Inventory)})
			b.Adopt(Moment{now, now}, wire.SitePartition, departing)
		},
	} {
		for limit, want := range map[float64]bool{48: true, 50: false} {
			b := newBench(t)
			between(b)
			if b.edit(func(s *inventory.Sensor) { s.Limits.Hi = limit }); b.Sensors[rated].OutOfRange != want {
				t.Errorf("after a reading of 50 and %s, a max of %v gives the limits %v", name, limit, b.Sensors[rated].Limits)
			}
		}
	}
}

func TestCopyReplacesALastReadingFromBeforeItsServerWasAway(t *testing.T) {
	now, peer, away := midway(4), newBench(t), newBench(t)
	last := away.Store
	away.Store = NewStore(away.Inventory, away.Layout)
	away.Open(now)
	away.Inherit(last)
	peer.hear(1, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 1, Values: []float64{90}}}})
	for _, b := range []*bench{peer, away} {
		b.take(4, wire.Frame{Station: "s", Incarnation: 2, Seq: 1, Snapshot: true, Digest: b.Stations[0].WantedDigest, Sampling: now})
	}
	x := peer.Export(Instant{At: now}, peer.Cursors[0])
	away.Import(now, now, Moment{now, now}, &x, away)
	if away.ImportTraces(Moment{now, now}, &x); !away.Sensors[unrated].last.Contains(90) {
		t.Errorf("it was last at 90, and not in %v", away.Sensors[unrated].last)
	}
}

// It read 50, and has had a minute to move by 0.1 a second.
func TestNarrowedLimitAllowsForALiveValueToHaveMovedOn(t *testing.T) {
	read, now := midway(2), midway(62)
	for _, narrowed := range []interval.Interval{{Lo: 0, Hi: 30}, {Lo: 70, Hi: 100}} {
		b := newBench(t)
		b.edit(func(s *inventory.Sensor) {
			s.Read, s.Source, s.MaxRate = inventory.OnDemand, "modbus://meter/holding/0", 0.1
		})
		live, _ := b.Inventory.Find("a")
		b.hear(1, wire.Frame{Snapshot: true, Incarnation: 2})
		b.hear(2, wire.Frame{Reports: []wire.Report{{Sensor: uint16(live), Seq: 1, Sample: read.Sample(wire.LiveSample), Values: []float64{50}}}})
		rows := b.Inventory.List()
		rows[live].Limits = narrowed
		leftOut, _ := b.Foresee(now, &Edition{Site: inventory.SiteOf(testtool.MustGet(inventory.New(slices.Clone(rows), nil)))})
		_, departing := b.Foresee(read, &Edition{Site: inventory.SiteOf(b.Inventory)})
		for name, stretch := range map[string]*breach.Stretch{"in place": leftOut[0].Stretch, "after a move": departing[live].LeftOutBy(&rows[live], 0, now.Sub(read))} {
			if got := stretch.Over(narrowed); got.Width() < 56.5 || got.Width() > 58 {
				t.Errorf("%s, the limits %v become %v", name, narrowed, got)
			}
		}
	}
}
