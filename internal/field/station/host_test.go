package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

// yard is a host with three servers and one station, whose two sensors sample on the second and have promised.
type yard struct {
	*Host
	now      clock.Time
	sent     []*wire.Up
	servers  []int
	commands []wire.Command
}

func (y *yard) Enrol(int, []wire.Spec, []int)                         {}
func (y *yard) Command(_ int, c *wire.Command)                        { y.commands = append(y.commands, *c) }
func (y *yard) Clocks(_ int, now clock.Time) (clock.Time, clock.Time) { return now, now }
func (y *yard) Send(server int, up *wire.Up) {
	y.sent, y.servers = append(y.sent, up), append(y.servers, server)
}

const firstSession, firstPromise = 5, 2

func newYard() *yard {
	y := &yard{}
	y.Host = NewHost(Config{Stations: []string{"s"}, Servers: 3, Driver: y, Uplink: y})
	y.order(wire.Order{Roster: &wire.Roster{Digest: 1, Sensors: []wire.Spec{{ID: "a", Period: time.Second}, {ID: "b", Period: time.Second}}}})
	for sensor := range uint16(2) {
		y.Report(0, 0, &wire.Report{Sensor: sensor, Seq: 1, Values: []float64{1}, Promise: wire.Promise{Number: firstPromise, Hi: 2}})
	}
	y.pass(time.Second)
	y.order(wire.Order{Ack: y.stations[0].sent})
	y.sent, y.servers = nil, nil
	return y
}

func (y *yard) order(o wire.Order) {
	o.Station, o.Patience = "s", 50*time.Millisecond
	y.Receive(y.now, 0, &wire.Down{Session: firstSession, Orders: []wire.Order{o}})
}

func (y *yard) pass(d time.Duration) {
	for end := y.now.Add(d); y.now < end; y.now = y.now.Add(time.Millisecond) {
		y.Tick(y.now)
	}
}

// vouch has the sensors signal sample 1 under these promises, and returns the frame that answers a request to vouch.
func (y *yard) vouch(promises ...uint32) wire.Frame {
	for sensor, promise := range promises {
		y.Signal(y.now, 0, uint16(sensor), wire.Signal{Sample: 1, Promise: promise})
	}
	y.order(wire.Order{VouchNow: true})
	y.pass(60 * time.Millisecond)
	return y.sent[0].Frames[0]
}

func TestVouchLeavesOutASensorThatHasNotBeenHeard(t *testing.T) {
	if v := newYard().vouch(firstPromise).Vouch; v.Through != clock.Time(time.Second) || !slices.Equal(v.Behind, []wire.Behind{{Sensor: 1}}) {
		t.Errorf("got %+v", v)
	}
}

func TestSignalUnderAnotherPromiseEndsTheOneThatTheServerHolds(t *testing.T) {
	for _, other := range []uint32{0, firstPromise + 2} {
		if ended := newYard().vouch(firstPromise, other).Promises; !slices.Equal(ended, []wire.Standing{{Sensor: 1, Seq: 1}}) {
			t.Errorf("after a signal under promise %d the server is told %+v", other, ended)
		}
	}
}

func TestNewSessionGetsEveryPromiseAndAnOlderOneIsIgnored(t *testing.T) {
	y := newYard()
	y.Receive(y.now, 2, &wire.Down{Session: firstSession + 1, Key: 77})
	y.order(wire.Order{Commands: []wire.Command{{Probe: true}}})
	y.pass(time.Millisecond)
	up := y.sent[0]
	if f := up.Frames[0]; y.servers[0] != 2 || up.Key != 77 || !f.Snapshot || f.Incarnation != firstSession || len(f.Promises) != 2 || len(y.commands) > 0 {
		t.Errorf("server %d got %+v, and the sensors %+v", y.servers[0], up, y.commands)
	}
}

func TestRepeatedProbeReachesItsSensorOnce(t *testing.T) {
	y := newYard()
	for range 2 {
		y.order(wire.Order{Commands: []wire.Command{{Probe: true, From: 1, Through: 1}, {Sensor: 9, Probe: true}}})
	}
	if len(y.commands) != 1 {
		t.Errorf("the sensors got %+v", y.commands)
	}
}

func TestHostTriesEveryServerWhenAcknowledgementsStop(t *testing.T) {
	y := newYard()
	y.vouch(firstPromise, firstPromise)
	y.pass(1200 * time.Millisecond)
	var sought []int
	for i, up := range y.sent {
		if up.Seek {
			sought = append(sought, y.servers[i])
		}
	}
	if len(sought) < 3 || !slices.Equal(sought[:3], []int{0, 1, 2}) {
		t.Errorf("it sought servers %v", sought)
	}
}

func TestSignalThatOvertakesAReportStillSpeaksOfItsPromise(t *testing.T) {
	const reported = firstPromise + 2
	for _, signalled := range []uint32{reported, 0} {
		y := newYard()
		y.Signal(y.now, 0, 1, wire.Signal{Sample: 1, Promise: signalled})
		y.Report(y.now, 0, &wire.Report{Sensor: 1, Seq: 2, Values: []float64{1}, Promise: wire.Promise{Number: reported, Hi: 2}})
		if f := y.vouch(firstPromise); f.Reports[0].Promise.Number != signalled || len(f.Vouch.Behind) > 0 {
			t.Errorf("after a signal under promise %d the server is told %+v, with %+v", signalled, f.Reports, f.Vouch)
		}
	}
}

func TestLapseIsToldWhileTheVouchStillWaitsForAnotherSensor(t *testing.T) {
	y := newYard()
	y.order(wire.Order{VouchNow: true})
	y.pass(10 * time.Millisecond)
	y.Signal(y.now, 0, 0, wire.Signal{Sample: 1})
	y.pass(60 * time.Millisecond)
	if f := y.sent[0].Frames[0]; f.Vouch != nil || !slices.Equal(f.Promises, []wire.Standing{{Sensor: 0, Seq: 1}}) {
		t.Errorf("the first frame is %+v", f)
	}
}

// converse has the station report every 100 ms, with each frame acknowledged after the given time.
func (y *yard) converse(lasting, ackAfter time.Duration) (seeks int) {
	y.sent, y.servers = nil, nil
	for end := y.now.Add(lasting); y.now < end; y.pass(100 * time.Millisecond) {
		y.Report(y.now, 0, &wire.Report{Seq: y.stations[0].members[0].seq + 1, Values: []float64{1}})
		y.pass(ackAfter)
		y.order(wire.Order{Ack: y.stations[0].sent})
	}
	return len(slices.DeleteFunc(y.sent, func(up *wire.Up) bool { return !up.Seek }))
}

func TestHostLearnsNotToSeekOnASlowLinkAndForgetsOnceItIsQuick(t *testing.T) {
	y := newYard()
	y.converse(3*time.Second, 600*time.Millisecond)
	if seeks := y.converse(20*time.Second, 600*time.Millisecond); seeks > 0 {
		t.Errorf("%d seeks on a link that had been as slow before", seeks)
	}
	y.converse(30*time.Second, 2*time.Millisecond)
	if seeks := y.converse(time.Millisecond, 350*time.Millisecond); seeks < 3 {
		t.Errorf("%d seeks in a long silence of a quick link", seeks)
	}
}
