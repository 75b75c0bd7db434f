package gateway

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

func TestStandingOrderIsTheOneThatWouldLatelyHaveCostLeast(t *testing.T) {
	for name, c := range map[string]struct {
		// strides repeats, with what each sample wanted. Zero is nothing.
		strides string
		price   float32
		want    int
	}{
		"every sample":                    {"1", 1, 1},
		"all can wait a sample":           {"2", 1, 2},
		"a few cannot wait":               {"2222221", 5, 2},
		"seldom":                          {"0000001", 1, 0},
		"most samples":                    {"1111110", 1, 1},
		"half of them, at a dear station": {"1101000", 20, 0},
		"a script on the even samples":    {"10", 1, 2},
	} {
		g, samples := Gateway{needs: make([]vouchNeed, 1)}, int64(6*len(c.strides)*needMemory)
		var chosen [evidence.MaxStride + 1]int
		for k := range samples {
			if stride := int32(c.strides[int(k)%len(c.strides)] - '0'); stride > 0 {
				g.Need(clock.StartOf(k, time.Second), evidence.Need{Stride: stride, Sample: k, Deadline: time.Second})
			}
			chosen[g.needs[0].stride(clock.StartOf(k, time.Second), time.Second, c.price)]++
		}
		if 2*chosen[c.want] < int(samples) {
			t.Errorf("%s: the strides were chosen %v times, want mostly %d", name, chosen, c.want)
		}
		if got := g.needs[0].stride(clock.StartOf(samples+3*needMemory, time.Second), time.Second, c.price); got != 0 {
			t.Errorf("%s: the order is for a stride of %d long after the last need", name, got)
		}
	}
}

func TestTimeThatServersLostSetsThePaceOnlyWhileItIsLost(t *testing.T) {
	const usual = 180 * time.Millisecond
	for _, left := range []time.Duration{60 * time.Millisecond, 100 * time.Millisecond, 140 * time.Millisecond} {
		var d deadlines
		for k := range int64(30) {
			d.note(clock.StartOf(k, time.Second), usual)
			d.note(clock.StartOf(k, time.Second), left)
		}
		during, after := d.shortest(clock.StartOf(29, time.Second)), clock.StartOf(31, time.Second)
		if d.note(after, usual); during != left || d.shortest(after) != usual {
			t.Errorf("with %v left the pace was %v, and 2 s later %v", left, during, d.shortest(after))
		}
	}
}

func TestShortDeadlineSetsThePaceForLongOnlyIfItRecurs(t *testing.T) {
	const short, long = 200 * time.Millisecond, time.Second
	for times, want := range map[int64]time.Duration{2: long, 10: short} {
		var d deadlines
		for k := range times {
			d.note(clock.StartOf(k, time.Second), short)
		}
		later := clock.StartOf(times+3, time.Second)
		if d.note(later, long); d.shortest(later) != want {
			t.Errorf("after %d short deadlines the pace is %v, want %v", times, d.shortest(later), want)
		}
	}
}

// missingFirst has questions that need only the first sensor afresh.
type missingFirst struct{ centred }

func (missingFirst) Misses(_ clock.Time, sensor int32, _ time.Duration) bool { return sensor == 0 }

func TestOrderSparesTheSlowSensorsThatNoQuestionWouldMiss(t *testing.T) {
	s := newSite(t, stations{"a": 3})
	s.start(50, "a")
	g := s.servers[s.inUse()].Gateway
	g.policy = missingFirst{}
	for k := range int64(needMemory) {
		g.Need(s.now, evidence.Need{Stride: 1, Sample: k, Deadline: 200 * time.Millisecond})
	}
	g.store.Sensor(0).Lag, g.store.Sensor(2).Lag, g.store.SampleGroup(0).SlowestLag = period/2, period/2, period/2
	var order wire.Order
	if g.renewLease(s.now, 0, &order); !slices.Equal(order.Spared, []uint16{2}) {
		t.Errorf("the order is %+v", order)
	}
}
