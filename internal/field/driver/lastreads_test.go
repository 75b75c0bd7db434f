package driver

import (
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/testtool"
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

func TestFirstReadingIsSavedWhileItsProcessRuns(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, sources := twoPoints["Modbus"](t)
	l, spec := startStationWith(t, Config{Dir: dir}), polled
	spec.MaxRate, spec.Period = 1, period
	l.enrolLike(spec, sources[0])
	l.stream(0)
	l.await(0, 10, nil)
	testtool.Eventually(t, "a power cut would leave the reading", func() bool { return len(loadLastReads(dir)) == 1 })
}

func TestSavingsOfReadsSpareAFlashDisk(t *testing.T) {
	const day, routine = 24 * time.Hour, int(24 * time.Hour / saveReadsEvery)
	for name, c := range map[string]struct {
		hasFirstReads func(at time.Duration) bool
		most          int
	}{
		"no new sensor":          {func(time.Duration) bool { return false }, routine},
		"new sensors all day":    {func(time.Duration) bool { return true }, routine + 10},
		"a new one in each hour": {func(at time.Duration) bool { return at%time.Hour == 5*time.Minute }, routine + 24},
	} {
		s, count := savings{}, 0
		for at := saveFirstAfter; at <= day; at += saveFirstAfter {
			if s.due(clock.Time(at), c.hasFirstReads(at)) {
				count++
			}
		}
		if count < routine || count > c.most {
			t.Errorf("with %s, it saves %d times a day", name, count)
		}
	}
}
