package driver

import (
	"testing"

	"halden.example/bracket/internal/model/clock"
)

func TestLastReadingOfASensorWithARateOutlastsItsProcess(t *testing.T) {
	t.Parallel()
	dir, began := t.TempDir(), clock.Now()
	t.Run("first start", func(t *testing.T) {
		_, sources := twoPoints["Modbus"](t)
		l, spec := startStationWith(t, Config{Dir: dir}), polled
		spec.MaxRate, spec.Period = 1, period
		l.enrolLike(spec, sources[0])
		l.stream(0)
		l.await(0, 10, nil)
	})
	if reads := loadLastReads(dir); len(reads) != 1 || !reads[0].Truth.Contains(10) || reads[0].Since < began.Add(-4*period) || reads[0].Since > clock.Now() {
		t.Errorf("the next start has %+v", reads)
	}
}
