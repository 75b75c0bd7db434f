package modbus

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestStationsAndUnitsShareOneConnectionAndTakeTurns(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			time.Sleep(3 * time.Second)
			if len(g.serial) > 0 {
				t.Error("a request came while another was under way")
			}
			return q.give(100 * int(q.unit))
		}
		var reads sync.WaitGroup
		sites := map[*devicetest.Site]float64{}
		for register, want := range map[string]float64{"1?unit=1": 101, "9?unit=1": 109, "1?unit=2": 201} {
			sites[g.open(t, register)] = want
		}
		// Each first value is confirmed, and each unit's second read begins with a marker, which is two bytes longer.
		for _, total := range []wire.Traffic{{Requests: 7, Bytes: 7*(12+11) + 2}, {Requests: 11, Bytes: 11*(12+11) + 4}} {
			for s, want := range sites {
				reads.Go(func() { devicetest.Expect(t, s.Read(), want) })
			}
			reads.Wait()
			g.expectCounts(t, 1, int(total.Requests))
			if got := g.network.Traffic(); got != total {
				t.Errorf("counted %+v, want %+v", got, total)
			}
		}
	})
}

func TestWaitingReadsShareARequestButNeverOneThatHadLeft(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		served := 0
		g.serve = func(q query) []byte { served++; time.Sleep(time.Second); return q.give(served) }
		// A new unit may owe a reply. So the first read takes its second, and the next begins with a marker.
		s := g.open(t, "0?masters=one")
		var reads sync.WaitGroup
		reads.Go(func() { devicetest.Expect(t, s.Read(), 2.0) })
		synctest.Wait()
		for range 50 {
			reads.Go(func() { devicetest.Expect(t, s.Read(), 4.0) })
		}
		reads.Wait()
		g.expectCounts(t, 1, 4)
	})
}

func TestReadThatGivesUpInTheQueueSendsNothing(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte { time.Sleep(time.Second); return q.give(0) }
		first, second := g.open(t, "0?unit=1"), g.open(t, "0?unit=2")
		go first.Read()
		synctest.Wait()
		ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
		defer cancel()
		devicetest.Expect(t, second.Readers[0].Read(ctx).Readings, "deadline")
		time.Sleep(time.Minute)
		g.expectCounts(t, 1, 2) // They are the first unit's value and its confirmation.
	})
}

func TestRefusingDeviceIsNotDialledAtEverySample(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.refusing = true
		s := g.open(t, "0?unit=1")
		for range 20 {
			devicetest.Expect(t, s.Read(), "refused")
			time.Sleep(100 * time.Millisecond)
		}
		g.expectCounts(t, 2, 0)
	})
}

func TestIdleConnectionIsClosed(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		s := g.open(t, "7?unit=1")
		for _, idle := range []time.Duration{0, time.Minute, time.Minute, time.Hour} {
			time.Sleep(idle)
			devicetest.Expect(t, s.Read(), 7.0)
		}
		g.expectCounts(t, 2, 2+4) // The first two reads add a confirmation and a marker.
	})
}

func TestPanicInAProtocolLibraryIsOneFailedRead(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		s := g.open(t, "0?unit=1", "0?unit=2")
		m := s.Readers[0].Line.Protocol.(*modbus)
		sound := m.framing
		m.framing = nil
		devicetest.Expect(t, s.Readers[0].Read(t.Context()).Readings, "malformed reply")
		m.framing = sound
		devicetest.Expect(t, s.Readers[1].Read(t.Context()).Readings, 0.0)
	})
}
