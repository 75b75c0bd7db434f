package evidence

import (
	"testing"

	"halden.example/bracket/internal/model/wire"
)

func TestVouchesAfterAReportAboutThePastAreNoOlderThanIt(t *testing.T) {
	b := newBench(t)
	b.vouch(3)
	b.hear(3, wire.Frame{Reports: []wire.Report{{Sensor: unrated, Seq: 2, Sample: 1, Values: []float64{52}}}})
	for k := int64(1); k <= 3; k++ {
		view := b.View(b.Sensor(unrated).SampleGroup, Instant{At: midway(k)})
		if _, _, seq := view.At(unrated); seq != 2 {
			t.Errorf("sample %d rests on report %d", k, seq)
		}
	}
}
