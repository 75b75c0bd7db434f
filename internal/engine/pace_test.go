package engine

import (
	"fmt"
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/wire"
)

func TestAFloodOfLargeQuestionsIsShedAndEveryQueryGetsAReply(t *testing.T) {
	const flood = 10_000
	s := newSite(t, 1000)
	for i := range flood {
		s.ask(fmt.Sprintf("count(temperature > %g)", 50+float64(i)/100), 1000)
	}
	s.pass(time.Millisecond)
	if len(s.replies) == 0 || len(s.replies) > flood/20 {
		t.Fatalf("one tick made %d of %d replies", len(s.replies), flood)
	}
	s.pass(200 * time.Millisecond)
	if len(s.replies) != flood || s.Busy() || s.replies[flood-1].Reason != api.Overloaded {
		t.Fatalf("%d of %d replies, busy %v, the last %+v", len(s.replies), flood, s.Busy(), s.replies[len(s.replies)-1])
	}
	if r := s.answer("count(temperature > 95)", 1000); r.Status != api.Answer {
		t.Fatalf("after the flood: %+v", r)
	}
}

func TestABadReadingUnsettlesAHotCount(t *testing.T) {
	s := newSite(t, 10)
	var before *api.Reply
	for range 2 * hotQueries {
		before = s.answer("count(temperature > 70)", 5)
	}
	cold := slices.IndexFunc(s.values, func(v float64) bool { return v < 60 })
	f := s.frame(cold / perStation)
	f.Reports = []wire.Report{{Sensor: uint16(cold % perStation), Seq: 2, Pushed: true, Values: []float64{math.NaN()}}}
	s.hear(f)
	if after := s.answer("count(temperature > 70)", 5); after.Low != before.Low || after.High != before.High+1 {
		t.Fatalf("[%g, %g] became [%g, %g]", before.Low, before.High, after.Low, after.High)
	}
}

// BenchmarkCountAtNewThreshold is all that the engine does for one such query over 48,000 sensors, when no probe is needed.
func BenchmarkCountAtNewThreshold(b *testing.B) {
	s, threshold := newSite(b, 4000), 80.0
	for b.Loop() {
		threshold += 0.0001
		if r := s.answer(fmt.Sprintf("count(temperature > %g)", threshold), 100); r.Status != api.Answer || r.Probed > 0 {
			b.Fatalf("%+v", r)
		}
	}
}
