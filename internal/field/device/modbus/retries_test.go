package modbus

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// retrying makes the gateway send a request again, up to three times, before it tells of a timeout.
func (u *serialUnit) retrying(q query) (pdu []byte) {
	for range 4 {
		if pdu = u.serve(q); pdu != nil && pdu[1] != byte(unitIsSilent) {
			break
		}
	}
	return pdu
}

// With masters=one, no second read can hide a crossed reply.
func (g *gateway) openAlone(t *testing.T) *devicetest.Site {
	return g.open(t, "1?masters=one", "3?masters=one", "5?masters=one")
}

func TestStallBehindAGatewayThatRetriesCrossesNoValues(t *testing.T) {
	eachSerialUnit(t, func(t *testing.T, g *gateway, u *serialUnit) {
		var next time.Duration
		u.takes = func(query) (takes time.Duration) {
			takes, next = max(next, 40*time.Millisecond), 0
			return takes
		}
		g.serve = u.retrying
		s := g.openAlone(t)
		for _, u.patience = range []time.Duration{shortestTimeout, 500 * time.Millisecond, time.Second} {
			for stall := time.Duration(0); stall < 4*u.patience; stall += 70 * time.Millisecond {
				next = stall
				if known := u.round(t, s) + u.round(t, s); known != 6 {
					t.Fatalf("after a stall of %v, %d of 6 reads gave a value", stall, known)
				}
				if u.round(t, s); len(u.queue) > 1 {
					t.Fatalf("after a stall of %v, the unit stays %d replies behind", stall, len(u.queue)-1)
				}
			}
		}
	})
}

func TestNoMixOfDelaysAndRestartsBehindAGatewayThatRetriesCrossesAValue(t *testing.T) {
	for seed := range testtool.Sample(10) {
		eachSerialUnit(t, func(t *testing.T, g *gateway, u *serialUnit) {
			random, troubled := rand.New(rand.NewPCG(seed, 2)), 0
			u.takes = func(query) time.Duration {
				if troubled--; random.IntN(40) == 0 && time.Since(u.start) > time.Second {
					troubled = random.IntN(12)
				}
				if troubled <= 0 {
					return 20 * time.Millisecond
				}
				return time.Duration(random.IntN(2200)-200) * time.Millisecond
			}
			g.serve = u.retrying
			known := 0
			for range 100 {
				s := g.openAlone(t)
				known += u.round(t, s)
				s.Close()
				time.Sleep(time.Second)
			}
			if known < 250 {
				t.Errorf("seed %d: only %d of 300 reads gave a value", seed, known)
			}
		})
	}
}

func TestSlowReplyCostsAMarkerOnlyWhereAGatewayCanHaveRetried(t *testing.T) {
	const slow = 700 * time.Millisecond
	for _, c := range []struct {
		option   string
		atFirst  time.Duration
		requests int
	}{{"unit=1", slow, 10}, {"retries=0", time.Millisecond, 10}, {"unit=1", time.Millisecond, 19}} {
		withGateway(t, func(t *testing.T, g *gateway) {
			takes := c.atFirst
			g.serve = func(q query) []byte { time.Sleep(takes); return q.give(0) }
			s := g.settleIn(t, g.open(t, "20?"+c.option), 20.0)
			takes = slow
			for range 10 {
				devicetest.Expect(t, s.Read(), 20.0)
			}
			g.expectCounts(t, 1, c.requests)
		})
	}
}

func TestStallOfANewUnitsFirstReplyCrossesNoValues(t *testing.T) {
	for stall := 500 * time.Millisecond; stall < 4*time.Second; stall += 500 * time.Millisecond {
		eachSerialUnit(t, func(t *testing.T, g *gateway, u *serialUnit) {
			u.takes = func(query) time.Duration { return max(stall-time.Since(u.start), 40*time.Millisecond) }
			g.serve = u.retrying
			s := g.openAlone(t)
			for range 3 {
				u.round(t, s)
			}
		})
	}
}

func TestUnitThatIsAlwaysSlowOwesNoCopies(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte { time.Sleep(2500 * time.Millisecond); return q.give(0) }
		s := g.open(t, "20?unit=1")
		devicetest.Expect(t, s.Read(), 20.0)
		if owed := s.Readers[0].Line.Protocol.(*modbus).units[1].Owed.Len(); owed != 1 {
			t.Errorf("it owes %d replies, where any new unit owes one", owed)
		}
	})
}

func TestValueIsDatedByItsOwnFirstRequest(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		value := 0
		g.serve = func(q query) []byte { time.Sleep(time.Second); return q.give(value) }
		s := g.open(t, "0?unit=1")
		devicetest.Expect(t, s.Read(), 0.0)
		value++
		reply := s.Readers[0].Read(t.Context())
		if g.expectCounts(t, 1, 2+3); reply.Answered.Sub(reply.Asked).Round(time.Millisecond) != 2*time.Second {
			t.Errorf("after a marker, a value and its confirmation, the value is %v old", reply.Answered.Sub(reply.Asked))
		}
	})
}
