package station

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/wire"
)

func TestBreachesOutlastAnOptionButNotAnotherScale(t *testing.T) {
	const meter = "modbus://gw/holding/1?type=int16"
	for option, kept := range map[string]bool{"&heartbeat=holding/99": true, "&scale=0.1": false} {
		y := newYard()
		s := &y.stations[0]
		spec := wire.Spec{ID: "m", Source: meter, Period: time.Second, Max: 100, MaxRate: 1}
		s.recallExcursions([]Breach{{Key: pointOf(spec), Reading: 150}, {Key: pointOf(spec), Rate: &breach.Rate{MaxRate: 1, Period: time.Second}}})
		for _, spec.Source = range []string{meter, meter + option} {
			s.enrol(&wire.SensorList{Sensors: []wire.Spec{spec}}, y.now, true)
		}
		if m := &s.members[0]; (m.outOfRange != nil) != kept || m.rate.broken != kept {
			t.Errorf("after %s it is outside: %t, and its rate broken: %t", option, m.outOfRange != nil, m.rate.broken)
		}
	}
}
