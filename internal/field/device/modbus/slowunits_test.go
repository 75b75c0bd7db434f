package modbus

import (
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/devicetest"
)

// lastRounds reads one register for 100 rounds. It returns how many of the last ten gave a value, and their requests.
func lastRounds(t *testing.T, serve func(q query, round int) []byte) (known, requests int) {
	withGateway(t, func(t *testing.T, g *gateway) {
		began := time.Now()
		g.serve = func(q query) []byte { return serve(q, int(time.Since(began)/(20*time.Second))) }
		s := g.open(t, "100?unit=1")
		for round := range 100 {
			time.Sleep(time.Duration(round)*20*time.Second - time.Since(began))
			if round == 90 {
				known = 0
				g.network.Requests.Store(0)
			}
			if s.Read()[0].Err == nil {
				known++
			}
		}
		requests = int(g.network.Requests.Load())
	})
	t.Logf("%d values took %d requests", known, requests)
	return known, requests
}

func (q query) isFor(register int) bool { return q.pdu[0] == 3 && q.first == register && q.count == 1 }

func TestKnownBugUnitThatIgnoresMarkersStaysUnknownAfterManyLosses(t *testing.T) {
	known, _ := lastRounds(t, func(q query, round int) []byte {
		if !q.isFor(100) || 10 <= round && round < 80 && round%2 == 0 {
			return nil
		}
		return q.give(0)
	})
	if known > 0 {
		t.Error("it is read, so the known issue can go")
	}
}

func TestKnownBugUnitThatSlowsDownForGoodTakesExtraRequests(t *testing.T) {
	_, requests := lastRounds(t, func(q query, round int) []byte {
		if time.Sleep(20 * time.Millisecond); round >= 10 {
			time.Sleep(600 * time.Millisecond)
		}
		return q.give(0)
	})
	if requests < 20 {
		t.Error("the known issue can go")
	}
}

func TestKnownBugException4ForMarkersIsDearOnAJitteryLink(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	_, requests := lastRounds(t, func(q query, _ int) []byte {
		if time.Sleep(millis(random, 150, 300)); !q.isFor(100) {
			return q.refuse(deviceFailure)
		}
		return q.give(0)
	})
	if requests < 20 {
		t.Error("the known issue can go")
	}
}

func TestKnownBugGatewayThatStaysFarBehindIsNotRead(t *testing.T) {
	var held [][]byte
	known, _ := lastRounds(t, func(q query, round int) (pdu []byte) {
		if held = append(held, q.give(round)); round < 10 || len(held) > 32 {
			pdu, held = held[0], held[1:]
		}
		return pdu
	})
	if known > 0 {
		t.Error("it is read, so the known issue can go")
	}
}

func TestKnownBugChangeBeforeItsConfirmationTakesAThirdRequest(t *testing.T) {
	served, last := 0, 0
	_, requests := lastRounds(t, func(q query, round int) []byte {
		if served++; round != last {
			served, last = 0, round
		}
		return q.give(2*round + min(served, 1))
	})
	if requests < 30 {
		t.Error("the known issue can go")
	}
}

// The gateway has kept a reply to an earlier process, and gives each request of that length the oldest that it has.
func TestIgnoredMarkersDoNotEndTheDebtThatAUnitBeginsWith(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		value, kept := 0, 0
		g.serve = func(q query) (reply []byte) {
			if time.Sleep(slowLine); q.isFor(100) {
				reply, kept = q.give(kept), value
			}
			return reply
		}
		s := g.open(t, "100?unit=1")
		for value = range 40 {
			devicetest.Expect(t, s.Read(), float64(100+value))
			time.Sleep(time.Second)
		}
	})
}
