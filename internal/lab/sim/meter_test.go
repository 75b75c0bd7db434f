package sim

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// promisedStation has sensors that cost 2, 3, 5 and 7. All but the first hold a promise, with evidence through sample 0.
func promisedStation() *meter {
	m := newMeter(1)
	for i, cost := range []float64{2, 3, 5, 7} {
		m.stations[0].sensors = append(m.stations[0].sensors, sensorAccount{cost: cost, period: time.Second, promised: i > 0})
	}
	return m
}

func TestMeterPricesTraffic(t *testing.T) {
	vouch := func(behind ...wire.Behind) *wire.Vouch {
		return &wire.Vouch{Through: clock.Time(time.Second), Behind: behind}
	}
	reports := []wire.Report{{Sensor: 1, Seq: 1, Promise: wire.Promise{Number: 2}}}
	probe := wire.Command{Sensor: 2, Probe: true}
	for _, c := range []struct {
		name            string
		traffic         func(m *meter)
		sensor, station float64
	}{
		{"a push, its frame and its acknowledgement are one contact", func(m *meter) {
			m.report(0, 1, true)
			m.frame(0, &wire.Frame{Reports: reports})
			m.order(0, &wire.Order{Ack: 1}, false)
			m.command(0, &wire.Command{Sensor: 1})
		}, 3, 0},
		{"a probe and its reply are one contact", func(m *meter) {
			m.order(0, &wire.Order{Commands: []wire.Command{probe}}, false)
			m.command(0, &probe)
			m.report(0, 2, false)
		}, 5, 0},
		{"lost probes cost the same", func(m *meter) { m.order(0, &wire.Order{Commands: []wire.Command{probe, probe}}, true) }, 10, 0},
		{"a probe that the station swallows is a bare order", func(m *meter) { m.order(0, &wire.Order{Commands: []wire.Command{probe}}, false) }, 0, 1},
		{"a change of terms is a contact", func(m *meter) { m.command(0, &wire.Command{Sensor: 3}) }, 7, 0},
		{"a report sent twice is a retry", func(m *meter) {
			m.report(0, 1, true)
			m.frame(0, &wire.Frame{Reports: reports})
			m.frame(0, &wire.Frame{Reports: reports})
		}, 6, 0},
		{"a resent promise is a retry", func(m *meter) { m.frame(0, &wire.Frame{Snapshot: true, Resent: []uint16{3}}) }, 7, 1},
		{"a vouch costs its cheapest promise", func(m *meter) { m.frame(0, &wire.Frame{Vouch: vouch()}) }, 0, 3},
		{"a vouch does not extend a sensor that is behind", func(m *meter) { m.frame(0, &wire.Frame{Vouch: vouch(wire.Behind{Sensor: 1})}) }, 0, 5},
		{"a vouch is not priced by a reading that it carries", func(m *meter) {
			m.report(0, 1, true)
			m.frame(0, &wire.Frame{Reports: reports, Vouch: vouch()})
		}, 3, 5},
		{"a vouch that extends nothing is a bare frame", func(m *meter) {
			m.frame(0, &wire.Frame{Vouch: vouch()})
			m.frame(0, &wire.Frame{Vouch: vouch()})
		}, 0, 4},
		{"an acknowledgement of nothing is a bare order", func(m *meter) { m.order(0, &wire.Order{Ack: 1}, false) }, 0, 1},
		{"a hello and its answer are one exchange", func(m *meter) {
			m.frame(0, &wire.Frame{Hello: true})
			m.order(0, &wire.Order{Incarnation: 1}, false)
		}, 0, 1},
		{"a resync is part of the snapshot", func(m *meter) {
			m.order(0, &wire.Order{Resync: true}, false)
			m.frame(0, &wire.Frame{Snapshot: true})
		}, 0, 1},
		{"a ping and its reply are one exchange", func(m *meter) {
			m.up(0, &wire.Up{Ping: true})
			m.down(0, &wire.Down{})
		}, 0, 1},
		{"a message on another link answers no ping", func(m *meter) {
			m.up(0, &wire.Up{Ping: true})
			m.down(1, &wire.Down{})
		}, 0, 2},
		{"a greeting or a call is bare", func(m *meter) { m.down(0, &wire.Down{}) }, 0, 1},
	} {
		m := promisedStation()
		c.traffic(m)
		m.settle()
		if got := m.read(); got.SensorCost != c.sensor || got.StationCost != c.station {
			t.Errorf("%s: sensor cost %g and station cost %g, want %g and %g", c.name, got.SensorCost, got.StationCost, c.sensor, c.station)
		}
	}
}

func TestMeterCountsSecondProbesOfOneSample(t *testing.T) {
	m := promisedStation()
	for _, k := range []int64{-2, 5, 6, 5, 4, 6, 200, 201} {
		m.probeArrived(0, &wire.Command{Probe: true, Through: k})
	}
	if got := m.read().DoubleProbes; got != 2 {
		t.Errorf("%d double probes, want 2", got)
	}
}

func TestMeterCountsTheBytesOfEachConnection(t *testing.T) {
	m, link := promisedStation(), wire.NewConnection()
	var carried []byte
	for seq := range uint64(3) {
		up, down := &wire.Up{Frames: []wire.Frame{{Station: "s", Seq: seq}}}, &wire.Down{Orders: []wire.Order{{Station: "s", Ack: seq}}}
		carried = link.Down.AppendDown(link.Up.AppendUp(carried, up), down)
		for server := range 2 {
			m.up(server, up)
			m.down(server, down)
		}
	}
	if got := m.read().Bytes; got != uint64(2*len(carried)) {
		t.Errorf("it counted %d, and two links carried %d each", got, len(carried))
	}
}
