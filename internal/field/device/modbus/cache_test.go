package modbus

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of the random gateways")
	seeds     = flag.Uint64("seeds", testtool.Sample(60), "how many random gateways of each kind are tried")
)

// eachSeed also tries the seeds that are given, which once failed.
func eachSeed(t *testing.T, test func(*testing.T, *gateway, *rand.Rand), tried ...uint64) {
	for seed := range *seeds {
		tried = append(tried, *firstSeed+seed)
	}
	for _, seed := range tried {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withGateway(t, func(t *testing.T, g *gateway) { test(t, g, rand.New(rand.NewPCG(seed, 5))) })
		})
	}
}

func oneOf[T any](random *rand.Rand, choices ...T) T { return choices[random.IntN(len(choices))] }

func millis(random *rand.Rand, least, most int) time.Duration {
	return time.Duration(least+random.IntN(most-least+1)) * time.Millisecond
}

// scanner is a gateway that polls a meter's counter and two loads in turn, and serves the last of each.
type scanner struct {
	order []int
	// Poll number n is made at start + n × step.
	start clock.Time
	step  time.Duration
	polls int
	// A poll from leaves until returns gets no reply. It then keeps the last value if filler is negative.
	leaves, returns clock.Time
	filler          int
	// Each load stays the same for this many polls.
	steady int
	// fixed has the values of the two loads instead, if they never change.
	fixed    map[int]int
	cache    map[int]int
	polledAt map[int]clock.Time
}

func (s *scanner) serve(q query) []byte {
	for at := s.start.Add(time.Duration(s.polls) * s.step); at <= clock.Now(); at = at.Add(s.step) {
		switch address := s.order[s.polls%3]; {
		case s.leaves <= at && at < s.returns:
			if s.filler >= 0 {
				s.cache[address] = s.filler
			}
		case address == 99:
			s.cache[address] = 1 + s.polls
		case s.fixed != nil:
			s.cache[address] = s.fixed[address]
		default:
			s.cache[address], s.polledAt[address] = 1+s.polls/s.steady, at
		}
		s.polls++
	}
	pdu := []byte{q.pdu[0], byte(2 * q.count)}
	for i := range q.count {
		pdu = append(pdu, byte(s.cache[q.first+i]>>8), byte(s.cache[q.first+i]))
	}
	return pdu
}

func TestNoCachingGatewayPassesOffFillerOrAnOldValue(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		within := oneOf(random, 3*time.Second, 3*time.Second, 11*time.Second)
		period := oneOf(random, 200*time.Millisecond, time.Second, time.Second, 5*time.Second, 30*time.Second)
		s := &scanner{
			order: oneOf(random, []int{99, 0, 1}, []int{99, 1, 0}), start: clock.Now().Add(-within), step: within / 1000 * time.Duration(30+random.IntN(241)),
			filler: oneOf(random, -1, 0, 0xFFFF), steady: oneOf(random, 1, 20), cache: map[int]int{}, polledAt: map[int]clock.Time{},
		}
		g.serve = s.serve
		options := fmt.Sprint("?type=uint16&nodata=none&heartbeat=holding/99&heartbeat_ms=", within.Milliseconds())
		reader := devicetest.OpenLike(t, g.network, wire.Spec{Period: period}, "modbus://gateway/holding/0"+options, "modbus://gateway/holding/1"+options).Readers[0]
		for range 10 {
			soundFrom := clock.Now()
			s.leaves = soundFrom.Add(period + millis(random, 0, 9000))
			s.returns = s.leaves.Add(millis(random, 100, oneOf(random, 2000, 40000)))
			for clock.Now() < s.returns.Add(3*within) {
				reply := reader.Read(t.Context())
				for i, r := range reply.Readings {
					age, missed := reply.Asked.Sub(s.polledAt[i]), s.polledAt[i] < s.leaves && reply.Asked >= s.returns
					if missed { // Nothing shows that a poll was lost between two beats that came in time.
						age -= 3 * s.step
					}
					switch {
					case r.Err != nil && reply.Answered < s.leaves:
						t.Fatalf("%v into a sound spell, load %d is unknown: %v", reply.Asked.Sub(soundFrom), i, r.Err)
					case r.Err != nil:
					case r.Value == float64(s.filler):
						t.Fatalf("load %d is the filler %v", i, r.Value)
					case missed && s.returns.Sub(s.leaves) > within+2*max(period, line.BeatPause(within)):
						t.Fatalf("load %d is from before an outage", i)
					case age > r.Cached || age > 2*within:
						t.Fatalf("load %d is %v old, and passes for %v", i, age, r.Cached)
					}
				}
				reader.Prepare(t.Context(), reply, clock.StartOf(reply.Answered.Sample(period)+1, period))
			}
		}
	})
}

func TestNoCachingGatewayPassesOffFillerAsAScale(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		const within = 3 * time.Second
		period, scale := oneOf(random, 200*time.Millisecond, time.Second, 5*time.Second, 30*time.Second), oneOf(random, -2, -1, 0, 1)
		s := &scanner{
			order: oneOf(random, []int{99, 0, 1}, []int{99, 1, 0}), start: clock.Now().Add(-within), step: millis(random, 90, 810),
			filler: oneOf(random, 0, 0xFFFF), fixed: map[int]int{0: 2500, 1: scale}, cache: map[int]int{},
		}
		g.serve = s.serve
		reader := devicetest.OpenLike(t, g.network, wire.Spec{Period: period}, "modbus://gateway/holding/0?type=uint16&nodata=none&scale_register=1&heartbeat=holding/99").Readers[0]
		for range 5 {
			s.leaves = clock.Now().Add(period + millis(random, 0, 9000))
			s.returns = s.leaves.Add(millis(random, 100, oneOf(random, 2000, 20000)))
			for clock.Now() < s.returns.Add(3*within) {
				reply := reader.Read(t.Context())
				if r := reply.Readings[0]; r.Err != nil && reply.Answered < s.leaves || r.Err == nil && r.Value != math.Round(2500*math.Pow10(scale)) {
					t.Fatalf("2500 with a scale of %d gave %v, %v", scale, r.Value, r.Err)
				}
				reader.Prepare(t.Context(), reply, clock.StartOf(reply.Answered.Sample(period)+1, period))
			}
		}
	})
}

func TestLoadThatFallsToZeroIsKnownAfterTwoBeatsAndHoldsUpNoOther(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		const falls = 5 * time.Second
		start := time.Now()
		g.serve = func(q query) []byte {
			if q.first == 99 {
				return q.give(int(time.Since(start).Seconds()))
			}
			pdu := q.give(640)
			if time.Since(start) >= falls {
				clear(pdu[2:4])
			}
			return pdu
		}
		for s := g.open(t, "0?heartbeat=holding/99", "1?heartbeat=holding/99"); time.Since(start) < time.Minute; time.Sleep(time.Second) {
			at := time.Since(start)
			got := s.Read()
			if devicetest.Expect(t, got[1:], 641.0); at > 0 && time.Since(start) > at+time.Millisecond {
				t.Fatalf("the read at %v waited", at)
			}
			if at > falls+3*time.Second {
				devicetest.Expect(t, got[:1], 0.0)
			}
		}
	})
}
