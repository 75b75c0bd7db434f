package hub

import (
	"math"
	"testing"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/sensorwire"
	"halden.example/bracket/internal/model/wire"
)

type reportsHost struct {
	*bench
	values []float64
}

func (h *reportsHost) Report(_ clock.Time, _ int, r *wire.Report) {
	h.values = append(h.values, r.Values...)
}

func TestPointThatTwoSensorsReadIsUnknownUntilOneGoes(t *testing.T) {
	for _, c := range []struct {
		other       string
		goes, known bool
	}{{"b", false, false}, {"b", true, true}, {"a", false, true}} {
		b := &bench{holder: "d"}
		host := &reportsHost{bench: b}
		b.Hub = New(Config{Stations: 2, Host: host, Warn: func(error) {}})
		for station, id := range []string{"a", c.other} {
			b.Enrol(noon, station, []wire.Spec{{ID: id, Max: 500, Period: period, MaxRate: 1, Source: "sensor://d/load"}}, []int{-1})
		}
		if c.goes {
			b.Enrol(noon, 1, nil, nil)
		}
		b.say(sensorwire.Message{Kind: sensorwire.Hello, Device: "d", KeepAlive: 1000})
		news := b.news(ms)
		news.Reports = []sensorwire.Report{{Number: 1, Values: []float64{100}}}
		if b.say(news); len(host.values) != 1 || math.IsNaN(host.values[0]) == c.known {
			t.Errorf("%+v gave %v", c, host.values)
		}
	}
}
