package driver

import (
	"path/filepath"
	"testing"
	"time"

	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/fieldlink"
)

func withoutBattery(t *testing.T) {
	was := wallOutlastsBoots
	wallOutlastsBoots = func() bool { return false }
	t.Cleanup(func() { wallOutlastsBoots = was })
}

// toldAt has each server give the time at 0 on the process's clock, with its error.
func toldAt(truth time.Time, errors []time.Duration) (all serverClocks) {
	for server, by := range errors {
		all.note(2*server, clock.Told{Wall: truth.Add(by)}) // Those between say nothing.
	}
	return all
}

// outage has the errors of the machine's own clock, and of the servers' that it hears before and after. It had been linked for so long.
type outage struct {
	own, linked   time.Duration
	before, after []time.Duration
}

// timeOff is how long before its next start a machine dates a reading that it took just as it went off for ten minutes.
func (o outage) timeOff(t *testing.T) (time.Duration, bool) {
	dir, cut, now := t.TempDir(), time.Now().Truncate(time.Second), clock.Time(o.linked)
	f := openReadsFile(filepath.Join(dir, "last-reads-a.bin"))
	f.boot, f.servers = f.boot+1, toldAt(cut.Add(-o.linked), o.before)
	testtool.Must(t, f.save(now, cut.Add(o.own), []station.LastRead{{Sensor: 2, Since: now}}, true))
	r, found := loadLastReads(dir).take(2, toldAt(cut.Add(10*time.Minute), o.after)...)
	return -time.Duration(r.Since), found
}

// A time that is too long excuses a jump, and one that is too short breaks a sound rate.
func TestServersTellAMachineWithNoBatteryHowLongItWasOff(t *testing.T) {
	withoutBattery(t)
	type errors = []time.Duration
	const month = 30 * 24 * time.Hour
	for name, c := range map[string]struct {
		outage
		excess time.Duration
	}{
		"all are right":               {outage{0, time.Hour, errors{0}, errors{0}}, 0},
		"after a month":               {outage{0, month, errors{0}, errors{0}}, 0},
		"its own was never set":       {outage{-5 * time.Hour, time.Hour, errors{0}, errors{0}}, 4 * time.Second},
		"its own was ahead":           {outage{time.Hour, month, errors{0}, errors{0}}, 0},
		"the servers' are behind":     {outage{0, time.Hour, errors{-time.Hour}, errors{-time.Hour}}, 0},
		"the slower server is first":  {outage{0, 0, errors{0, -time.Minute}, errors{-time.Minute}}, 0},
		"the quicker server is first": {outage{0, 0, errors{0, -time.Minute}, errors{0}}, time.Minute},
	} {
		if off, found := c.timeOff(t); !found || off < 10*time.Minute || off > 10*time.Minute+c.excess+time.Millisecond {
			t.Errorf("%s: ten minutes passed for %v, %t", name, off, found)
		}
	}
	if off, found := (outage{before: errors{0}, after: errors{-time.Hour}}).timeOff(t); found {
		t.Errorf("by a server whose clock was set back, ten minutes passed for %v", off)
	}
}

func TestReadingIsSavedWithTheTimeThatAServerTold(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	_, sources := twoPoints["Modbus"](t)
	l, spec := startStationWith(t, Config{Dir: dir}), polled
	spec.MaxRate, spec.Period = 1, period
	l.enrolLike(spec, sources[0])
	l.inbox <- fieldlink.Incoming{Down: &wire.Down{Generation: 1, Server: 1, Serving: true}, Clock: clock.Told{Wall: time.Now().Round(0).Add(time.Hour), Asked: clock.Now(), Heard: clock.Now()}}
	l.stream(0)
	l.await(0, 10, nil)
	testtool.Eventually(t, "it is saved so", func() bool {
		for _, r := range loadLastReads(dir) {
			return r.byServers.Sub(r.since).Round(time.Hour) == time.Hour
		}
		return false
	})
}

func TestKnownBugRebootHidesAJumpIfNoServerKnowsTheTimeEither(t *testing.T) {
	withoutBattery(t)
	if _, found := (outage{before: []time.Duration{0}}).timeOff(t); found {
		t.Error("the bug is fixed: remove this test and its known issue")
	}
}
