package sim

import (
	"math"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/sim/record"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

// streamer is the least server that makes every sensor push every sample.
type streamer struct {
	inventory *inventory.Inventory
	inbox     []*wire.Up
	heard     func(now clock.Time, r *wire.Report)
}

func (s *streamer) Redial(int)              {}
func (s *streamer) Send(_ int, up *wire.Up) { s.inbox = append(s.inbox, up) }

func (s *streamer) run(f *Field, until time.Duration) {
	for now := f.now; now < clock.Time(until); now = now.Add(time.Millisecond) {
		f.Advance(now)
		inbox := s.inbox
		s.inbox = nil
		for _, up := range inbox {
			down := &wire.Down{Generation: 1, Server: 1, Serving: true}
			for i := range up.Frames {
				down.Orders = append(down.Orders, s.answer(now, &up.Frames[i]))
			}
			f.Receive(now, 0, down)
		}
	}
}

func (s *streamer) answer(now clock.Time, frame *wire.Frame) wire.Order {
	order := wire.Order{Station: frame.Station, Ack: frame.Seq}
	for i := range frame.Reports {
		s.heard(now, &frame.Reports[i])
	}
	if !frame.Hello && !frame.Snapshot {
		return order
	}
	index, _ := s.inventory.Station(frame.Station)
	station, sensorList := s.inventory.Stations[index], &wire.SensorList{Digest: 1}
	for i, sensor := range s.inventory.List()[station.First:station.End] {
		sensorList.Sensors = append(sensorList.Sensors, wire.Spec{
			ID: sensor.ID, Min: sensor.Limits.Lo, Max: sensor.Limits.Hi, Period: sensor.Period, MaxRate: sensor.MaxRate,
		})
		order.Commands = append(order.Commands, wire.Command{Sensor: uint16(i), Probe: true, Terms: wire.Terms{Rule: wire.Stream}})
	}
	if frame.Hello {
		return wire.Order{Station: frame.Station, Incarnation: frame.Incarnation + 1, SensorList: sensorList}
	}
	return order
}

func TestFieldPlaysDelaysAndFaults(t *testing.T) {
	const phase, period = 30 * time.Millisecond, 100 * time.Millisecond
	v, err := inventory.New([]inventory.Sensor{{
		ID: "a", Station: "s", Quantity: "q", Limits: interval.Interval{Hi: 1000},
		Period: period, MaxRate: math.Inf(1), Cost: 3, Latency: 40 * time.Millisecond,
	}}, nil)
	testtool.Must(t, err)
	series := workload.Series{Phase: phase}
	for k := range 1000 {
		series.Values = append(series.Values, float64(k))
	}
	delays := map[int64][]time.Duration{} // by 10 s stretch
	server := &streamer{inventory: v, heard: func(now clock.Time, r *wire.Report) {
		if value := r.Values[len(r.Values)-1]; value != float64(r.Sample) {
			t.Fatalf("sample %d has the value %g", r.Sample, value)
		}
		delays[r.Sample/100] = append(delays[r.Sample/100], now.Sub(clock.StartOf(r.Sample, period))-phase)
	}}
	var acknowledged []record.Report
	f := NewField(0, Config{
		Inventory: v, Truth: []workload.Series{series}, Servers: 1, Uplink: server,
		Acknowledged: func(r record.Report) { acknowledged = append(acknowledged, r) },
		Faults: []workload.Fault{
			{At: 20 * time.Second, For: 10 * time.Second, Kind: workload.Slow, Stations: []string{"s"}, Latency: 600 * time.Millisecond},
			{At: 40 * time.Second, For: 10 * time.Second, Kind: workload.Cut, Sensors: []string{"a"}},
			{At: 60 * time.Second, For: 10 * time.Second, Kind: workload.Restart, Stations: []string{"s"}},
		},
	})
	spentIn := func(stretch int) Totals {
		from := time.Duration(stretch) * 10 * time.Second
		server.run(f, from+5*time.Millisecond)
		before := f.Totals()
		server.run(f, from+10*time.Second-5*time.Millisecond)
		return f.Totals().Since(before)
	}
	if cut := spentIn(4); cut.SensorCost != 300 || cut.ByQuantity["q"] != 300 || len(delays[4]) != 0 {
		t.Errorf("a sensor that is cut off cost %g and was heard %d times, want 300 and 0", cut.SensorCost, len(delays[4]))
	}
	if down := spentIn(6); down.SensorCost != 0 {
		t.Errorf("a station that is down cost %g", down.SensorCost)
	}
	spentIn(8)
	for stretch, want := range map[int64]time.Duration{1: 20 * time.Millisecond, 2: 300 * time.Millisecond, 8: 20 * time.Millisecond} {
		heard := slices.Sorted(slices.Values(delays[stretch]))
		if len(heard) != 100 || (heard[50]-want).Abs() > want/6 || heard[95] < heard[5]*3/2 {
			t.Errorf("delays in stretch %d are %v, want 100 spread around %v", stretch, heard, want)
		}
	}
	first, last := acknowledged[0], acknowledged[len(acknowledged)-1]
	if last.Incarnation <= first.Incarnation || last.Seq > 201 || last.Sample != 899 {
		t.Errorf("acknowledged %+v first and %+v last, across a restart", first, last)
	}
}

func BenchmarkFieldSecondOf100000Signals(b *testing.B) {
	w, err := workload.Builtin(1, workload.Options{})
	testtool.Must(b, err)
	truth, _ := w.Truth(nil)
	server := &streamer{inventory: w.Inventory}
	f := NewField(0, Config{Inventory: w.Inventory, Truth: truth, Servers: 1, Uplink: server})
	f.host = unprobed{f.host}
	server.run(f, 2*time.Second)
	b.ReportAllocs()
	for b.Loop() {
		server.run(f, time.Duration(f.now)+time.Second)
	}
	if signals := f.Totals().Signals; signals < uint64(b.N)*100_000 {
		b.Fatalf("only %d signals", signals)
	}
}

// unprobed keeps the streamer's probes from the sensors, so that they only signal.
type unprobed struct{ Host }

func (u unprobed) Receive(now clock.Time, server int, down *wire.Down) {
	for i := range down.Orders {
		down.Orders[i].Commands = nil
	}
	u.Host.Receive(now, server, down)
}
