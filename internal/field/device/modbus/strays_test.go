package modbus

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

// A unit falls silent for good. The replies that it owed come in a row, at any later time, in place of its neighbour's.
func TestRepliesUnderAnotherUnitsNumberMayBeSeveralAndLate(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		dead, moves, takes := false, random.IntN(2), millis(random, 1, oneOf(random, 10, 200))
		served, after, strays := 0, 0, 0
		g.serve = func(q query) []byte {
			time.Sleep(takes)
			if served++; q.unit == 1 && dead {
				return nil
			}
			if after--; after < 0 && strays > 0 {
				strays--
				return query{frame: q.frame, first: 100, count: 1}.give(1000)
			}
			return q.give(1000*int(q.unit) + moves*served%50)
		}
		masters := oneOf(random, "&masters=one", "")
		s := g.open(t, "100?unit=1"+masters, "100?unit=2"+masters, "200?unit=2"+masters)
		for round, comesIn := 0, 5+random.IntN(60); round < comesIn+10; round++ {
			if dead = round >= 5; round == comesIn {
				after, strays = random.IntN(6), 1+random.IntN(4)
			}
			if readAround(t, s, 1100, 2100, 2200) < 2 {
				t.Fatal("the sound unit is unknown")
			}
		}
	}, 5510368, 5510769, 5511697)
}

// Now and then the station's reply is lost, and the reply to another master's read comes in its place.
func TestSecondMastersReplyIsNotTaken(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		noise, takes, masters := oneOf(random, 1, 50), oneOf(random, 10, 300), oneOf(random, "?masters=one", "?masters=any")
		after := -1
		g.rtu = random.IntN(2) == 0
		g.serve = func(q query) []byte {
			time.Sleep(time.Duration(takes) * time.Millisecond)
			if after--; after == 0 {
				return q.give(5000)
			}
			return q.give(random.IntN(noise))
		}
		s := g.open(t, "100"+masters, "200"+masters)
		for round := range 80 {
			if round%10 == 9 {
				after = 1 + random.IntN(6)
			}
			if readAround(t, s, 100, 200) < 2 {
				t.Fatal("the unit is unknown")
			}
		}
	}, 5510322, 5511024, 5511266)
}

func TestOrdinaryMetersAreSeldomReadAgain(t *testing.T) {
	for name, move := range map[string]func(*rand.Rand) float64{
		"noisy":  func(r *rand.Rand) float64 { return 10 * r.NormFloat64() },
		"uneven": func(r *rand.Rand) float64 { return 10 * r.ExpFloat64() * oneOf(r, -1.0, 1) },
		"slow":   func(r *rand.Rand) float64 { return float64(r.IntN(20) / 19) },
	} {
		withGateway(t, func(t *testing.T, g *gateway) {
			random, values := rand.New(rand.NewPCG(1, 2)), make([]float64, 20)
			g.serve = func(q query) []byte {
				pdu := q.give(0)
				for i := 0; i < q.count && q.count == len(values); i++ {
					binary.BigEndian.PutUint16(pdu[2+2*i:], uint16(30000+values[i]))
				}
				return pdu
			}
			var registers []string
			for i := range values {
				registers = append(registers, fmt.Sprint(i, "?masters=one"))
			}
			s := g.open(t, registers...)
			for range 2000 {
				for i := range values {
					values[i] += move(random)
				}
				s.Read()
			}
			if t.Log(name, len(g.queries)); len(g.queries) > 2100 {
				t.Errorf("2000 reads of 20 %s values took %d requests", name, len(g.queries))
			}
		})
	}
}

// Eight meters share a line, and some load of each is switched every few seconds. A round should still fit in its second,
// except for the few in which all values are read three times because the dead meter has just been asked for its own.
func TestSwitchedLoadsDoNotOverfillALine(t *testing.T) {
	for name, c := range map[string]struct {
		takes        time.Duration
		noise, every int
		dead         uint8
	}{
		"all are sound": {100 * time.Millisecond, 1, 2, 0},
		"one is dead":   {70 * time.Millisecond, 5, 5, 8},
	} {
		run := func(t *testing.T, g *gateway) {
			var loads [9][20]int
			random, round, late := rand.New(rand.NewPCG(1, 2)), 0, time.Duration(0)
			missedIn := 0
			g.serve = func(q query) []byte {
				if time.Sleep(c.takes); q.unit == c.dead && round >= 10 {
					if q.count == len(loads[0]) {
						missedIn = round
					}
					return q.refuse(unitIsSilent)
				}
				pdu := q.give(0)
				for i := 0; i < q.count && q.count == len(loads[0]); i++ {
					binary.BigEndian.PutUint16(pdu[2+2*i:], uint16(loads[q.unit][i]+random.IntN(c.noise)))
				}
				return pdu
			}
			var registers []string
			for i := range 8 * 20 {
				registers = append(registers, fmt.Sprint(i%20, "?masters=one&unit=", 1+i/20))
			}
			for s := g.open(t, registers...); round < 160; round++ {
				for unit := range loads {
					if round >= 100 && random.IntN(c.every) == 0 {
						loads[unit][random.IntN(20)] ^= 256
					}
				}
				began := time.Now()
				if s.Read(); round >= max(100, missedIn+7) {
					late += max(0, time.Since(began)-time.Second)
				}
				time.Sleep(time.Second - time.Since(began))
			}
			if t.Log(late); late > 3*time.Second {
				t.Errorf("60 rounds ran over by %v", late)
			}
		}
		t.Run(name, func(t *testing.T) { withGateway(t, run) })
	}
}

// Reads follow each other with no pause, so the line has no spare time.
func TestFullLineBelievesNoStrayThatJumpsAndSoonBelievesAStep(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		noise, level, stray := oneOf(random, 1, 20), 0, 0
		g.serve = func(q query) []byte {
			time.Sleep(100 * time.Millisecond)
			defer func() { stray = 0 }()
			return q.give(level + stray + random.IntN(noise))
		}
		s, unknown := g.open(t, "100?masters=one"), 0
		for round := range 200 {
			switch {
			case round%10 == 9:
				stray = oneOf(random, 5000, 40000)
			case round%50 == 23, round > 181 && round < 187:
				level += 1000
			}
			r := s.Read()[0]
			if unknown++; r.Err == nil {
				unknown = 0
			}
			if off := r.Value - float64(100+level); unknown > 1 || off < 0 || off >= float64(noise) {
				t.Fatalf("round %d gave %v, %v at a level of %d", round, r.Value, r.Err, level)
			}
		}
	})
}

// strayWithinTheNoise counts how often one is believed, after a first stray of that value.
func strayWithinTheNoise(t *testing.T, first int) (believed int) {
	withGateway(t, func(t *testing.T, g *gateway) {
		random, stray := rand.New(rand.NewPCG(1, 2)), 0
		g.serve = func(q query) []byte {
			time.Sleep(20 * time.Millisecond)
			defer func() { stray = 0 }()
			return q.give(cmp.Or(stray, 1000+random.IntN(600)))
		}
		s := g.open(t, "0?masters=any")
		for round := range 200 {
			if round%10 == 9 {
				stray, first = first, 990
			}
			if r := s.Read()[0]; r.Err != nil {
				t.Fatal(r.Err)
			} else if r.Value < 1000 {
				believed++
			}
			time.Sleep(time.Second)
		}
	})
	return believed
}

func TestLineThatHasShownAStrayOutvotesSmallOnes(t *testing.T) {
	if n := strayWithinTheNoise(t, 30000); n > 0 {
		t.Errorf("%d strays were believed", n)
	}
}

func TestKnownBugStrayWithinTheNoiseIsBelievedUntilOneStandsOut(t *testing.T) {
	if strayWithinTheNoise(t, 990) == 0 {
		t.Error("no stray was believed, so the known issue can go")
	}
}

// The stray is from a meter of the same kind, so it looks like a load that was switched.
func TestKnownBugFullLineBelievesAStrayThatJumps(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		stray := false
		g.serve = func(q query) []byte {
			time.Sleep(100 * time.Millisecond)
			pdu := q.give(0)
			if stray {
				binary.BigEndian.PutUint16(pdu[2:], 5000)
			}
			stray = false
			return pdu
		}
		s := g.open(t, "100?masters=one", "101?masters=one", "102?masters=one")
		for round := range 30 {
			if stray = round%10 == 9; s.Read()[0].Value == 5000 {
				return
			}
		}
		t.Error("no stray was believed, so the known issue can go")
	})
}

func TestMovingValueOnDemandIsReadTwiceAndBothAreBounded(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		const rate = 50
		start, strayIn, truth := time.Now(), 0, 0
		g.serve = func(q query) []byte {
			time.Sleep(900 * time.Millisecond)
			value := 1000 + int(30*time.Since(start).Seconds())
			if strayIn--; strayIn == 0 {
				return q.give(value + oneOf(random, -40, 40))
			}
			truth = value
			return q.give(value)
		}
		s := devicetest.OpenLike(t, g.network, wire.Spec{Period: time.Second, Kind: wire.Live, MaxRate: rate}, "modbus://gateway/holding/0?type=uint16")
		for round := range 50 {
			r := s.Read()[0]
			if r.Err != nil || math.Abs(r.Value-float64(truth)) > rate*r.Margin.Seconds() {
				t.Fatalf("a value of %d was read as %+v", truth, r)
			}
			// The second read also ends the debt with which a unit begins.
			if len(g.queries) > 2*(round+1)+min(round, 1) {
				t.Fatalf("%d reads took %d requests", round+1, len(g.queries))
			}
			strayIn = random.IntN(3)
			time.Sleep(5 * time.Second)
		}
	})
}

// believesStrays reports whether a restless value takes so many large strays in a row, in that round.
func believesStrays(t *testing.T, masters string, round, strays int, trip time.Duration) (believed bool) {
	withGateway(t, func(t *testing.T, g *gateway) {
		served, left := 0, 0
		g.serve = func(q query) []byte {
			time.Sleep(trip)
			if served++; left > 0 && q.count == 1 {
				left--
				return q.give(5000)
			}
			return q.give(served)
		}
		s := g.open(t, "0?masters="+masters)
		for range round {
			readAround(t, s, 0)
		}
		left = strays
		believed = s.Read()[0].Value == 5000
	})
	return believed
}

const quickLine, slowLine = 20 * time.Millisecond, 100 * time.Millisecond

func TestStrayAmongTheFirstReadingsIsNotTaken(t *testing.T) {
	for masters, trips := range map[string][]time.Duration{"any": {0, quickLine, slowLine}, "one": {0, quickLine}} {
		for _, trip := range trips {
			for round := range 6 {
				if believesStrays(t, masters, round, 1, trip) {
					t.Errorf("with masters=%s and trips of %v, it was believed in round %d", masters, trip, round)
				}
			}
		}
	}
}

func TestQuickLineOutvotesTwoStraysInOneRead(t *testing.T) {
	for _, masters := range []string{"any", "one"} {
		if believesStrays(t, masters, 10, 2, 0) || believesStrays(t, masters, 10, 2, quickLine) {
			t.Errorf("they were believed with masters=%s", masters)
		}
	}
}

func TestKnownBugEarlyStrayIsBelievedUnderOneMaster(t *testing.T) {
	if !believesStrays(t, "one", 2, 1, slowLine) {
		t.Error("it was not believed, so the known issue can go")
	}
}

func TestKnownBugTwoStraysInOneReadAreBelieved(t *testing.T) {
	if !believesStrays(t, "any", 10, 2, slowLine) || !believesStrays(t, "any", 10, 3, quickLine) {
		t.Error("they were not believed, so the known issue can go")
	}
}

func TestNoiseOnAQuickLineDoesNotWidenAReadOnDemand(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		g.serve = func(q query) []byte {
			time.Sleep(20 * time.Millisecond)
			return q.give(6000 + random.IntN(200))
		}
		s := devicetest.OpenLike(t, g.network, wire.Spec{Period: time.Second, Kind: wire.Live, MaxRate: 500}, "modbus://gateway/holding/0?type=uint16")
		for range 50 {
			if r := s.Read()[0]; r.Err != nil || r.Age+r.Margin > 100*time.Millisecond {
				t.Fatalf("it was read as %+v", r)
			}
			time.Sleep(time.Second)
		}
	})
}
