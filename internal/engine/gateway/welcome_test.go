package gateway

import (
	"math"
	"slices"
	"strconv"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/wire"
)

func TestSecondCopyHasAStationUntilItEndsAndAllThreeAreTold(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	first := s.start(10, "a")
	second := s.start(20, "a")
	for range 20 {
		s.pass(period)
		s.expect("a", 0, 20)
	}
	if !slices.Equal(first.contests, []bool{true}) || !slices.Equal(second.contests, []bool{false}) || len(s.alarms) != 1 {
		t.Errorf("the first was told %v, the second %v, and the servers %q", first.contests, second.contests, s.alarms)
	}
	second.stop()
	s.pass(6 * time.Second)
	s.expect("a", 0, 10)
}

func TestIdleStationReturnsAfterCopiesThatItNeverHeardOf(t *testing.T) {
	s := newSite(t, stations{"a": 1, "b": 1})
	first := s.start(10, "a", "b")
	for _, c := range first.connections {
		c.muteUp, c.muteDown = true, true
	}
	s.start(20, "a").stop()
	s.start(30, "a").stop()
	s.pass(30 * time.Second)
	s.expect("a", 0, 10)
	s.expect("b", 0, 10)
}

func TestRestartTakesOverAtOnceAndRaisesNoAlarm(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	s.start(10, "a").dead = true
	s.start(20, "a")
	s.expect("a", 0, 20)
	if s.pass(10 * time.Second); len(s.alarms) > 0 {
		t.Errorf("the servers logged %q", s.alarms)
	}
}

func TestReportNumbersBeginAgainInANewIncarnationLongBeforeTheyWrap(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	p := s.start(10, "a")
	s.expect("a", 0, 10)
	_, state := s.station("a")
	before := state.Incarnation
	p.Report(s.now, 0, &wire.Report{Seq: 1 << 30, Pushed: true, Sample: s.now.Sample(period), Values: []float64{10}})
	p.reads(20)
	s.pass(period)
	if s.expect("a", 0, 20); state.Incarnation <= before || s.store().Sensor(0).Seq != 1 {
		t.Errorf("incarnation %d follows %d, with report %d", state.Incarnation, before, s.store().Sensor(0).Seq)
	}
}

// These inventories have no rosters, so nothing but the welcome orders the stations.
func TestStationThatGainsSensorsOutranksEveryFormerHome(t *testing.T) {
	s := newSite(t, stations{"a": 2, "b": 1})
	s.start(10, "b", "c")
	for range 3 {
		s.start(10, "a") // Each start raises its incarnation.
	}
	highest := uint64(0)
	for _, step := range []struct {
		gains  string
		listed stations
	}{{"a", stations{"a": 3, "b": 1}}, {"b", stations{"b": 2}}, {"", stations{}}, {"c", stations{"c": 1}}} {
		s.list(step.listed)
		if s.pass(period); step.gains == "" {
			continue
		}
		s.expect(step.gains, 0, 10)
		_, state := s.station(step.gains)
		if state.Incarnation <= highest {
			t.Errorf("%s has incarnation %d, after another had %d", step.gains, state.Incarnation, highest)
		}
		highest = state.Incarnation
	}
}

func TestStationFollowsTheInventory(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	p := s.start(10, "a", "b")
	s.expect("a", 0, 10)
	quiet := func(when string) {
		p.traffic()
		s.pass(3 * wire.IdlePing)
		if messages, _, _ := p.traffic(); messages > 6 {
			t.Errorf("%s, three idle pings came with %d messages", when, messages)
		}
	}
	quiet("before b is listed")

	s.list(stations{"a": 1, "b": 1})
	s.pass(period)
	s.expect("b", 0, 10)

	kept := p.sensors[1][0]
	s.list(stations{"a": 1, "b": 2})
	s.pass(period)
	if s.expect("b", 1, 10); p.sensors[1][0] != kept {
		t.Error("a sensor that had not changed was started afresh")
	}

	s.list(stations{"a": 1})
	if s.pass(10 * time.Millisecond); len(p.sensors[1]) > 0 {
		t.Error("a station that was removed still reads its sensors")
	}
	quiet("once b is removed")

	s.list(stations{"a": 1, "b": 3})
	s.pass(period)
	s.expect("b", 2, 10)
}

// The count of stations does not show the loss while another has a frame on its way, and a busy process never pings.
func TestIdleStationThatWasRemovedDuringACutIsToldOnItsReturn(t *testing.T) {
	s := newSite(t, stations{"a": 2, "b": 1})
	p := s.start(10, "a", "b")
	s.expect("a", 0, 10)
	s.expect("b", 0, 10)
	p.value = func(sensor int, k int64) float64 { return float64(10 + int64(sensor)*(k%2+1)*20) } // Only a has a second sensor.
	for link, c := range p.connections {
		c.muteUp, c.muteDown = true, true
		s.servers[link].LinkDown(c.number)
	}
	s.list(stations{"a": 2})
	s.pass(period)
	for link := range p.connections {
		p.Receive(s.now, link, nil)
		p.dial(link)
	}
	for range 20 {
		s.pass(period)
		s.expect("a", 0, 10)
	}
	if len(p.sensors[1]) > 0 {
		t.Error("it still reads its sensors")
	}
	s.list(stations{"a": 2, "b": 1})
	s.pass(period)
	s.expect("b", 0, 10)
}

func TestStationThatOwesAReplyStopsBeingLostAlthoughNobodyAsks(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	p := s.start(10, "a")
	p.hears = func(down *wire.Down) { down.Orders = nil }
	s.askVouch("a")
	if s.pass(8 * time.Second); !s.store().Lost(s.now, 0) {
		t.Fatal("a station that hears no orders is not lost")
	}
	p.hears = nil
	if s.pass(3 * time.Second); s.store().Lost(s.now, 0) {
		t.Error("it is still lost")
	}
}

func TestStationThatLiesHarmsOnlyItself(t *testing.T) {
	frames := func(lie func(*wire.Frame)) func(*wire.Up) {
		return func(up *wire.Up) {
			for i := range up.Frames {
				lie(&up.Frames[i])
			}
		}
	}
	row := func(sample int64, sensor uint16, value float64) func(*wire.Up) {
		return frames(func(f *wire.Frame) {
			f.Rows = []wire.Row{{Sample: sample, Readings: []wire.Reading{{Sensor: sensor, Value: value}}}}
		})
	}
	for name, lie := range map[string]func(*wire.Up){
		"a report of the next station's sensor":  frames(func(f *wire.Frame) { f.Reports = []wire.Report{{Sensor: 1, Seq: 9, Sample: 3, Values: []float64{0}}} }),
		"a reading of the next station's sensor": row(3, 1, 0),
		"a reading outside the limits":           row(3, 0, 1e9),
		"a reading that is no number":            row(3, 0, math.NaN()),
		"a reading at the end of time":           row(math.MaxInt64, 0, 0),
		"the last incarnation":                   frames(func(f *wire.Frame) { f.Incarnation, f.Snapshot = math.MaxUint64, true }),
		"the last frame":                         frames(func(f *wire.Frame) { f.Seq, f.Snapshot = math.MaxUint64, true }),
		"a clock at the end of time":             frames(func(f *wire.Frame) { f.Sampling = clock.Never }),
		"an echo from the future":                func(up *wire.Up) { up.Echo = clock.Never },
		"a negative wait":                        func(up *wire.Up) { up.Held = math.MinInt64 },
		"the last move":                          func(up *wire.Up) { up.Move = math.MaxUint64 },
	} {
		t.Run(name, func(t *testing.T) {
			s := newSite(t, stations{"a": 1, "b": 1})
			liar, honest := s.start(10, "a"), s.start(20, "b")
			s.expect("b", 0, 20)
			honest.traffic()
			liar.says = lie
			s.probe("a")
			s.pass(period - 20*time.Millisecond)
			s.askVouch("b")
			s.askVouch("a")
			if _, _, snapshots := honest.traffic(); s.bounds("b", 0, s.now) != (interval.Interval{Lo: 19, Hi: 21}) || snapshots > 0 {
				t.Errorf("the honest sensor is in %v, after %d snapshots", s.bounds("b", 0, s.now), snapshots)
			}
			if own := s.bounds("a", 0, s.now); !(0 <= own.Lo && own.Hi <= 100) {
				t.Errorf("its own sensor is in %v", own)
			}
			liar.stop()
			s.start(30, "a")
			s.expect("a", 0, 30)
		})
	}
}

func TestManyHellosInOneMessageGetOneSensorList(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	p, sensorLists := s.start(10, "a"), 0
	p.hears = func(down *wire.Down) {
		sensorLists += len(slices.DeleteFunc(slices.Clone(down.Orders), func(o wire.Order) bool { return o.SensorList == nil }))
	}
	p.says = func(up *wire.Up) {
		for digest := range uint64(100) {
			up.Frames = append(up.Frames, wire.Frame{Station: "a", Hello: true, Digest: digest})
		}
		p.says = nil
	}
	if s.askVouch("a"); sensorLists != 1 {
		t.Errorf("it got %d", sensorLists)
	}
}

func TestIdleStationIsAskedForASnapshotUntilOneComes(t *testing.T) {
	s := newSite(t, stations{"a": 1})
	p := s.start(10, "a")
	p.hears = func(down *wire.Down) { down.Orders = nil }
	s.list(stations{"a": 2})
	s.pass(period)
	p.hears = nil
	s.pass(2 * period)
	s.expect("a", 1, 10)
}

func TestHelloIsAnsweredAfterABarrierAndAboveItsLastIncarnation(t *testing.T) {
	r := newRecorder(t)
	const last = 1<<wire.GenerationShift + 7
	r.say(1, wire.Frame{Station: "a", Hello: true, Incarnation: last, Digest: r.store.Station(0).WantedDigest})
	if r.Flush(r.now, r.now-1); len(r.orders()) > 0 {
		t.Fatal("it was answered before the barrier")
	}
	r.Flush(r.now, r.now)
	if orders := r.orders(); len(orders) != 1 || orders[0].Incarnation <= last || orders[0].SensorList != nil {
		t.Errorf("got %+v, want a higher incarnation and no roster", orders)
	}
}

func TestLinkCannotHaveEndlessNamesRemembered(t *testing.T) {
	r := newRecorder(t)
	for i := range maxUnlisted + 9 {
		r.say(1, wire.Frame{Station: strconv.Itoa(i), Hello: true})
	}
	if r.Flush(r.now, r.now); len(r.unlisted) != maxUnlisted {
		t.Errorf("%d are remembered", len(r.unlisted))
	}
	if r.LinkDown(1); len(r.unlisted) > 0 {
		t.Errorf("%d outlive the link", len(r.unlisted))
	}
}

func TestIncarnationsRiseWithGenerationsOfAnySize(t *testing.T) {
	var last uint64
	for _, generation := range []uint64{1, 1<<32 - 1, 1 << 32, 1_800_000_000_000, 1<<46 - 1} {
		r := newRecorder(t)
		r.generation = generation
		r.hear(r.now, hello{station: "a", link: r.links[1]})
		r.Flush(r.now, r.now)
		given := r.orders()[0].Incarnation
		if given <= last {
			t.Errorf("generation %d gives incarnation %d, after %d", generation, given, last)
		}
		last = given
	}
}

// The holder keeps its samples through a welcome for new sensors, so it must not win against a process that has read since.
func TestNewcomerOutranksAWelcomeThatTheHolderHasYetToRead(t *testing.T) {
	r := newRecorder(t)
	r.say(1, wire.Frame{Station: "a", Incarnation: 1<<wire.GenerationShift + 7, Seq: 1, Snapshot: true})
	r.arrivedAt(r.self)
	r.LinkUp(r.now, 2)
	r.Receive(r.now, r.now, 2, &wire.Up{Generation: 1, Process: key + 1, Move: 1, Echo: r.now, Frames: []wire.Frame{{Station: "a", Hello: true}}})
	r.Flush(r.now, r.now)
	given := func(link uint64) (highest uint64) {
		for _, down := range r.sent[link] {
			for _, order := range down.Orders {
				highest = max(highest, order.Incarnation)
			}
		}
		return highest
	}
	holder, newcomer := given(1), given(2)
	if holder == 0 || newcomer <= holder {
		t.Fatalf("the holder is given %d, and the newcomer %d", holder, newcomer)
	}
	r.AskSnapshot(r.now, 0) // This waits for a barrier, and the newcomer takes over meanwhile.
	r.Receive(r.now, r.now, 2, &wire.Up{Generation: 1, Process: key + 1, Move: 1, Echo: r.now, Frames: []wire.Frame{{Station: "a", Incarnation: newcomer, Seq: 1, Snapshot: true}}})
	r.arrivedAt(r.self)
	if r.Flush(r.now, r.now); given(1) >= newcomer {
		t.Errorf("the last holder is given %d, after the newcomer's %d", given(1), newcomer)
	}
}

// Level 1 counts each station's changes by themselves, and a partition knows nothing of another's incarnations.
func TestKnownBugReportNumbersFallBetweenPartitionsAtLevel1(t *testing.T) {
	incarnationAfter := func(name string, rosters inventory.Rosters) uint64 {
		s := newSite(t, stations{name: 1})
		for _, one := range s.servers {
			one.store.Inventory = one.store.Inventory.WithRosters(rosters)
		}
		s.start(10, name)
		_, state := s.station(name)
		return state.Incarnation
	}
	if incarnationAfter("gains", inventory.Rosters{"loses": 6, "gains": 1}) > incarnationAfter("loses", inventory.Rosters{"loses": 5}) {
		t.Error("they rise, so update docs/known-issues.md")
	}
}
