package driver

import (
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

// twoPoints start devices whose points read 10 and 11, and give their addresses and sources.
var twoPoints = map[string]func(*testing.T) (string, []string){
	"Modbus": func(t *testing.T) (string, []string) {
		server := devicetest.Modbus(t)
		server.Do("set 1 holding 0 uint16 abcd 10")
		server.Do("set 1 holding 1 uint16 abcd 11")
		at := "modbus://" + server.Address + "/holding/"
		return server.Address, []string{at + "0?type=uint16", at + "1?type=uint16"}
	},
	"OPC UA": func(t *testing.T) (string, []string) {
		server := devicetest.OPCUA(t, false)
		server.Do("set a Double 10.0 0")
		server.Do("set b Double 11.0 0")
		at := "opc.tcp://" + server.Address + "?security=none&stamps=changes&node=ns=2;s="
		return server.Address, []string{at + "a", at + "b"}
	},
	"IEC 104":              func(t *testing.T) (string, []string) { return twoObjects(t, devicetest.Points) },
	"IEC 104 with numbers": func(t *testing.T) (string, []string) { return twoObjects(t, devicetest.NumberedPoints) },
}

// requestsToConnect are an OPC UA server's two properties, an RTU's marker, and the first request
// to a new Modbus unit.
var requestsToConnect = map[string]uint64{"OPC UA": 2, "IEC 104": 1, "IEC 104 with numbers": 1, "Modbus": 1}

// markers come before the second read, and end the debt that a new unit is taken to have.
var markers = map[string]uint64{"Modbus": 1}

// toCoverStep is the margin of a whole number.
var toCoverStep = map[string]time.Duration{"Modbus": period / 2}

func twoObjects(t *testing.T, points func(testing.TB, ...asdu.InformationObject) server.HandlerFunc) (string, []string) {
	rtu := devicetest.StartRTU(t, points(t, asdu.MeasuredFloat{IOA: 1, Value: 10}, asdu.MeasuredFloat{IOA: 2, Value: 11}))
	return rtu.Address, []string{"iec104://" + rtu.Address + "/1/1", "iec104://" + rtu.Address + "/1/2"}
}

// enrolOnDemand gives a rate that covers a register's step in a period.
func (l *cluster) enrolOnDemand(sources ...string) {
	sensorList := &wire.SensorList{Digest: 1}
	for _, s := range sources {
		sensorList.Sensors = append(sensorList.Sensors, wire.Spec{ID: s, Max: 1000, Period: period, MaxRate: 2 / period.Seconds(), Source: s, Kind: wire.Live})
	}
	l.order(wire.Order{Incarnation: 1, SensorList: sensorList})
}

func TestOnDemandDeviceIsAskedOnlyWhenProbedAndGivesAllItsPoints(t *testing.T) {
	for name, start := range twoPoints {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			address, sources := start(t)
			l := startStation(t, address)
			l.enrolOnDemand(sources...)
			time.Sleep(3 * period)
			if traffic := l.devices.Traffic(); traffic != (wire.Traffic{}) {
				t.Errorf("nobody asked, but the device saw %+v", traffic)
			}
			l.order(wire.Order{Commands: []wire.Command{{Probe: true}, {Probe: true}}})
			l.await(1, 11, nil)
			time.Sleep(period)
			before, connected := clock.Now(), l.devices.Traffic().Requests
			if connected != requestsToConnect[name]+1 {
				t.Errorf("the first two probes made %d requests", connected)
			}
			probe := wire.Command{Probe: true, Through: before.Sample(wire.LiveSample)}
			l.order(wire.Order{Commands: []wire.Command{probe, probe}})
			r := l.await(1, 11, nil)
			if from := clock.StartOf(r.Sample, wire.LiveSample); from > clock.Now().Add(-period) || from < before.Add(-period-toCoverStep[name]-wire.LiveSample) {
				t.Errorf("a value that may be a period late is said to be true from %v after its probe", from.Sub(before))
			}
			if margin := time.Duration(r.Margin) * wire.LiveSample; margin != toCoverStep[name] {
				t.Errorf("its margin is %v", margin)
			}
			l.order(wire.Order{Commands: []wire.Command{probe}}) // as another server would, before it had heard the reply
			time.Sleep(3 * period)
			if traffic := l.devices.Traffic(); traffic.Requests != connected+markers[name]+1 {
				t.Errorf("three probes for one instant made %d requests", traffic.Requests-connected)
			}
		})
	}
}

func TestUnansweredReadIsSilenceAndNotABadReading(t *testing.T) {
	t.Parallel()
	l := startStation(t)
	l.enrolOnDemand("iec104://127.0.0.1/1/1") // It has no approval, so nothing is dialled.
	l.order(wire.Order{Commands: []wire.Command{{Probe: true}}})
	for timeout := time.After(patience); ; {
		select {
		case frame := <-l.frames:
			if len(frame.Reports) > 0 {
				t.Fatalf("it reported %+v", frame.Reports)
			}
			if len(frame.Health) > 0 && frame.Health[0].SilentFor > 0 {
				return
			}
			l.order(wire.Order{Ack: frame.Seq})
		case <-timeout:
			t.Fatal("the sensor was never said to be silent")
		}
	}
}
