package hostlog

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

var schedule = Schedule{Zero: time.Unix(1000, 0), End: time.Unix(1300, 0)}

func at(kind Kind, second int) Event {
	return Event{Kind: kind, At: schedule.Zero.Add(time.Duration(second) * time.Second), Field: 2}
}

func write(t *testing.T, text string) string {
	t.Helper()
	path := filepath.Join(t.TempDir(), "file")
	testtool.Must(t, os.WriteFile(path, []byte(text), 0o600))
	return path
}

func sixHosts(t *testing.T) launch.Hosts {
	t.Helper()
	return testtool.MustGet(launch.ReadHosts(write(t, "a server\nb server\nc server\nx field\ny field\ns sender")))
}

// logged writes the logs of a run in which those events happened. The absent hosts have only an earlier run's.
func logged(t *testing.T, events map[string][]Event, absent ...string) (dir string) {
	t.Helper()
	dir = t.TempDir()
	for _, host := range sixHosts(t) {
		path := host.File(dir, launch.EventsFile)
		testtool.Must(t, os.WriteFile(path, []byte(`{"kind":"ali`), 0o600))
		log, reading := testtool.MustGet(Open(path)), &Reading{Schedule: schedule}
		if slices.Contains(absent, host.Name) {
			reading.Zero = time.Unix(1, 0)
		}
		testtool.Must(t, log.Add(slices.Concat([]Event{{Kind: Joined, Reading: reading}, at(Up, -9)}, events[host.Name], []Event{{Kind: Finished, Reading: reading}})...))
		testtool.Must(t, log.Close())
	}
	return dir
}

func TestOnlyOrderedOutagesAreFaults(t *testing.T) {
	type logs = map[string][]Event
	down := func(from, until int) []Event { return []Event{at(Alive, from), at(Up, until)} }
	parted := func(from, until int) []Event { return []Event{at(Parted, from), at(Reached, until)} }
	dark := logs{"a": down(50, 60), "b": down(51, 61), "c": down(52, 62), "x": parted(52, 60), "y": parted(52, 60)}
	v := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.02})).Inventory
	for name, c := range map[string]struct {
		events                     logs
		orders, faults, flaw, note string
		lost                       []string
	}{
		"calm":            {},
		"kill":            {events: logs{"b": down(64, 70)}, orders: "60s kill b", faults: "kill 64-70"},
		"death":           {events: logs{"b": down(64, 70)}, flaw: "b was down from 64.0 to 70.0 s, with no fault"},
		"early death":     {events: logs{"b": down(50, 70)}, orders: "60s kill b", flaw: "b was down"},
		"late death":      {events: logs{"b": down(160, 170)}, orders: "60s kill b", flaw: "b was down"},
		"another's death": {events: logs{"a": down(64, 70)}, orders: "60s kill b", flaw: "a was down"},
		"second death":    {events: logs{"b": append(down(64, 70), down(72, 75)...)}, orders: "60s kill b", faults: "kill 64-70", flaw: "b was down from 72"},
		"crash":           {events: logs{"b": append(down(64, 70), at(Crashed, 64))}, orders: "60s kill b", faults: "kill 64-70", flaw: "b failed by itself"},
		"no outage":       {orders: "60s cut x", flaw: "is not in its log"},
		"blackout":        {events: dark, orders: "50s blackout", faults: "kill 50-60, kill 51-61, kill 52-62, blackout 52-60"},
		"all die":         {events: dark, flaw: "a was down"},
		"cut":             {events: logs{"x": parted(100, 115)}, orders: "90s cut x", faults: "cut 100-115"},
		"cut to the end":  {events: logs{"x": {at(Parted, 100)}}, orders: "90s cut x", faults: "cut 100-300"},
		"drop":            {events: logs{"x": parted(100, 115)}, note: "x reached no server"},
		"nobody reaches":  {events: logs{"x": parted(100, 115), "y": parted(100, 115)}, orders: "90s cut x y", faults: "cut 100-115, cut 100-115", flaw: "no field host reached"},
		"lost":            {events: logs{"a": {at(LastHeard, 20)}, "b": {at(LastHeard, 162)}}, lost: []string{"y"}, faults: "cut 162-300"},
	} {
		run := testtool.MustGet(ReadRun(logged(t, c.events, c.lost...), sixHosts(t), c.lost))
		faults, flaws, notes := run.Faults(testtool.MustGet(ReadOrders(write(t, c.orders), run.Hosts)), v)
		var got []string
		for _, f := range faults {
			got = append(got, fmt.Sprintf("%s %v-%v", f.Kind, f.At.Seconds(), (f.At+f.For).Seconds()))
		}
		if strings.Join(got, ", ") != c.faults || (c.flaw == "") != (flaws == nil) || !strings.Contains(strings.Join(flaws, "\n"), c.flaw) {
			t.Errorf("%s gave the faults %q and the flaws %q", name, got, flaws)
		}
		if (c.note == "") != (notes == nil) || !strings.Contains(strings.Join(notes, "\n"), c.note) {
			t.Errorf("%s gave the notes %q", name, notes)
		}
	}
}

func TestEachHostHasALogOrIsLost(t *testing.T) {
	dir := logged(t, nil, "y")
	for want, lost := range map[string][]string{"no results of this run from y": nil, "x was not lost": {"x", "y"}, "takes a server or a field host": {"s"}} {
		if _, err := ReadRun(dir, sixHosts(t), lost); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("--lost %v gave %v, want %q", lost, err, want)
		}
	}
	if said := fmt.Sprint(Notable(testtool.MustGet(ReadRun(dir, sixHosts(t), []string{"y"})).Machines())); !strings.Contains(said, "y (field) was LOST") {
		t.Errorf("the summary is %s", said)
	}
}

func TestMistakesInOrdersAreNamed(t *testing.T) {
	for text, want := range map[string]string{"60 kill a": "such as 60s", "1s kill": "line 1", "\n1s cut a": "line 2: a is not listed as a field", "1s pause a": "blackout"} {
		if _, err := ReadOrders(write(t, text), sixHosts(t)); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%q gave %v, want %q", text, err, want)
		}
	}
}

func TestClocksMayNotDifferByMoreThanTheJudgeWasTold(t *testing.T) {
	all := []Machine{
		{Name: "s", Role: launch.Sender, Before: &Offset{}, After: &Offset{}}, {Name: "a", Role: launch.Server, Before: &Offset{Ms: 900}},
		{Name: "x", Role: launch.Field, Before: &Offset{}, After: &Offset{4, 0.5}}, {Name: "y", Role: launch.Field, Before: &Offset{}, After: &Offset{-3, 0.5}},
	}
	if flaws := ClockFlaws(all, 4*time.Millisecond, 6*time.Millisecond); flaws != nil {
		t.Errorf("enough allowance gave %q", flaws)
	}
	flaws := ClockFlaws(all, 3*time.Millisecond, 5*time.Millisecond)
	if len(flaws) != 2 || !strings.Contains(flaws[0], "x and s differed by at least 3.50") || !strings.Contains(flaws[1], "x and y differed by at least 6.00") {
		t.Errorf("too little allowance gave %q", flaws)
	}
}
