package station

import (
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

// yard is a host with three servers and one station, whose two sensors sample on the second and have promised.
type yard struct {
	*Host
	// route is the site's.
	*route
	now clock.Time
	// sent[i] left on link sentOn[i].
	sent     []*wire.Up
	sentOn   []int
	commands []wire.Command
	redialed []int
}

func (y *yard) Enrol(int, []wire.Spec, []int)             {}
func (y *yard) Command(_ int, c *wire.Command)            { y.commands = append(y.commands, *c) }
func (y *yard) LastTurn(int, uint16) clock.Time           { return y.now }
func (y *yard) Sampling(_ int, now clock.Time) clock.Time { return now }
func (y *yard) Redial(link int)                           { y.redialed = append(y.redialed, link) }
func (y *yard) Send(link int, up *wire.Up) {
	y.sent, y.sentOn = append(y.sent, up), append(y.sentOn, link)
}

const firstGeneration, firstIncarnation, firstPromise = 5, 5<<wire.GenerationShift + 1, 2

func (y *yard) start(config Config) {
	y.Host = NewHost(config)
	y.route = y.routes[0]
}

func newYard() *yard {
	y := &yard{}
	y.start(Config{Stations: []string{"s"}, Servers: 3, Driver: y, Uplink: y})
	for range 2 { // The greeting, and the answer to the ping that follows it.
		for link := range y.links {
			y.Receive(0, link, status(link))
		}
		y.Tick(0)
	}
	sensors := []wire.Spec{{ID: "a", Period: time.Second}, {ID: "b", Period: time.Second}}
	y.order(wire.Order{Incarnation: firstIncarnation, SensorList: &wire.SensorList{Digest: 1, Sensors: sensors}})
	y.Tick(0)
	for sensor := range uint16(2) {
		y.Report(0, 0, &wire.Report{Sensor: sensor, Seq: 1, Values: []float64{1}, Promise: wire.Promise{Number: firstPromise, Hi: 2}})
	}
	y.Tick(0)
	y.order(wire.Order{Ack: y.stations[0].sent})
	y.pass(time.Second)
	y.sent, y.sentOn = nil, nil
	return y
}

func status(link int) *wire.Down {
	return &wire.Down{Generation: firstGeneration, Server: link + 1, Serving: true}
}

func (y *yard) order(o wire.Order) {
	o.Station, o.Patience = "s", 50*time.Millisecond
	down := status(y.inUse)
	down.Orders = []wire.Order{o}
	y.Receive(y.now, y.inUse, down)
}

// frames takes the frames that have been sent.
func (y *yard) frames() (all []wire.Frame) {
	for _, up := range y.sent {
		all = append(all, up.Frames...)
	}
	y.sent, y.sentOn = nil, nil
	return all
}

// pinged lists the link of each ping that has been sent.
func (y *yard) pinged() (links []int) {
	for i, up := range y.sent {
		if up.Ping {
			links = append(links, y.sentOn[i])
		}
	}
	return links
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

func TestNewGenerationGetsEveryPromiseAndAnOlderOneIsIgnored(t *testing.T) {
	y := newYard()
	old, other := y.inUse, (y.inUse+1)%3
	newer, older := status(other), status(old)
	newer.Generation++
	older.Orders = []wire.Order{{Station: "s", Commands: []wire.Command{{Probe: true}}}}
	y.Receive(y.now, other, newer)
	y.Receive(y.now, old, older)
	y.pass(gatherFor + time.Millisecond)
	up, link := y.sent[len(y.sent)-1], y.sentOn[len(y.sent)-1]
	if f := up.Frames[0]; link != other || up.Generation != newer.Generation || !f.Snapshot || f.Incarnation != newer.Generation<<wire.GenerationShift || len(f.Promises) != 2 || len(y.commands) > 0 {
		t.Errorf("link %d got %+v, and the sensors %+v", link, up, y.commands)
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

func TestCopiesOfAProbeReachItsSensorUnlessTheirOrderIsARepeat(t *testing.T) {
	y := newYard()
	for range 2 {
		y.order(wire.Order{Commands: slices.Repeat([]wire.Command{{Probe: true, From: 1, Through: 1}}, 3)})
	}
	if len(y.commands) != 3 {
		t.Errorf("the sensors got %+v", y.commands)
	}
}

func TestHostTriesEveryServerWhenAcknowledgementsStop(t *testing.T) {
	y := newYard()
	y.vouch(firstPromise, firstPromise)
	y.pass(1200 * time.Millisecond)
	if pinged := y.pinged(); len(pinged) < 4 || !slices.Equal(pinged[:4], []int{y.inUse, 0, 1, 2}) {
		t.Errorf("it pinged links %v", pinged)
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

func TestStandingOrderFallsOnMultiplesOfItsInterval(t *testing.T) {
	y := newYard()
	y.order(wire.Order{VouchEvery: 3 * time.Second, VouchFor: time.Minute})
	var vouched []int64
	for k := int64(1); k < 8; k++ {
		for sensor := range uint16(2) {
			y.Signal(y.now, 0, sensor, wire.Signal{Sample: k, Promise: firstPromise})
		}
		y.pass(100 * time.Millisecond)
		for _, f := range y.frames() {
			if y.order(wire.Order{Ack: f.Seq, VouchEvery: 3 * time.Second, VouchFor: time.Minute}); f.Vouch != nil {
				vouched = append(vouched, f.Vouch.Through.Sample(time.Second))
			}
		}
		y.pass(900 * time.Millisecond)
	}
	if !slices.Equal(vouched, []int64{3, 6}) {
		t.Errorf("it vouched for samples %v", vouched)
	}
}

func TestSensorThatWasGivenUpIsVouchedForWhenItReturns(t *testing.T) {
	y := newYard()
	y.pass(550 * time.Millisecond)
	if f := y.vouch(firstPromise); len(f.Health) == 0 || f.Health[len(f.Health)-1].SilentFor == 0 {
		t.Fatalf("it was not given up: %+v", f)
	}
	y.order(wire.Order{Ack: y.stations[0].sent})
	y.frames()
	y.Signal(y.now, 0, 1, wire.Signal{Sample: 1, Promise: firstPromise})
	y.pass(2 * wire.NoticeDelay)
	if !slices.ContainsFunc(y.frames(), func(f wire.Frame) bool { return f.Vouch != nil && f.Vouch.Behind == nil }) {
		t.Error("no vouch came")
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
func (y *yard) converse(lasting, ackAfter time.Duration) (pings int) {
	y.sent, y.sentOn = nil, nil
	for end := y.now.Add(lasting); y.now < end; y.pass(100 * time.Millisecond) {
		y.Report(y.now, 0, &wire.Report{Seq: y.stations[0].members[0].seq + 1, Values: []float64{1}})
		y.pass(ackAfter)
		y.order(wire.Order{Ack: y.stations[0].sent})
	}
	return len(y.pinged())
}

func TestHostLearnsNotToPingOnASlowLinkAndForgetsOnceItIsQuick(t *testing.T) {
	y := newYard()
	y.converse(3*time.Second, 600*time.Millisecond)
	if pings := y.converse(20*time.Second, 600*time.Millisecond); pings > 0 {
		t.Errorf("%d pings on a link that had been as slow before", pings)
	}
	y.converse(30*time.Second, 2*time.Millisecond)
	if pings := y.converse(time.Millisecond, 350*time.Millisecond); pings < 3 {
		t.Errorf("%d pings in a long silence of a quick link", pings)
	}
}
