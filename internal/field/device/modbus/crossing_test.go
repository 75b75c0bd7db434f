package modbus

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"halden.example/bracket/internal/testkit/devicetest"
)

// timedGateway has a timeout of its own, and passes on whichever reply comes first on its serial line.
// Register n of unit u holds a moving value from 1000u + n to 49 more.
type timedGateway struct {
	link, takes, timeout time.Duration
	retries              int
	tellsBy              exception
	// A reply that nobody awaits goes to a request that comes within keeps.
	keeps  time.Duration
	served int
	coming []serialReply

	// These befall the next request for a value. It is slow, or is turned away although it has been passed on.
	stall    time.Duration
	turnAway exception
}

func (g *timedGateway) passOn(q query, takes time.Duration) {
	from := time.Now()
	if n := len(g.coming); n > 0 && g.coming[n-1].at.After(from) {
		from = g.coming[n-1].at
	}
	g.served++
	g.coming = append(g.coming, serialReply{from.Add(takes), q.give(1000*int(q.unit) + g.served%50)})
}

func (g *timedGateway) serve(q query) (pdu []byte) {
	time.Sleep(g.link / 2)
	defer time.Sleep(g.link / 2)
	g.coming = slices.DeleteFunc(g.coming, func(r serialReply) bool { return time.Since(r.at) > g.keeps })
	var stall time.Duration
	var turnAway exception
	if q.count == 1 {
		stall, turnAway, g.stall, g.turnAway = g.stall, g.turnAway, 0, 0
	}
	for range 1 + g.retries {
		if g.passOn(q, g.takes+stall); turnAway != 0 {
			return q.refuse(turnAway)
		}
		if time.Sleep(min(time.Until(g.coming[0].at), g.timeout)); !time.Now().Before(g.coming[0].at) {
			pdu, g.coming = g.coming[0].pdu, g.coming[1:]
			return pdu
		}
		stall = 0
	}
	return q.refuse(g.tellsBy)
}

// readAround returns how many of the readings are known, each of which must be at most 49 above its base.
func readAround(t *testing.T, s *devicetest.Site, bases ...float64) (known int) {
	t.Helper()
	for i, r := range s.Read() {
		if r.Err == nil && (r.Value < bases[i] || r.Value >= bases[i]+50) {
			t.Fatalf("the register at %v gave %v", bases[i], r.Value)
		} else if r.Err == nil {
			known++
		}
	}
	time.Sleep(time.Second)
	return known
}

func TestNoTimeoutOrRefusalOfAGatewayCrossesAValue(t *testing.T) {
	eachSeed(t, readThroughFaults(0, 500*time.Millisecond))
}

func TestNoGatewayCrossesAValueHoweverLongItKeepsAReply(t *testing.T) {
	eachSeed(t, readThroughFaults(0, 500*time.Millisecond, 24*time.Hour), 810685, 900401)
}

// readThroughFaults has a gateway that keeps a stray reply for one of these times.
func readThroughFaults(keeps ...time.Duration) func(*testing.T, *gateway, *rand.Rand) {
	return func(t *testing.T, g *gateway, random *rand.Rand) {
		timed := &timedGateway{
			link: millis(random, 0, oneOf(random, 2, 300)), takes: millis(random, 5, 80), retries: random.IntN(4),
			tellsBy: oneOf(random, unitIsSilent, deviceFailure, deviceBusy), keeps: oneOf(random, keeps...),
		}
		timed.timeout, g.serve = timed.takes+millis(random, 30, oneOf(random, 100, 900)), timed.serve
		masters := oneOf(random, "?masters=one", "?masters=any")
		s := g.open(t, "100"+masters, "200"+masters, "300"+masters)
		for range 12 {
			for range 4 {
				readAround(t, s, 1100, 1200, 1300)
			}
			// A gateway that drops nothing stays behind for good, at last by more than one read can get through twice.
			known := readAround(t, s, 1100, 1200, 1300)
			if jammed := timed.keeps > time.Hour && len(timed.coming) >= 15; known != 3 && !jammed {
				t.Fatalf("four rounds after a fault, %d of 3 are known, and the gateway holds %d replies", known, len(timed.coming))
			}
			s.Readers[0], s.Readers[1], s.Readers[2] = s.Readers[1], s.Readers[2], s.Readers[0]
			timed.stall = time.Duration(random.Int64N(int64(5 * timed.timeout)))
			timed.turnAway = oneOf(random, 0, 0, 0, deviceBusy, illegalAddress, deviceFailure)
		}
	}
}

func TestLateReplyUnderAnotherUnitsNumberIsNotTaken(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		var late []byte
		served, lateBy := 0, 0
		g.serve = func(q query) (pdu []byte) {
			served++
			switch pdu = q.give(1000*int(q.unit) + served%50); {
			case lateBy > 0 && late == nil && q.unit == 1 && q.count == 1:
				pdu, late = nil, pdu
			case late != nil && q.unit == 1: // The unit replies in order.
				late, lateBy = nil, 0
			case late != nil:
				if lateBy--; lateBy == 0 {
					pdu, late = late, nil
				}
			}
			return pdu
		}
		masters := oneOf(random, "&masters=one", "")
		s := g.open(t, "100?unit=1"+masters, "100?unit=2"+masters, "200?unit=2"+masters)
		for round := range 40 {
			if round%5 == 4 {
				lateBy = 1 + random.IntN(6)
			}
			if readAround(t, s, 1100, 2100, 2200) < 2 {
				t.Fatal("the sound unit is unknown")
			}
		}
	})
}

func TestRecordThatACrashPutBackCrossesNoValues(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.network.Options.Dir = t.TempDir()
		g.serve = func(q query) []byte { time.Sleep(100 * time.Millisecond); return q.give(0) }
		s := g.openAlone(t)
		s.Read()
		s.Close()
		g.serial <- query{frame: frame{unit: 1, pdu: []byte{3}}, first: 77, count: 1}
		g.network = g.process(false)
		devicetest.Expect(t, g.openAlone(t).Read(), 1.0, 3.0, 5.0)
	})
}

func TestRecordIsSyncedOnlyAsAUnitFallsSilent(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		syncs := 0
		g.network.Options.Dir = t.TempDir()
		g.network.Sync = func(*os.File) error { syncs++; return nil }
		s := g.settleIn(t, g.open(t, "7?unit=1"), 7.0)
		whileSound := syncs
		g.serve = func(q query) []byte { return q.refuse(unitIsSilent) }
		for range 100 {
			s.Read()
		}
		synctest.Wait()
		if whileSound != 0 || syncs != 16 {
			t.Errorf("%d syncs, of which %d while the unit was sound", syncs, whileSound)
		}
	})
}

func TestLinkWhoseDelayVariesCostsFewMarkers(t *testing.T) {
	for _, code := range []exception{illegalAddress, deviceFailure} {
		for _, c := range []struct{ least, most, requests int }{{20, 30, 310}, {60, 160, 360}, {150, 350, 1500}} {
			t.Run(fmt.Sprint(int(code), c), func(t *testing.T) {
				withGateway(t, func(t *testing.T, g *gateway) {
					random, known := rand.New(rand.NewPCG(1, 2)), 0
					g.serve = func(q query) []byte {
						if time.Sleep(millis(random, c.least, c.most)); q.pdu[0] != 3 || q.count != 1 {
							return q.refuse(code)
						}
						return q.give(0)
					}
					s := g.open(t, "100?unit=1")
					for range 300 {
						known += readAround(t, s, 100)
					}
					if t.Log(len(g.queries), "requests"); known < 295 || len(g.queries) > c.requests {
						t.Errorf("%d requests gave %d values of 300", len(g.queries), known)
					}
				})
			})
		}
	}
}

func TestMeterThatHoldsBackEverySeventhReplyIsStillRead(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		var held frame
		served, whole := 0, 0
		g.serve = func(q query) (pdu []byte) {
			if held.pdu != nil {
				g.send(held)
			}
			if held, pdu = (frame{}), q.give(0); q.count != 1 || q.pdu[0] != 3 {
				pdu = q.refuse(illegalAddress)
			}
			if served++; served%7 == 0 {
				held = q.frame
				held.pdu, pdu = pdu, nil
			}
			return pdu
		}
		s := g.open(t, "100?unit=1", "200?unit=1")
		for start := time.Now(); time.Since(start) < 100*time.Second; {
			began := time.Now()
			got := s.Read()
			if devicetest.ExpectTrueOrUnknown(t, got, 100, 200); got[0].Err == nil && got[1].Err == nil && time.Since(began) < 200*time.Millisecond {
				whole++
			}
			time.Sleep(200 * time.Millisecond)
		}
		if whole < 30 {
			t.Errorf("%d rounds in 100 s gave both values in time", whole)
		}
	})
}
