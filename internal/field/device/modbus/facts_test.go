package modbus

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

// openStated opens holding registers of type uint16, with those words in assume.
func (g *gateway) openStated(t *testing.T, assume string, registers ...string) *devicetest.Site {
	for i, r := range registers {
		registers[i] = "modbus://gateway/holding/" + r + "&type=uint16"
	}
	return devicetest.OpenLike(t, g.network, wire.Spec{Period: time.Second, Assume: assume}, registers...)
}

func TestSoleMasterMakesOneRequestForEachSample(t *testing.T) {
	const rounds = 200
	for name, value := range map[string]func(round, served int) int{
		"steady":   func(int, int) int { return 7 },
		"moving":   func(round, _ int) int { return round },
		"noisy":    func(_, served int) int { return served * served % 50 },
		"switched": func(round, _ int) int { return 5000*(round/40%2) + round%3 },
	} {
		requests := func(assume string) (made int) {
			withGateway(t, func(t *testing.T, g *gateway) {
				round, last := 0, 0
				g.serve = func(q query) []byte {
					time.Sleep(20 * time.Millisecond)
					made++
					last = value(round, made)
					return q.give(last)
				}
				for s := g.openStated(t, assume, "0?unit=1"); round < rounds; round++ {
					if r := s.Read()[0]; r.Err != nil || assume != "" && (r.Value != float64(last) || r.Takes > 30*time.Millisecond) {
						t.Fatalf("%s with %q: %d was read as %+v", name, assume, last, r)
					}
					time.Sleep(time.Second)
				}
			})
			return made
		}
		// A new unit gets a marker, and is then asked again.
		if bare, stated := requests(""), requests("reports_loss sole_master"); stated != rounds+2 || bare < stated {
			t.Errorf("%d samples of a %s value took %d requests, and %d with no fact", rounds, name, stated, bare)
		}
	}
}

// The fact says nothing of a gateway that gives a dead unit's late replies its neighbour's number.
func TestSoleMasterStillOutvotesAnotherUnitsReplies(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		dead, served, strays := false, 0, 0
		g.serve = func(q query) []byte {
			time.Sleep(10 * time.Millisecond)
			if served++; q.unit == 1 && dead {
				return nil
			} else if strays--; strays >= 0 {
				return q.give(1000)
			}
			return q.give(1000*int(q.unit) + served%50)
		}
		s := g.openStated(t, "sole_master", "100?unit=1", "100?unit=2")
		for round, comesIn := 0, 5+random.IntN(30); round < comesIn+10; round++ {
			if dead = round >= 5; round == comesIn {
				strays = 1 + random.IntN(4)
			}
			if readAround(t, s, 1100, 2100) < 1 {
				t.Fatal("the sound unit is unknown")
			}
		}
	})
}

// The gateway polls a heartbeat four times a second and a load far less often. It keeps the load while the meter is away, or clears it.
func TestValueThatIsPolledLessOftenThanItsHeartbeatIsNoOlderThanItSeems(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		poll, steady, clears := millis(random, 500, oneOf(random, 2000, 30_000)), oneOf(random, 1, 1000), random.IntN(2) == 0
		// The meter may have only just come back when the station starts.
		start := clock.Now().Add(-millis(random, 0, int(poll.Milliseconds())))
		leaves, returns := start.Add(-time.Hour), clock.Now()
		polls, load, polledAt := 0, 1, leaves
		g.serve = func(q query) []byte {
			for at := start.Add(time.Duration(polls) * poll); at <= clock.Now(); at = at.Add(poll) {
				if polls++; at < leaves || at >= returns {
					load, polledAt = 2+polls/steady, at
				} else if clears {
					load = 0
				}
			}
			beat := clock.Now()
			if q.first != 99 {
				return q.give(load)
			} else if leaves <= beat && beat < returns {
				beat = leaves
			}
			return q.give(int(beat.Sub(start) / (250 * time.Millisecond)))
		}
		reader := g.open(t, fmt.Sprint("0?heartbeat=holding/99&poll_ms=", poll.Milliseconds())).Readers[0]
		for range 3 {
			for known := returns.Add(poll + 10*time.Second); clock.Now() < known.Add(poll); time.Sleep(time.Second) {
				reply := reader.Read(t.Context())
				switch r, age := reply.Readings[0], reply.Asked.Sub(polledAt); {
				case r.Err != nil && reply.Asked > known:
					t.Fatalf("%v after the meter came back, it is unknown: %v", reply.Asked.Sub(returns), r.Err)
				case r.Err == nil && (age > r.Cached && reply.Asked >= returns || r.Cached > poll+6*time.Second):
					t.Fatalf("a load of %v that is %v old passes for %v", r.Value, age, r.Cached)
				}
			}
			leaves = clock.Now()
			returns = leaves.Add(millis(random, 6000, 60_000))
		}
	})
}

func TestToggleThatIsAlwaysBlankShowsThatAMeterIsBack(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		start := time.Now()
		g.serve = func(q query) []byte {
			if q.pdu[0] == 1 {
				return []byte{1, 1, byte(time.Since(start) / time.Second % 2)}
			}
			return q.give(7)
		}
		devicetest.Expect(t, devicetest.Eventually(t, g.open(t, "0?heartbeat=coil/9&heartbeat_kind=toggle&poll_ms=5000")), 7.0)
	})
}

func TestGapBetweenPollsAddsToTheAgeOfAValueWithNoHeartbeat(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		const at = "modbus://gateway/holding/7?type=uint16&poll_ms=2500"
		if r := devicetest.Open(t, g.network, at).Read()[0]; r.Value != 7 || r.Cached != 2500*time.Millisecond {
			t.Errorf("each period, it was read as %+v", r)
		}
		onDemand := wire.Spec{Period: time.Second, Kind: wire.Live, MaxRate: 1}
		if r := devicetest.OpenLike(t, g.network, onDemand, at+"&unit=2").Read()[0]; r.Value != 7 || r.Age != 2500*time.Millisecond {
			t.Errorf("on demand, it was read as %+v", r)
		}
	})
}
