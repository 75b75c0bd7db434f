package chaos

import (
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/inventory"
)

func TestSampledAfterLetsNoRateStandInForANewSample(t *testing.T) {
	for _, read := range []string{"", inventory.OnDemand} {
		for _, query := range []string{"sum(load)", "count(load > 80)"} {
			s := newScene(t, meter{id: "a", station: "s", reads: steady(40), declare: func(row *inventory.Sensor) { row.MaxRate, row.Read = 1, read }})
			s.RunUntil(5200 * time.Millisecond)
			s.ask("sum(load)", 0)
			sent := s.Now()
			reply := s.request(api.Request{Query: query, Accuracy: api.Within(map[bool]float64{true: 20}[query == "sum(load)"]), SampledAfter: "now", DeadlineMs: 3000})
			if reply.Status != api.Answer || time.Duration(reply.SampleAgeMs)*time.Millisecond > s.Now()-sent {
				t.Errorf("%s of a meter that is read %q gave %+v after %v", query, read, reply, s.Now()-sent)
			}
		}
	}
}
