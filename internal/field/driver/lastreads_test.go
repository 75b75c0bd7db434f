package driver

import (
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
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
	if r := onlyRead(t, dir); !r.Truth.Contains(10) || r.Since < began.Add(-4*period) || r.Since > clock.Now() {
		t.Errorf("the next start has %+v", r)
	}
}

func onlyRead(t *testing.T, dir string) (r station.LastRead) {
	t.Helper()
	all := loadLastReads(dir)
	if len(all) != 1 {
		t.Fatalf("the folder has %v", all)
	}
	for sensor := range all {
		r, _ = all.take(sensor)
	}
	return r
}

func TestReadingsAreSavedWhileTheirProcessRuns(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, sources := twoPoints["Modbus"](t)
	l, spec := startStationWith(t, Config{Dir: dir}), polled
	spec.MaxRate, spec.Period = 1, period
	l.enrolLike(spec, sources[0])
	l.stream(0)
	l.await(0, 10, nil)
	testtool.Eventually(t, "a power cut would leave the reading", func() bool { return len(loadLastReads(dir)) == 1 })
	later := onlyRead(t, dir).Since.Add(2 * time.Second)
	testtool.Eventually(t, "a crash would leave a later one", func() bool { return onlyRead(t, dir).Since > later })
}

// readEachSecond saves a read of sensor 1 for so long. It counts the syncs, and gives the longest that a read went without one.
func readEachSecond(t *testing.T, f *readsFile, span time.Duration) (syncs int, unsynced time.Duration) {
	for now, last := clock.Time(time.Second), f.syncedAt; now <= clock.Time(span); now = now.Add(time.Second) {
		testtool.Must(t, f.save(now, time.Now(), []station.LastRead{{Sensor: 1, Truth: interval.Point(float64(now)), Since: now}}, false))
		if unsynced = max(unsynced, now.Sub(f.syncedAt)); f.syncedAt != last {
			syncs, last = syncs+1, f.syncedAt
		}
	}
	return syncs, unsynced
}

func TestReadingsAreWrittenEachSecondAndSyncedInTen(t *testing.T) {
	dir := t.TempDir()
	f := openReadsFile(filepath.Join(dir, "last-reads-a.bin"))
	if syncs, unsynced := readEachSecond(t, f, time.Minute); syncs != 6 || unsynced >= 10*time.Second || onlyRead(t, dir).Truth.Lo != float64(time.Minute) {
		t.Errorf("a minute took %d syncs, %v apart, and left %v", syncs, unsynced, onlyRead(t, dir))
	}
	unchanged := []station.LastRead{{Sensor: 1, Since: clock.Time(time.Minute)}}
	testtool.Must(t, f.save(clock.Time(time.Hour), time.Now(), unchanged, false))
	if testtool.Must(t, f.save(clock.Time(2*time.Hour), time.Now(), unchanged, false)); f.syncedAt != clock.Time(time.Hour) {
		t.Errorf("with no new read, its last sync is at %v", time.Duration(f.syncedAt))
	}
}

func TestKnownBugPowerCutLosesTheReadingsSinceTheLastSync(t *testing.T) {
	if _, unsynced := readEachSecond(t, openReadsFile(filepath.Join(t.TempDir(), "reads")), 5*time.Second); unsynced == 0 {
		t.Error("the bug is fixed: remove this test and its known issue")
	}
}

func TestReadingOfASilentSensorOutlastsOtherStartsAndADamagedSlot(t *testing.T) {
	dir := t.TempDir()
	path := filepath.Join(dir, "last-reads-a.bin")
	testtool.Must(t, openReadsFile(path).save(0, time.Now(), []station.LastRead{{Sensor: 3}, {Sensor: 2, Truth: interval.Point(7)}}, true))
	content := testtool.MustGet(os.ReadFile(path))
	content[9]++
	testtool.Must(t, os.WriteFile(path, append(content, 1), 0o600))
	readEachSecond(t, openReadsFile(path), 2*time.Second)
	if all := loadLastReads(dir); len(all) != 2 || all[2].truth != interval.Point(7) {
		t.Errorf("the folder has %v", all)
	}
}

func TestReadingsThatAnEarlierBuildSavedAreRecalled(t *testing.T) {
	dir := t.TempDir()
	content := fmt.Sprintf(`[{"id":"m","source":"modbus://meter","max_rate":1,"period_ns":500000000,"low":7,"high":8,"since":%q}]`, time.Now().Format(time.RFC3339Nano))
	testtool.Must(t, os.WriteFile(filepath.Join(dir, "last-reads-a.json"), []byte(content), 0o600))
	sensor := station.Fingerprint(breach.Key{ID: "m", Source: "modbus://meter"}, breach.Rate{MaxRate: 1, Period: time.Second / 2})
	if r := onlyRead(t, dir); r.Sensor != sensor || r.Truth != (interval.Interval{Lo: 7, Hi: 8}) {
		t.Errorf("the folder has %+v", r)
	}
}

func TestReadingFromBeforeARebootIsRecalledOnlyIfTheClockCountedTheTimeOff(t *testing.T) {
	defer func(was func() bool) { wallOutlastsBoots = was }(wallOutlastsBoots)
	for _, c := range []struct{ rebooted, battery, want bool }{{false, false, true}, {true, true, true}, {true, false, false}} {
		wallOutlastsBoots = func() bool { return c.battery }
		dir := t.TempDir()
		f := openReadsFile(filepath.Join(dir, "last-reads-a.bin"))
		if c.rebooted {
			f.boot++
		}
		testtool.Must(t, f.save(0, time.Now(), []station.LastRead{{Sensor: 2}}, true))
		for start := range 2 {
			if _, found := loadLastReads(dir).take(2); found != c.want {
				t.Errorf("with %+v, start %d recalls it: %t", c, start, found)
			}
			readEachSecond(t, openReadsFile(f.path), time.Second)
		}
	}
}
