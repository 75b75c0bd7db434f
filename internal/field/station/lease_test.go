package station

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
)

const testLease = 5 * time.Second

// leaseEnds runs a quiet shared station whose frames are acknowledged after trip, unless they leave after cutAfter.
// Its server never stops writing. It returns when the lease ended, or zero if it lasted for a minute.
func leaseEnds(trip, cutAfter time.Duration) time.Duration {
	y := newYard()
	y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{{ID: "a", Period: time.Hour, Source: "modbus://meter/holding/0?type=uint16"}}}})
	y.Lease(y.now, testLease, "s")
	acks := map[clock.Time]uint64{}
	for began := y.now; y.now.Sub(began) < time.Minute; y.now = y.now.Add(10 * time.Millisecond) {
		y.order(wire.Order{Ack: acks[y.now]})
		y.Receive(y.now, y.inUse, status(y.inUse))
		if ended, _ := y.KeepLeases(y.now); len(ended) > 0 {
			return y.now.Sub(began)
		}
		y.Tick(y.now)
		for _, f := range y.frames() {
			if y.now.Sub(began) <= cutAfter {
				acks[y.now.Add(trip)] = f.Seq
			}
		}
	}
	return 0
}

func TestLeaseCountsFromTheLastFrameThatAServerHeard(t *testing.T) {
	for _, trip := range []time.Duration{10 * time.Millisecond, time.Second, 4 * time.Second} {
		t.Run(fmt.Sprint(trip), func(t *testing.T) {
			if ended := leaseEnds(trip, time.Hour); ended != 0 {
				t.Errorf("on a sound link it ended after %v", ended)
			}
			for cut := 10 * time.Second; cut < 11*time.Second; cut += 130 * time.Millisecond {
				if ended := leaseEnds(trip, cut); ended < cut+testLease-renewEvery || ended > cut+testLease {
					t.Errorf("with the uplink cut after %v, it ended after %v", cut, ended)
				}
			}
		})
	}
}

func TestOnlyATimelyAcknowledgementLetsALeasedStationBeginToRead(t *testing.T) {
	y := newYard()
	y.Lease(y.now, testLease, "s")
	y.order(wire.Order{Displaced: true})
	y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{{ID: "a", Period: time.Hour, Source: "modbus://meter/holding/0?type=uint16"}}}})
	y.Tick(y.now)
	s := &y.stations[0]
	snapshot := s.sent
	y.pass(testLease)
	if y.order(wire.Order{Ack: snapshot}); !s.idle {
		t.Fatal("it reads on an answer that is as old as the lease")
	}
	y.KeepLeases(y.now)
	y.Tick(y.now)
	if y.order(wire.Order{Ack: s.sent}); s.idle {
		t.Error("it does not read on a fresh answer")
	}
}

func TestStationThatIsFreedOfItsLeaseGoesOnPolling(t *testing.T) {
	y := newYard()
	y.order(wire.Order{Incarnation: firstIncarnation + 1, SensorList: &wire.SensorList{Digest: 2, Sensors: []wire.Spec{{ID: "a", Period: time.Hour, Source: "modbus://meter/holding/0?type=uint16"}}}})
	y.Lease(y.now, testLease, "s")
	y.Lease(y.now, testLease)
	if ended, next := y.KeepLeases(y.now.Add(time.Minute)); len(ended) > 0 || next != clock.Never {
		t.Errorf("it ended %v, and looks again at %v", ended, next)
	}
}
