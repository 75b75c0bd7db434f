package modbus

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestAddressThatIsRefusedWithException4CostsNoOtherItsValue(t *testing.T) {
	for _, rtu := range []bool{false, true} {
		for _, takes := range []time.Duration{20 * time.Millisecond, 400 * time.Millisecond} {
			withGateway(t, func(t *testing.T, g *gateway) {
				g.rtu, g.serve = rtu, func(q query) []byte {
					if time.Sleep(takes); q.pdu[0] != 3 || q.count != 1 || q.first == 30 {
						return q.refuse(deviceFailure)
					}
					return q.give(0)
				}
				s := g.open(t, "10?unit=1", "20?unit=1", "30?unit=1")
				for range 100 {
					g.locked(func() { g.queries = nil })
					devicetest.Expect(t, s.Read(), 10.0, 20.0, "exception 4")
					time.Sleep(time.Second)
				}
				g.expectCounts(t, 1, 3)
			})
		}
	}
}

func TestUnitIsReadHoweverItTurnsAMarkerAway(t *testing.T) {
	for name, other := range map[string]func(*gateway, query) []byte{
		"busy":     func(_ *gateway, q query) []byte { return q.refuse(deviceBusy) },
		"checksum": func(g *gateway, q query) []byte { g.write([]byte{1, q.pdu[0] | exceptionFlag, 1, 0, 0}); return nil },
		"closing":  func(g *gateway, _ query) []byte { g.hangUp(); return nil },
	} {
		t.Run(name, func(t *testing.T) {
			withGateway(t, func(t *testing.T, g *gateway) {
				g.rtu, g.serve = name == "checksum", func(q query) []byte {
					if q.pdu[0] != 3 || q.count != 1 {
						return other(g, q)
					}
					return q.give(0)
				}
				s := g.open(t, "10?unit=1")
				for range 100 {
					devicetest.Expect(t, s.Read(), 10.0)
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// pausing is a meter that ignores a request which comes too soon after its last reply.
type pausing struct {
	// The gateway's lock guards needs and value.
	*gateway
	needs     time.Duration
	value     int
	repliedAt time.Time
}

func (p *pausing) serve(q query) []byte {
	var now pausing
	if p.locked(func() { now = *p }); time.Since(p.repliedAt) < now.needs {
		return nil
	}
	time.Sleep(20 * time.Millisecond)
	p.repliedAt = time.Now()
	return q.give(now.value)
}

func TestMeterThatNeedsAPauseIsReadEachSecond(t *testing.T) {
	for _, c := range []struct {
		ms, step int
		option   string
	}{{5, 1, "unit=1"}, {50, 1, "unit=1"}, {300, 1, "unit=1"}, {500, 0, "unit=1"}, {800, 1, "masters=one"}} {
		for _, rtu := range []bool{false, true} {
			for _, fromTheStart := range []bool{true, false} {
				t.Run(fmt.Sprint(c, rtu, fromTheStart), func(t *testing.T) {
					withGateway(t, func(t *testing.T, g *gateway) {
						meter := &pausing{gateway: g}
						g.rtu, g.serve = rtu, meter.serve
						s, inTime := g.open(t, "0?"+c.option), 0
						if !fromTheStart {
							g.settleIn(t, s, 0.0)
						}
						g.locked(func() { meter.needs = time.Duration(c.ms) * time.Millisecond })
						for start := time.Now(); time.Since(start) < 11*time.Minute; {
							due := time.Now().Add(time.Second)
							g.locked(func() { meter.value += c.step })
							got := s.Read()
							if devicetest.ExpectTrueOrUnknown(t, got, float64(meter.value)); got[0].Err == nil && time.Now().Before(due) && time.Since(start) >= time.Minute {
								inTime++
							}
							time.Sleep(time.Until(due))
						}
						if inTime < 595 {
							t.Errorf("after the first minute, %d of 600 samples came in time", inTime)
						}
					})
				})
			}
		}
	}
}

func TestPauseEndsOnceItIsNotNeeded(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		meter := &pausing{gateway: g, needs: 700 * time.Millisecond}
		g.serve = meter.serve
		s := g.open(t, "10?unit=1", "20?unit=1")
		for range 2 {
			devicetest.ExpectTrueOrUnknown(t, s.Read(), 10, 20)
		}
		g.locked(func() { meter.needs = 0 })
		for range 300 {
			devicetest.Expect(t, s.Read(), 10.0, 20.0)
		}
		began := time.Now()
		if devicetest.Expect(t, s.Read(), 10.0, 20.0); time.Since(began) > 50*time.Millisecond {
			t.Errorf("two requests of 20 ms took %v", time.Since(began))
		}
	})
}

func TestDeviceThatClosesAtEachSecondRequestIsSentNone(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			if q.connected >= 10*time.Millisecond {
				g.hangUp()
				return nil
			}
			time.Sleep(10 * time.Millisecond)
			return q.give(0)
		}
		s := g.open(t, "10?unit=1", "20?unit=1")
		for round := range 10 {
			before := g.network.Traffic().Requests
			devicetest.Expect(t, s.Read(), 10.0, 20.0)
			if made := g.network.Traffic().Requests - before; round > 1 && made != 2 {
				t.Fatalf("round %d took %d requests for two", round, made)
			}
		}
	})
}

func TestDeviceThatClosesAtEveryOtherRequestOfAnyConnectionIsRead(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		requests := 0
		g.serve = func(q query) []byte {
			if requests++; requests%2 == 0 {
				g.hangUp()
				return nil
			}
			return q.give(0)
		}
		s := g.open(t, "10?unit=1", "20?unit=1")
		for range 10 {
			devicetest.Expect(t, s.Read(), 10.0, 20.0)
		}
	})
}

func TestNoisySpellLeavesNoPause(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		if took := roundAfterNoisySpell(t, g, random); took > 500*time.Millisecond {
			t.Errorf("a minute after the repair, a round took %v", took)
		}
	}, 811130)
}

func TestKnownBugPauseOutlastsANoisySpell(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		if roundAfterNoisySpell(t, g, rand.New(rand.NewPCG(44002096, 5))) <= 500*time.Millisecond {
			t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
		}
	})
}

// roundAfterNoisySpell returns how long a round takes, a minute after the line has stopped losing requests.
func roundAfterNoisySpell(t *testing.T, g *gateway, random *rand.Rand) time.Duration {
	start, spell := time.Now(), millis(random, 60_000, 900_000)
	g.serve = func(q query) []byte {
		if time.Sleep(10 * time.Millisecond); time.Since(start) < spell && random.IntN(3) == 0 {
			return nil
		}
		return q.give(int(time.Since(start).Seconds()))
	}
	s := g.open(t, "10?unit=1", "20?unit=1")
	for ; time.Since(start) < spell+time.Minute; time.Sleep(time.Second - time.Since(start)%time.Second) {
		s.Read()
	}
	began := time.Now()
	s.Read()
	return time.Since(began)
}

func TestTimeThatARequestTakesIncludesItsPause(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = (&pausing{gateway: g, needs: 100 * time.Millisecond}).serve
		if got := devicetest.Eventually(t, g.open(t, "10?unit=1"))[0]; got.Takes < 360*time.Millisecond {
			t.Errorf("three requests of 20 ms, each with a pause of 100 ms, are said to take %v", got.Takes)
		}
	})
}

func TestDeadUnitBehindException4TakesLittleOfTheLine(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		dies := time.Now().Add(time.Minute)
		mended := dies.Add(10 * time.Minute)
		g.serve = func(q query) []byte {
			if q.unit == 1 || time.Now().Before(dies) || time.Now().After(mended) {
				return q.give(0)
			}
			time.Sleep(900 * time.Millisecond)
			return q.refuse(deviceFailure)
		}
		registers := []string{"7?unit=1"}
		for i := range 8 {
			registers = append(registers, fmt.Sprint(i, "?unit=2"))
		}
		s, samples := g.open(t, registers...), 0
		for ; time.Now().Before(mended); time.Sleep(time.Second) {
			began := time.Now()
			if devicetest.Expect(t, s.Read()[:1], 7.0); time.Since(began) > 3*time.Second {
				t.Fatalf("a round took %v", time.Since(began))
			}
			samples++
		}
		if samples < 560 {
			t.Errorf("the sound unit gave %d samples in 660 s", samples)
		}
		time.Sleep(line.LongestRest)
		devicetest.Expect(t, s.Read()[7:], 6.0, 7.0)
	})
}

func TestAddressThatIsSlowlyRefusedCostsItsNeighboursLittle(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			if q.unit == 2 && q.first <= 2 && q.first+q.count > 1 {
				time.Sleep(250 * time.Millisecond)
				return q.refuse(deviceFailure)
			}
			return q.give(0)
		}
		s, whole := g.open(t, "7?unit=1", "0?unit=2", "1?unit=2", "2?unit=2", "3?unit=2", "4?unit=2"), 0
		for range 600 {
			whole += readAround(t, s, 7, 0, 1, 2, 3, 4) / 4
		}
		if t.Log(whole); whole < 590 {
			t.Errorf("%d rounds of 600 gave all the sound values", whole)
		}
	})
}

func TestOneFaultDoesNotHurryAMeterThatNeedsAPause(t *testing.T) {
	for _, outage := range []time.Duration{time.Second, 8 * time.Second} {
		withGateway(t, func(t *testing.T, g *gateway) {
			meter, start, hurried := &pausing{gateway: g, needs: 50 * time.Millisecond}, time.Now(), 0
			g.serve = func(q query) (reply []byte) {
				if since := time.Since(start) - time.Minute; since < 0 || since >= outage {
					if reply = meter.serve(q); reply == nil && since > 0 {
						g.locked(func() { hurried++ })
					}
				}
				return reply
			}
			s := g.open(t, "10?unit=1", "20?unit=1")
			for ; time.Since(start) < 2*time.Minute; time.Sleep(time.Second - time.Since(start)%time.Second) {
				s.Read()
			}
			if devicetest.Expect(t, s.Read(), 10.0, 20.0); hurried > 0 {
				t.Errorf("after an outage of %v, %d requests came too soon", outage, hurried)
			}
		})
	}
}

// The meter serves four requests in any 800 ms, and its loads are switched every 10 s.
func TestOutvotingKeepsWithinAMetersRateLimit(t *testing.T) {
	for noise, sources := range map[int][]string{7: {"10?masters=one"}, 1: {"10?masters=one", "20?masters=one"}} {
		withGateway(t, func(t *testing.T, g *gateway) {
			var served []time.Time
			start, dropped := time.Now(), 0
			g.serve = func(q query) []byte {
				if n := len(served); n >= 4 && time.Since(served[n-4]) < 800*time.Millisecond {
					if len(sources) == 1 || time.Since(start) > 2*time.Minute {
						g.locked(func() { dropped++ })
					}
					return nil
				}
				served = append(served, time.Now())
				return q.give(int(time.Since(start).Seconds())/10%2*50000 + len(served)%noise)
			}
			for s := g.open(t, sources...); time.Since(start) < 10*time.Minute; time.Sleep(time.Second) {
				s.Read()
			}
			if dropped > 0 {
				t.Errorf("%d requests for %v were dropped", dropped, sources)
			}
		})
	}
}
