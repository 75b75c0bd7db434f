package engine

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/wire"
)

// obey answers the orders sent so far as stations would, and counts each sensor's probes.
func (s *site) obey(probes map[int32]int) {
	orders := s.orders
	s.orders = nil
	for _, o := range orders {
		for _, c := range o.Commands {
			probes[s.Grid.stations[o.Station]*perStation+int32(c.Sensor)]++
		}
		if f := s.replyTo(o); len(f.Reports) > 0 || o.VouchNow {
			s.hear(f)
		}
	}
}

// replyTo is the frame that answers an order's probes.
func (s *site) replyTo(o wire.Order) wire.Frame {
	station := s.Grid.stations[o.Station]
	f := s.frame(int(station))
	for _, c := range o.Commands {
		sensor := station*perStation + int32(c.Sensor)
		f.Reports = append(f.Reports, wire.Report{Sensor: c.Sensor, Seq: s.store.Sensors[sensor].Seq + 1, Values: s.values[sensor : sensor+1]})
	}
	return f
}

func TestAPlanTooLargeForOnePassIsSpreadOutAndProbesEachSensorOnce(t *testing.T) {
	const stations = maxPlan/perStation + 500
	s, probes := newSite(t, stations), map[int32]int{}
	for range 100 { // With few queries in hand, probes would hardly be spaced.
		s.askWithin("sum(temperature)", 0, 4*time.Second)
	}
	for step := 0; s.Busy(); step++ {
		s.pass(10 * time.Millisecond)
		if s.obey(probes); step == 0 && len(probes) > maxPlan/10 {
			t.Fatalf("%d probes left in the first 10 ms", len(probes))
		}
	}
	if r := s.replies[0]; r.Status != api.Answer || len(probes) != stations*perStation || int(s.totals.Probes) != len(probes) {
		t.Errorf("%d probes of %d sensors gave %+v", s.totals.Probes, len(probes), r)
	}
}

func TestAStationThatCameBackUnnoticedIsWaitedFor(t *testing.T) {
	s := newSite(t, 1)
	if r := s.answer("sum(temperature)", 0); r.Status != api.Refusal {
		t.Fatalf("with the station away: %+v", r)
	}
	s.pass(10 * time.Second)
	s.replies, s.orders = nil, nil
	for s.askWithin("sum(temperature)", 0, 2*time.Second); s.Busy(); s.obey(map[int32]int{}) {
		s.pass(5 * time.Millisecond)
	}
	if r := s.replies[0]; r.Status != api.Answer {
		t.Errorf("with the station back: %+v", r)
	}
}
