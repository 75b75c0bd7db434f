package evidence

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// meter is one Modbus register behind a gateway that polls it every cached. Its station's clock began at began.
type meter struct {
	*bench
	spec        inventory.Sensor
	cached      time.Duration
	began, now  clock.Time
	incarnation uint64
	reports     uint32
}

func newMeter(t *testing.T, read string, period, cached time.Duration) *meter {
	m := &meter{cached: cached, spec: inventory.Sensor{
		ID: "a", Station: "s", Quantity: "load", Limits: limits, Period: period, MaxRate: math.Inf(1), Cost: 1, Read: read,
		Source: fmt.Sprintf("modbus://gateway/holding/0?type=uint16&poll_ms=%d", cached.Milliseconds()),
	}}
	if read == inventory.OnDemand {
		m.spec.MaxRate = 0.01
	}
	inv := testtool.MustGet(inventory.New([]inventory.Sensor{m.spec}, nil))
	m.bench = &bench{Store: NewStore(inv, LayoutOf(inv)), t: t}
	m.Open(0)
	m.restart()
	return m
}

func (m *meter) sampling() clock.Time { return m.now - m.began }

func (m *meter) send(f wire.Frame) {
	state := &m.stations[0]
	f.Station, f.Incarnation, f.Seq, f.Digest, f.Sampling = "s", m.incarnation, state.Seq+1, state.WantedDigest, m.sampling()
	m.Take(m.now, 1, Moment{m.now, m.now}, &Batch{Arrivals: []Arrival{{Process: m.incarnation, Move: 1, Frames: []wire.Frame{f}}}}, m.bench)
}

func (m *meter) wait(d time.Duration) {
	m.now = m.now.Add(d)
	m.send(wire.Frame{})
}

func (m *meter) restart() {
	m.began, m.incarnation, m.reports = m.now, m.incarnation+1, 0
	m.send(wire.Frame{Snapshot: true})
	m.wait(10 * time.Millisecond)
}

// read dates its report as a driver does.
func (m *meter) read(value float64) {
	m.reports++
	r := wire.Report{Seq: m.reports, Sample: m.sampling().Add(-m.cached).Sample(wire.LiveSample), Values: []float64{value}}
	if m.spec.Read == inventory.WhenAsked {
		r.Margin = uint64(m.cached / wire.LiveSample)
	} else {
		r.Sample -= int64(m.spec.Period / wire.LiveSample)
	}
	m.now = m.now.Add(10 * time.Millisecond)
	m.send(wire.Frame{Reports: []wire.Report{r}})
	m.wait(10 * time.Millisecond)
}

func (m *meter) view() *View { return new(m.View(0, Instant{At: m.now})) }

// copied goes on with the store of another server, which has imported this one's.
func (m *meter) copied() {
	x := m.Export(Instant{At: m.now}, m.stations[0].Cursor)
	m.Store = NewStore(m.Inventory, m.Layout)
	m.Open(m.now)
	m.Import(m.now, m.now, Moment{m.now, m.now}, &x, m.bench)
}

func eachMeter(t *testing.T, check func(t *testing.T, m *meter)) {
	for _, read := range []string{inventory.OnDemand, inventory.WhenAsked} {
		for _, period := range []time.Duration{200 * time.Millisecond, time.Second, 50 * time.Second, 5 * time.Minute} {
			for _, cached := range []time.Duration{0, 5 * time.Second, 10 * time.Minute} {
				t.Run(fmt.Sprint(read, period, cached), func(t *testing.T) { check(t, newMeter(t, read, period, cached)) })
			}
		}
	}
}

func TestReadCountsAndGivesItsAgeWhateverItsLag(t *testing.T) {
	eachMeter(t, func(t *testing.T, m *meter) {
		m.read(50)
		for _, event := range []func(){func() {}, m.copied} {
			event()
			m.wait(10 * time.Millisecond)
			have, _, sample := m.view().Dated(0)
			age, least := m.now.Sub(m.view().Measured(0, sample)), m.cached
			if m.spec.Read == inventory.OnDemand {
				least += m.spec.Period
			}
			if !have.Contains(50) || have.Width() > 20 || age < least || age > least+least/100+time.Second {
				t.Errorf("it is in %v, and %v old", have, age)
			}
		}
	})
}

func TestLimitsAreCheckedFromTheRequestWhateverFollows(t *testing.T) {
	for name, event := range map[string]func(*meter){"nothing": func(*meter) {}, "a restart": (*meter).restart, "a copy": (*meter).copied} {
		t.Run(name, func(t *testing.T) {
			eachMeter(t, func(t *testing.T, m *meter) {
				if m.wait(time.Hour); m.UncheckedFor(0, m.now) < clock.AnyLoss {
					t.Error("it has been checked without a read")
				}
				m.read(50)
				event(m)
				m.wait(30 * time.Second)
				if age := m.UncheckedFor(0, m.now); age < 30*time.Second || age > 31*time.Second || m.view().Limits(0) != limits {
					t.Errorf("after 30 s it is within %v, and was checked %v ago", m.view().Limits(0), age)
				}
			})
		})
	}
}

func TestEarlierInstantHoldsEachReadSince(t *testing.T) {
	m := newMeter(t, inventory.WhenAsked, time.Second, 0)
	m.read(50)
	instant := m.now
	for _, value := range []float64{90, 50} {
		m.wait(time.Second)
		m.read(value)
	}
	view := m.View(0, Instant{At: instant})
	view.For(Earlier, m.now)
	if have, _, _ := view.At(0); have != (interval.Interval{Lo: 50, Hi: 90}) {
		t.Errorf("it is in %v", have)
	}
}
