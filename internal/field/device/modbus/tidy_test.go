package modbus

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestUnitThatIsSlowToRefuseMarkersIsReadOnTime(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		const period = 2 * time.Second
		random, onTime := rand.New(rand.NewPCG(1, 2)), 0
		g.serve = func(q query) []byte {
			if time.Sleep(millis(random, 150, 350)); q.pdu[0] != 3 || q.count != 1 {
				return q.refuse(deviceFailure)
			}
			return q.give(0)
		}
		reader := devicetest.OpenLike(t, g.network, wire.Spec{Period: period}, "modbus://gateway/holding/100?type=uint16").Readers[0]
		for end := clock.Now().Add(1000 * period); clock.Now() < end; {
			reply := reader.Read(t.Context())
			devicetest.ExpectTrueOrUnknown(t, reply.Readings, 100)
			if reply.HasValue() && reply.Answered.Sub(clock.StartOf(reply.Asked.Sample(period), period)) < period/2 {
				onTime++
			}
			reader.Prepare(t.Context(), reply, clock.StartOf(reply.Answered.Sample(period)+1, period))
		}
		if t.Log(onTime, "samples took", len(g.queries), "requests"); onTime < 900 {
			t.Errorf("%d of 1000 periods had their sample in the first half", onTime)
		}
	})
}

// A marker that brings data reads the meter, so the sample before it is no longer the meter's latest.
func TestMeterIsNotReadBetweenItsSamples(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		const period = 2 * time.Second
		slowFrom := time.Now().Add(5 * period)
		g.serve = func(q query) []byte {
			if time.Now().After(slowFrom) {
				time.Sleep(900 * time.Millisecond)
			}
			return q.give(0)
		}
		reader := devicetest.OpenLike(t, g.network, wire.Spec{Period: period}, "modbus://gateway/holding/100?type=uint16").Readers[0]
		for range 20 {
			reply := reader.Read(t.Context())
			before := len(g.queries)
			if reader.Prepare(t.Context(), reply, clock.StartOf(reply.Answered.Sample(period)+1, period)); len(g.queries) > before {
				t.Fatalf("it was read %d times between two samples", len(g.queries)-before)
			}
		}
	})
}
