package device

import (
	"testing"
	"time"

	"halden.example/bracket/internal/wire"
)

const withHeartbeat = "modbus://gateway/holding/0?type=uint16&heartbeat=holding/99"

func TestValueOnDemandIsAsOldAsItsLastHeartbeat(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		start, diesAfter := time.Now(), 5*time.Second
		g.serve = func(q query) []byte { return q.give(1 + int(min(time.Since(start), diesAfter)/(500*time.Millisecond))) }
		s := openLike(t, g.network, wire.Spec{Period: 200 * time.Millisecond, Kind: wire.Live, MaxRate: 10}, withHeartbeat)
		for known := false; time.Since(start) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
			r := s.read()[0]
			if known = known || r.Err == nil; !known || r.Err == nil && time.Since(start)-r.Age > diesAfter {
				t.Fatalf("at %v, a meter that died at %v gave %+v", time.Since(start), diesAfter, r)
			}
		}
	})
}

func TestRegistersThatAGatewayHasBlankedAreUnknown(t *testing.T) {
	for _, lastLive := range []int{99, 0} {
		withGateway(t, func(t *testing.T, g *gateway) {
			start, load, dying, dead := time.Now(), 0, false, false
			g.serve = func(q query) []byte {
				defer func() { dead = dead || dying && q.first == lastLive }()
				switch {
				case dead:
					return q.give(-q.first)
				case q.first == 99:
					return q.give(int(2 * time.Since(start).Seconds()))
				}
				return q.give(load)
			}
			s := open(t, g.network, withHeartbeat)
			expect(t, s.read(), 0.0)
			load, dying = 640, true
			for range 5 {
				time.Sleep(time.Second)
				expectTrueOrUnknown(t, s.read(), 640)
			}
		})
	}
}

func TestSlowHeartbeatIsWatchedUntilItBeats(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		start := time.Now()
		g.serve = func(q query) []byte {
			return q.give(1 + q.first/99*int((time.Since(start)+time.Second)/(10*time.Second)))
		}
		s := open(t, g.network, withHeartbeat+"&heartbeat_ms=11000")
		for period := range 5 {
			time.Sleep(time.Until(start.Add(time.Duration(period) * 20 * time.Second)))
			expect(t, s.read(), 1.0)
		}
	})
}

func TestWideningOnDemandCoversARegistersStep(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		const at = "modbus://gateway/holding/"
		got := openLike(t, g.network, wire.Spec{Period: time.Second, Kind: wire.Live, MaxRate: 0.25},
			at+"10?type=int16&scale=-5", at+"20?type=int16&scale=0.01", at+"30?type=float32", at+"0?type=int16&scale_register=1", at+"40?type=int16&scale=1000").read()
		for i, want := range []time.Duration{19 * time.Second, 0, 0, 39 * time.Second} {
			if got[i].Err != nil || got[i].Age != want {
				t.Errorf("reading %d is %+v, want the age %v", i, got[i], want)
			}
		}
		expect(t, got[4:], "read it each period")
	})
}
