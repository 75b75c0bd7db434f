package server

import (
	"math"
	"os"
	"path/filepath"
	"reflect"
	"strconv"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/breach"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestServerWithADamagedCopyOfItsBreachesRejoins(t *testing.T) {
	t.Parallel()
	s := newSite(t, 3, false)
	s.stops[3]()
	config := s.configs[3]
	testtool.Must(t, os.WriteFile(config.recalledFile(), []byte("damaged"), 0o600))
	s.startAndAwait(3)
	testtool.Eventually(t, "the file is set aside", func() bool { _, err := os.Stat(config.recalledFile() + ".corrupt"); return err == nil })
}

func TestUnloggedBreachesOutlastARestartEvenIfNoFileCanBeWritten(t *testing.T) {
	sensors := testtool.MustGet(sheet.Read(strings.NewReader(sensorsCSV)))
	for _, file := range []string{"copy", "missing/copy"} {
		dir, b := t.TempDir(), breach.Breach{Key: breach.Key{ID: "c"}, Rate: &breach.Rate{MaxRate: 0.1, Period: time.Second}}
		r := &recalled{path: filepath.Join(dir, file), marks: marks{dir: dir}}
		for _, high := range []float64{150, 1.5e30} {
			b.Stretch = &breach.Stretch{Low: -0.3, High: high}
			testtool.Must(t, r.keepUnlogged(&breach.Ledger{}, []breach.Breach{b}))
		}
		read := func() []breach.Breach {
			return testtool.MustGet(loadRecalled(r.path)).Amended((&marks{dir: dir}).read(inventory.SiteOf(sensors))).Breaches
		}
		if got := read(); !reflect.DeepEqual(got, []breach.Breach{b}) {
			t.Errorf("%s gave %+v", file, got)
		}
		if r.dropIf(func() bool { return true }); len(read()) > 0 {
			t.Errorf("%s still gives %+v", file, read())
		}
	}
}

func TestBreachThatAFullDiskDidWithoutIsMarkedUntilItEnds(t *testing.T) {
	site, dir := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(sensorsCSV)))), t.TempDir()
	r := &recalled{path: filepath.Join(dir, "missing/copy"), marks: marks{dir: dir}}
	shown := &breach.Ledger{Breaches: []breach.Breach{overRange}}
	for _, logged := range []*breach.Ledger{shown, {}} {
		testtool.Must(t, r.keepMissed(logged, &breach.Ledger{}))
		if got := (&marks{dir: dir}).read(site).Breaches; !reflect.DeepEqual(got, logged.Breaches) {
			t.Errorf("the marks have %+v for %+v", got, logged.Breaches)
		}
	}
}

var overRange = breach.Breach{Key: breach.Key{ID: "c"}, Stretch: &breach.Stretch{Low: 150, High: 150}}

func TestMarkNeedsNoNewFile(t *testing.T) {
	m := &marks{dir: t.TempDir()}
	m.reserve()
	blank := testtool.MustGet(os.Stat(filepath.Join(m.dir, blankMark)))
	testtool.Must(t, m.add([]breach.Breach{overRange}))
	if names := m.names(); len(names) != 1 || !os.SameFile(blank, testtool.MustGet(os.Stat(filepath.Join(m.dir, names[0])))) {
		t.Errorf("the marks are %v", names)
	}
}

func TestKnownBugDiskThatTakesNoWriteForgetsAnUnloggedBreach(t *testing.T) {
	site, dir := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(sensorsCSV)))), filepath.Join(t.TempDir(), "away")
	r := &recalled{path: filepath.Join(dir, "copy"), marks: marks{dir: dir}}
	if r.keepUnlogged(&breach.Ledger{}, []breach.Breach{overRange}) == nil {
		t.Error("the failure is not reported")
	}
	testtool.Must(t, os.Mkdir(dir, 0o700))
	if kept := testtool.MustGet(loadRecalled(r.path)).Amended((&marks{dir: dir}).read(site)); len(kept.Breaches) > 0 {
		t.Error("the reading outlasts a restart, so update docs/known-issues.md")
	}
}

func TestMarkedReadingIsEndedOnlyByALaterValue(t *testing.T) {
	site := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(sensorsCSV))))
	for _, station := range []string{site.Sensor("c").Station, "one that it has left"} {
		m, at := &marks{dir: t.TempDir()}, breach.Place{Station: station, Inventory: 3, Incarnation: 1 << 60, Process: 1 << 63, Frame: 20}
		testtool.Must(t, m.add([]breach.Breach{{Key: overRange.Key, Stretch: &breach.Stretch{Low: 150, High: 150, At: at}}}))
		earlier, later := at, at
		earlier.Frame, later.Frame, later.Station = 10, 30, site.Sensor("c").Station
		if later.Station != station {
			later.Inventory++
		}
		if read := m.read(site).Breaches[0].Stretch; earlier.Ends(read) || !later.Ends(read) {
			t.Errorf("the mark of %+v has %+v", at, read.At)
		}
	}
}

// There are more than the 65,000 names that ext4 lets one file have.
func TestEveryBreachOfALargeSiteIsMarked(t *testing.T) {
	t.Parallel()
	m, breaches := &marks{dir: t.TempDir()}, make([]breach.Breach, 66_000)
	for i := range breaches {
		breaches[i] = breach.Breach{Key: breach.Key{ID: strconv.Itoa(i)}, Stretch: overRange.Stretch}
	}
	m.reserve()
	if testtool.Must(t, m.add(breaches)); len(m.names()) != len(breaches) {
		t.Errorf("%d of %d are marked", len(m.names()), len(breaches))
	}
}

func TestMarkThatFailsDoesNotHoldUpTheOthers(t *testing.T) {
	site, m := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(sensorsCSV)))), &marks{dir: t.TempDir()}
	first := breach.Breach{Key: breach.Key{ID: "gone"}, Stretch: overRange.Stretch}
	testtool.Must(t, m.add([]breach.Breach{first}))
	testtool.Must(t, os.Remove(filepath.Join(m.dir, m.names()[0])))
	first.Stretch = &breach.Stretch{Low: 150, High: 200}
	if m.add([]breach.Breach{first, overRange}) == nil {
		t.Error("the failure is not reported")
	}
	if got := m.read(site).Breaches; !reflect.DeepEqual(got, []breach.Breach{overRange}) {
		t.Errorf("the marks have %+v", got)
	}
}

func TestBreachesOutlastARestartOnADiskThatTakesNoName(t *testing.T) {
	site, dir := inventory.SiteOf(testtool.MustGet(sheet.Read(strings.NewReader(sensorsCSV)))), t.TempDir()
	restart := func() *marks {
		return &marks{dir: filepath.Join(dir, "takes no name"), spare: spare{path: filepath.Join(dir, spareFile)}}
	}
	expect := func(want ...breach.Breach) {
		t.Helper()
		if got := restart().read(site).Breaches; !reflect.DeepEqual(got, want) {
			t.Errorf("the marks have %+v for %+v", got, want)
		}
	}
	m := restart()
	testtool.Must(t, growSpare(m.spare.path, 2))
	longest := breach.Place{Station: site.Sensor("a").Station, Inventory: 1 << 63, Incarnation: 1 << 63, Process: 1 << 63, Frame: 1 << 31}
	other := breach.Breach{Key: breach.Key{ID: "a"}, Stretch: &breach.Stretch{Low: -math.MaxFloat64, At: longest}}
	testtool.Must(t, m.add([]breach.Breach{overRange}))
	m = restart()
	for _, high := range []float64{200, 300, math.MaxFloat64} {
		other.Stretch.High = high
		testtool.Must(t, m.add([]breach.Breach{other}))
	}
	expect(other, overRange)
	third := breach.Breach{Key: breach.Key{ID: "b"}, Stretch: overRange.Stretch}
	if m.add([]breach.Breach{third}) == nil {
		t.Error("a third mark is said to fit")
	}
	m.endStretch(other.Key)
	testtool.Must(t, m.add([]breach.Breach{third}))
	expect(third, overRange)
	m.drop()
	expect()
	testtool.Must(t, m.add([]breach.Breach{other, third}))
	expect(other, third)
}

func TestServerKeepsRoomForTheBreachesOfItsSensors(t *testing.T) {
	t.Parallel()
	s := newSite(t, 1, false)
	testtool.Eventually(t, "the file has a slot for each", func() bool {
		_, slots := (&spare{path: filepath.Join(s.configs[1].Data, spareFile)}).used()
		return int(slots) >= strings.Count(sensorsCSV, "\n")
	})
}
