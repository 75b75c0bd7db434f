package driver

import (
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/gopcua/opcua/ua"

	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/station"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/fieldlink"
)

const period = 100 * time.Millisecond

// patience is long enough for any live device on a busy machine.
const patience = 10 * time.Second

// cluster plays the servers to one station.
type cluster struct {
	t       *testing.T
	inbox   chan fieldlink.Incoming
	frames  chan wire.Frame
	digest  uint64
	devices *device.Network
}

func (l *cluster) Inbox() <-chan fieldlink.Incoming { return l.inbox }

func (l *cluster) Redial(int) {}

func (l *cluster) Send(_ int, up *wire.Up) {
	for _, frame := range up.Frames {
		l.frames <- frame
	}
	if up.Ping { // A station sends no more to a server that answers nothing.
		select {
		case l.inbox <- fieldlink.Incoming{Down: &wire.Down{Generation: 1, Server: 1, Serving: true, Stations: 1}}:
		default:
		}
	}
}

func startStation(t *testing.T, rtus ...string) *cluster {
	return startStationWith(t, Config{}, rtus...)
}

func startStationWith(t *testing.T, config Config, rtus ...string) *cluster {
	l := &cluster{t: t, inbox: make(chan fieldlink.Incoming, 10), frames: make(chan wire.Frame, 1000)}
	ctx, stop := context.WithCancel(t.Context())
	l.devices = device.NewNetwork(device.Options{Dir: t.TempDir(), FirstConnections: rtus})
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		config.Stations, config.Servers, config.Links, config.Devices = []string{"yard"}, 1, l, l.devices
		Run(ctx, config)
	}()
	t.Cleanup(func() { stop(); <-stopped })
	// A server gives orders only to a station that has said hello.
	l.inbox <- fieldlink.Incoming{Down: &wire.Down{Generation: 1, Server: 1, Serving: true}}
	<-l.frames
	return l
}

func (l *cluster) order(o wire.Order) {
	o.Station = "yard"
	l.inbox <- fieldlink.Incoming{Down: &wire.Down{Generation: 1, Server: 1, Serving: true, Orders: []wire.Order{o}}}
}

func (l *cluster) enrol(sources ...string) {
	l.digest++
	sensorList := &wire.SensorList{Digest: l.digest}
	for _, s := range sources {
		sensorList.Sensors = append(sensorList.Sensors, wire.Spec{ID: s, Max: 1000, Period: period, MaxRate: math.Inf(1), Source: s})
	}
	l.order(wire.Order{Incarnation: 1<<wire.GenerationShift + l.digest, SensorList: sensorList})
}

func (l *cluster) stream(sensors ...uint16) {
	for _, sensor := range sensors {
		l.order(wire.Order{Commands: []wire.Command{{Sensor: sensor, Probe: true, Terms: wire.Terms{Rule: wire.Stream}}}})
	}
}

// await returns the first report of that value from that sensor, and shows every report to each.
func (l *cluster) await(sensor uint16, value float64, each func(wire.Report)) wire.Report {
	l.t.Helper()
	return l.awaitReport(fmt.Sprintf("%v from sensor %d", value, sensor), func(r wire.Report) bool {
		if each != nil {
			each(r)
		}
		return r.Sensor == sensor && fmt.Sprint(r.Values[len(r.Values)-1]) == fmt.Sprint(value)
	})
}

func (l *cluster) awaitReport(what string, wanted func(wire.Report) bool) wire.Report {
	l.t.Helper()
	timeout := time.After(patience)
	for {
		select {
		case frame := <-l.frames:
			if i := slices.IndexFunc(frame.Reports, wanted); i >= 0 {
				return frame.Reports[i]
			}
		case <-timeout:
			l.t.Fatalf("there was no report of %s", what)
		}
	}
}

func TestDeviceSlowerThanItsPeriodStillGivesSamples(t *testing.T) {
	t.Parallel()
	server, l := devicetest.Modbus(t), startStation(t)
	server.Do("set 1 holding 0 uint16 abcd 10")
	server.Do("delay %f", 2.4*period.Seconds())
	l.enrol("modbus://" + server.Address + "/holding/0?type=uint16")
	l.stream(0)
	first := l.await(0, 10, nil)
	if next := l.await(0, 10, nil); next.Sample-first.Sample < 3 {
		t.Errorf("replies that take 2.4 periods gave samples %d and %d", first.Sample, next.Sample)
	}
}

// Whatever the latency, a value at its full rate must stay within the step by which servers widen.
func TestSamplesKeepWithinTheStepOfATruthfulRate(t *testing.T) {
	spec := wire.Spec{Max: 1e9, Period: time.Second, MaxRate: 10, Source: "modbus://meter"}
	random, s := rand.New(rand.NewPCG(1, 2)), spacingOf(spec)
	var lastNumber int64
	var lastValue float64
	for number := int64(0); number < 10_000; {
		asked := clock.StartOf(number, spec.Period)
		took, age := time.Duration(random.IntN(950))*time.Millisecond, time.Duration(0)
		punctual := number%100 < 50
		if !punctual {
			took, age = 3*took, time.Duration(random.IntN(1000))*time.Millisecond
		}
		earliest, latest := asked.Add(-age), asked.Add(took)
		value := spec.MaxRate * []clock.Time{earliest, latest}[random.IntN(2)].Sub(0).Seconds()
		if s.admits(number, earliest, latest) {
			if number > 0 && value-lastValue > float64(number-lastNumber)*spec.MaxStep() {
				t.Fatalf("sample %d is %v and sample %d is %v", lastNumber, lastValue, number, value)
			}
			lastNumber, lastValue = number, value
		} else if punctual && lastNumber%100 < 50 {
			t.Fatalf("sample %d was dropped, though it and the last came within their periods", number)
		}
		number = latest.Sample(spec.Period) + 1
	}
}

func TestSensorListChangeKeepsUnchangedSensors(t *testing.T) {
	t.Parallel()
	server, l := devicetest.Modbus(t), startStation(t)
	server.Do("set 1 holding 0 uint16 abcd 10")
	server.Do("set 1 holding 1 uint16 abcd 11")
	server.Do("set 2 holding 0 uint16 abcd 20")
	at := "modbus://" + server.Address + "/holding/"
	retired, sameDevice, otherDevice := at+"0?type=uint16", at+"1?type=uint16", at+"0?type=uint16&unit=2"
	l.enrol(retired, sameDevice, otherDevice)
	l.stream(0, 1, 2)
	l.await(0, 10, nil)
	before := l.await(2, 20, nil)

	l.enrol(otherDevice, sameDevice)
	after := l.await(0, 20, nil)
	if after.Seq <= before.Seq {
		t.Errorf("a kept sensor's reports went from number %d to %d", before.Seq, after.Seq)
	}
	server.Do("set 1 holding 1 uint16 abcd 2000")
	l.await(1, 2000, func(r wire.Report) {
		if r.Sensor > 1 || r.Values[len(r.Values)-1] == 10 {
			t.Errorf("the retired sensor still reports: %+v", r)
		}
	})
}

func TestReadUnderWayOutlastsAnEditOfItsNeighbour(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	server.Do("set 1 holding 0 uint16 abcd 10")
	server.Do("set 1 holding 1 uint16 abcd 11")
	server.Do("delay 0.2")
	ctx, stop := context.WithCancel(t.Context())
	d := &driver{ctx: ctx, fed: newFedSensors(1, nil, "", 0), channels: make([][]*channel, 1), pollers: make([][]*poller, 1), samples: make(chan sample)}
	d.Stations = []string{"s"}
	d.startHub()
	d.Devices = device.NewNetwork(device.Options{Dir: t.TempDir()})
	d.host = station.NewHost(station.Config{Stations: []string{"yard"}, Driver: d})
	defer func() { stop(); d.running.Wait() }()
	spec := func(address int) wire.Spec {
		at := fmt.Sprintf("modbus://%s/holding/%d?type=uint16", server.Address, address)
		return wire.Spec{ID: at, Max: 1000, Period: time.Hour, MaxRate: math.Inf(1), Source: at}
	}
	d.Enrol(0, []wire.Spec{spec(0), spec(1)}, []int{-1, -1})
	first, retired, kept := d.pollers[0][0], d.channels[0][0], d.channels[0][1]
	testtool.Eventually(t, "the read has begun", func() bool { return d.LastTurn(0, 1) > 0 })

	if d.Enrol(0, []wire.Spec{spec(1)}, []int{1}); d.LastTurn(0, 0) == 0 {
		t.Error("the servers would be told that the device has not been asked")
	}
	s := <-d.samples
	if d.take(s); s.from != first || kept.next == 0 || retired.next != 0 {
		t.Error("the read did not become a sample of just the sensor that was kept")
	}
}

func TestCreepingValueIsPushedOnLeavingItsPromise(t *testing.T) {
	t.Parallel()
	server, l := devicetest.OPCUA(t, false), startStation(t)
	server.Do("set oil Double 90.0 0")
	l.enrol("opc.tcp://" + server.Address + "?security=none&stamps=changes&node=ns=2;s=oil")
	l.order(wire.Order{Commands: []wire.Command{{Probe: true, Terms: wire.Terms{Rule: wire.Centred, Width: 9}}}})
	last := l.await(0, 90, nil)
	for value := 91.0; value <= 100; value++ {
		server.Do("set oil Double %.1f 0", value)
		time.Sleep(period)
		// On a busy machine a missed sample also brings a new promise, which may hold the value already.
		for !last.Promise.Live() || !last.Promise.At(last.Sample).Contains(value) {
			before := last.Seq
			last = l.awaitReport(fmt.Sprint("leaving its promise at ", value), func(r wire.Report) bool { return r.Seq > before })
			if !last.Pushed {
				t.Errorf("%v left the promise, but was not pushed: %+v", value, last)
			}
		}
	}
	if last.Values[len(last.Values)-1] < 95 {
		t.Errorf("the value crept to 100, but the last report is %+v", last)
	}
	server.Do("set oil Double 100.0 %d", uint32(ua.StatusUncertainLastUsableValue))
	if r := l.await(0, math.NaN(), nil); r.Promise.Live() {
		t.Errorf("a value of bad quality still has a promise: %+v", r)
	}
}

func TestSampleIsToldToBeAsOldAsItsLastHeartbeat(t *testing.T) {
	t.Parallel()
	server := devicetest.Modbus(t)
	server.Do("set 1 holding 0 uint16 abcd 10")
	server.Do("set 1 holding 9 uint16 abcd 1")
	l := startStation(t)
	l.enrol("modbus://" + server.Address + "/holding/0?type=uint16&heartbeat=holding/9&heartbeat_ms=10000")
	l.stream(0)
	for timeout, beats, count := time.After(3*patience), time.Tick(time.Second), 1; ; {
		select {
		case <-beats:
			count++
			server.Do("set 1 holding 9 uint16 abcd %d", count)
		case frame := <-l.frames:
			if len(frame.Timings) > 0 && frame.Timings[0].Early > time.Second {
				return
			}
		case <-timeout:
			t.Fatal("its samples pass for measured when they were read")
		}
	}
}
