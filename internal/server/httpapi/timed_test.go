package httpapi

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/clock"
)

func TestServerAccountsForTheTimeThatTheEngineDoesNot(t *testing.T) {
	at := func(ms int) clock.Time { return clock.Time(time.Duration(ms) * time.Millisecond) }
	for name, c := range map[string]struct {
		divided bool
		engines *api.Waits
		want    api.Waits
	}{
		"one planner":        {false, &api.Waits{Probes: 40}, api.Waits{Admission: 12, Probes: 40}},
		"no reply":           {false, nil, api.Waits{Admission: 2, Unfinished: 50}},
		"one partition":      {true, &api.Waits{Probes: 40}, api.Waits{Admission: 2, Probes: 40, Partitions: 10}},
		"several partitions": {true, nil, api.Waits{Admission: 2, Partitions: 50}},
	} {
		q := newQuery(standingCaller, new(connection), api.Request{SpentMs: 7}, at(99), at(100))
		q.stamps = &stamps{began: at(102), settled: at(152), divided: c.divided}
		c.want.Retry, c.want.Writing = 7, 1
		if got := q.waits(at(153), c.engines); *got != c.want {
			t.Errorf("%s: got %+v, want %+v", name, got, c.want)
		}
	}
}
