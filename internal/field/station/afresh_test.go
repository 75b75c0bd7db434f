package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
)

// rereads is a driver that notes whether a sensor was started afresh.
type rereads struct {
	*yard
	any bool
}

func (r *rereads) Enrol(_ int, _ []wire.Spec, kept []int) { r.any = r.any || slices.Contains(kept, -1) }

func TestRealSensorsAreReadAfreshWhenAnotherProcessMayHaveSpokenForThem(t *testing.T) {
	roster := func(number uint64) func(*yard) {
		return func(y *yard) {
			y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Roster: number, Sensors: y.stations[0].sensorList}})
		}
	}
	for name, c := range map[string]struct {
		happen func(*yard)
		afresh bool
	}{
		"the next roster":              {roster(1), false},
		"the next roster, with a lead": {roster(wire.RosterAbove(1, 9)), false},
		"a missed roster":              {roster(2), true},
		"a second copy has ended": {func(y *yard) {
			y.order(wire.Order{Displaced: true})
			y.order(wire.Order{Incarnation: firstIncarnation + 2})
		}, true},
		"the servers have forgotten all": {func(y *yard) {
			newer := status(0)
			newer.Generation++
			y.Receive(y.now, 0, newer)
		}, true},
	} {
		y := newYard()
		driver := &rereads{yard: y}
		y.Driver, y.stations[0].local = driver, true
		c.happen(y)
		y.pass(gatherFor + time.Millisecond)
		frames := y.frames()
		snapshot := frames[slices.IndexFunc(frames, func(f wire.Frame) bool { return f.Snapshot })]
		if driver.any {
			t.Errorf("%s: it read its devices while a rival could still be heard", name)
		}
		if y.Receive(y.now, y.inUse, &wire.Down{Generation: y.generation, Server: y.inUse + 1, Serving: true, Orders: []wire.Order{{Station: "s", Ack: snapshot.Seq}}}); driver.any != c.afresh || (len(snapshot.Promises) == 0) != c.afresh {
			t.Errorf("%s: read afresh is %v, and the snapshot is %+v", name, driver.any, snapshot)
		}
	}
}

func TestStationThatHasHadNoSampleDropsItsReadsAfterARival(t *testing.T) {
	y := newYard()
	driver := &rereads{yard: y}
	y.Driver, y.stations[0].sensorList[0].Source = driver, "modbus://a"
	y.order(wire.Order{Displaced: true})
	y.order(wire.Order{Incarnation: firstIncarnation + 2})
	y.pass(gatherFor + time.Millisecond)
	if y.order(wire.Order{Ack: y.stations[0].sent}); !driver.any {
		t.Error("a read from before the rival could still be reported")
	}
}

func TestUnlistedStationAsksAgainAboveItsLastIncarnation(t *testing.T) {
	for wait, orders := range map[time.Duration][]wire.Order{
		knockEvery:                 {{Unlisted: true}, {Incarnation: firstIncarnation, SensorList: &wire.SensorList{Digest: 1}}},
		unlistedKnock + knockEvery: {{Unlisted: true}},
	} {
		y := newYard()
		for _, o := range orders {
			y.order(o)
		}
		for end := y.now.Add(wait); y.now < end; y.pass(10 * time.Millisecond) {
			y.Receive(y.now, y.inUse, status(y.inUse))
		}
		if frames := y.frames(); len(frames) == 0 || !frames[0].Hello || frames[0].Incarnation != firstIncarnation {
			t.Errorf("after %+v it sent %+v", orders, frames)
		}
	}
}

func TestNewStationReadsItsDevicesOnlyOnceItHasDisplacedAnyRival(t *testing.T) {
	y := newYard()
	driver := &rereads{yard: y}
	y.Driver = driver
	y.Restart(y.now, 0)
	y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{{ID: "a", Period: time.Second, Source: "modbus://a"}}}})
	if y.pass(time.Millisecond); driver.any {
		t.Error("it read before its snapshot was applied")
	}
	if y.order(wire.Order{Ack: y.stations[0].sent}); !driver.any {
		t.Error("it never read")
	}
}

func TestOnDemandSensorIsHeardAfterItsStationWasDisplacedAndEdited(t *testing.T) {
	y := newYard()
	meter := wire.Spec{ID: "a", Kind: wire.Live, Max: 100, MaxRate: 1, Period: time.Second, Source: "modbus://a/holding/0"}
	welcome := func(step uint64) {
		y.order(wire.Order{Incarnation: firstIncarnation + step, SensorList: &wire.SensorList{Digest: 1 + step, Sensors: []wire.Spec{meter}}})
		y.pass(time.Millisecond)
		y.order(wire.Order{Ack: y.stations[0].sent})
	}
	read := func(seq uint32) bool {
		y.Read(y.now, 0, &wire.Report{Seq: seq, Values: []float64{1}}, time.Millisecond)
		y.pass(time.Millisecond)
		return slices.ContainsFunc(y.frames(), func(f wire.Frame) bool { return len(f.Reports) > 0 })
	}
	welcome(1)
	read(50)
	y.order(wire.Order{Displaced: true})
	if welcome(2); !read(1) {
		t.Error("the first read of the driver's new channel was dropped")
	}
}

func TestDeadDeviceStaysSilentWhenTheServersHaveForgottenAll(t *testing.T) {
	y := newYard()
	y.stations[0].local = true
	y.Unanswered(y.now, 0, 1, 1)
	y.now, y.sent = y.now.Add(9*time.Second), nil
	newer := status(0)
	newer.Generation++
	y.Receive(y.now, 0, newer)
	y.pass(gatherFor + time.Millisecond)
	frames := y.frames()
	if snapshot := frames[slices.IndexFunc(frames, func(f wire.Frame) bool { return f.Snapshot })]; snapshot.Health[1].SilentFor < 9*time.Second {
		t.Errorf("the snapshot has %+v", snapshot.Health)
	}
}

func TestExcursionOutlastsAnInventoryThatLacksItsStation(t *testing.T) {
	for source, kept := range map[string]bool{"meter": true, "another": false} {
		y := newYard()
		y.stations[0].sensorList[0].Source = "meter"
		y.Report(y.now, 0, &wire.Report{Seq: 2, Values: []float64{150}})
		y.order(wire.Order{Unlisted: true})
		y.order(wire.Order{Unlisted: true})
		y.pass(gatherFor + time.Millisecond)
		y.sent, y.sentOn = nil, nil
		listed := &wire.SensorList{Digest: 2, Sensors: []wire.Spec{{ID: "a", Source: source, Max: 100, Period: time.Second}}}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: listed})
		y.pass(gatherFor + time.Millisecond)
		frames := y.frames()
		snapshot := frames[slices.IndexFunc(frames, func(f wire.Frame) bool { return f.Snapshot })]
		if told := snapshot.Health[0].OutOfRange; (told != nil && *told == 150) != kept {
			t.Errorf("with the source %q, the snapshot is %+v", source, snapshot)
		}
	}
}

func TestSilentSensorThatTakesItsOwnSamplesIsHeardAgainAfterARival(t *testing.T) {
	y := newYard()
	y.Driver, y.stations[0].local = &rereads{yard: y}, true
	y.healthAfter(6, func(uint16, int64) {})
	y.order(wire.Order{Displaced: true})
	y.order(wire.Order{Incarnation: firstIncarnation + 2})
	told := y.healthAfter(3, func(sensor uint16, k int64) { y.Signal(y.now, 0, sensor, wire.Signal{Sample: k}) })
	if told[len(told)-1].SilentFor > 0 {
		t.Errorf("it told %+v", told)
	}
}

// A server that was away during the move has no other way to learn of that silence.
func TestDeadDeviceStaysSilentWhenItsStationMovesToAnotherPartition(t *testing.T) {
	for source, kept := range map[string]bool{"meter": true, "another": false} {
		y := newYard()
		y.stations[0].local, y.stations[0].sensorList[1].Source = true, "meter"
		list := &wire.SensorList{Digest: 2, Sensors: []wire.Spec{{ID: "b", Source: source, Max: 100, Period: time.Second}}}
		y.Unanswered(y.now, 0, 1, 1)
		y.now = y.now.Add(9 * time.Second)
		for range 2 { // Its first new home sends it on.
			y.order(wire.Order{Unlisted: true, Redirected: true, Home: wire.SitePartition})
		}
		y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: list})
		y.pass(gatherFor + time.Millisecond)
		frames := y.frames()
		snapshot := frames[slices.IndexFunc(frames, func(f wire.Frame) bool { return f.Snapshot })]
		if (snapshot.Health[0].SilentFor >= 9*time.Second) != kept {
			t.Errorf("with the source %q, the snapshot has %+v", source, snapshot.Health)
		}
		y.Reading(y.now, 0, 0, 10, y.now, 0, 1)
		if y.Signal(y.now, 0, 0, wire.Signal{Sample: 10}); y.stations[0].members[0].silentFor(y.now) > 0 {
			t.Errorf("with the source %q, it is silent after a reading", source)
		}
	}
}

// enrolments counts the sensors that the driver has.
type enrolments struct {
	*yard
	sensors int
}

func (e *enrolments) Enrol(_ int, sensors []wire.Spec, _ []int) { e.sensors = len(sensors) }

func TestDisplacedStationStopsPollingButKeepsItsFeed(t *testing.T) {
	for text, polls := range map[string]bool{"modbus://a": true, "feed://a": false} {
		y := newYard()
		driver := &enrolments{y, 1}
		y.Driver, y.stations[0].sensorList[0].Source = driver, text
		if y.order(wire.Order{Displaced: true}); (driver.sensors == 0) != polls {
			t.Errorf("with %s, the driver has %d sensors", text, driver.sensors)
		}
	}
}
