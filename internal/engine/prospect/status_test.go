package prospect

import (
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/engine/evidence"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestSensorIsSpentOnlyOnceProbedForEverySampleThatMayCount(t *testing.T) {
	const ms = clock.Time(time.Millisecond)
	inv := testtool.MustGet(inventory.New([]inventory.Sensor{{ID: "a", Station: "s", Quantity: "load", Limits: interval.Interval{Hi: 100}, Period: time.Second, MaxRate: math.Inf(1), Cost: 1}}, nil))
	for through, want := range map[int64]Prospect{7: Idle, 8: Spent} {
		store := evidence.NewStore(inv, evidence.LayoutOf(inv))
		*store.Probe(0) = evidence.Probe{Sent: true, SentAt: 12 * ms, From: 7, Through: through}
		s := &Setting{
			Round: Round{Instant: evidence.Instant{At: 10 * ms}, Deadline: time.Second, ReplyBy: 1000 * ms}, Now: 50 * ms, SilentAt: 5000 * ms,
			Store: store, View: evidence.View{Known: true, First: 7, Last: 8}, SampleGroup: new(evidence.SampleGroup), Station: new(evidence.Station),
		}
		if got := s.Status(0, interval.Interval{Hi: 100}, evidence.Missing).Prospect; got != want {
			t.Errorf("after a probe through sample %d, the prospect is %d, want %d", through, got, want)
		}
	}
}
