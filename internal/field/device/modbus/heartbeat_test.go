package modbus

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

const withHeartbeat = "modbus://gateway/holding/0?type=uint16&heartbeat=holding/99"

const withToggle = withHeartbeat + "&heartbeat_kind=toggle"

func declared(toggles bool) string {
	return map[bool]string{false: withHeartbeat, true: withToggle}[toggles]
}

func TestValueOnDemandIsAsOldAsItsLastHeartbeat(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		start, diesAfter := time.Now(), 5*time.Second
		g.serve = func(q query) []byte { return q.give(1 + int(min(time.Since(start), diesAfter)/(500*time.Millisecond))) }
		s := devicetest.OpenLike(t, g.network, wire.Spec{Period: 200 * time.Millisecond, Kind: wire.Live, MaxRate: 10}, withHeartbeat)
		for known := false; time.Since(start) < 10*time.Second; time.Sleep(200 * time.Millisecond) {
			r := s.Read()[0]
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
			s := devicetest.Open(t, g.network, withHeartbeat)
			devicetest.Expect(t, s.Read(), 0.0)
			load, dying = 640, true
			for range 5 {
				time.Sleep(time.Second)
				devicetest.ExpectTrueOrUnknown(t, s.Read(), 640)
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
		s := devicetest.Open(t, g.network, withHeartbeat+"&heartbeat_ms=11000")
		for period := range 5 {
			time.Sleep(time.Until(start.Add(time.Duration(period) * 20 * time.Second)))
			devicetest.Expect(t, s.Read(), 1.0)
		}
	})
}

func TestWideningOnDemandCoversARegistersStep(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		const at = "modbus://gateway/holding/"
		got := devicetest.OpenLike(t, g.network, wire.Spec{Period: time.Second, Kind: wire.Live, MaxRate: 0.25},
			at+"10?type=int16&scale=-5", at+"20?type=int16&scale=0.01", at+"30?type=float32", at+"0?type=int16&scale_register=1", at+"40?type=int16&scale=1000").Read()
		for i, want := range []time.Duration{20 * time.Second, 40 * time.Millisecond, 0, 40 * time.Second} {
			if got[i].Err != nil || got[i].Margin != want || got[i].Age != 0 {
				t.Errorf("reading %d is %+v, want the margin %v", i, got[i], want)
			}
		}
		devicetest.Expect(t, got[4:], "read it each period")
	})
}

func TestSteadyZeroIsKnownBesideAHeartbeatThatToggles(t *testing.T) {
	for _, high := range []int{1, 0xFFFF} {
		withGateway(t, func(t *testing.T, g *gateway) {
			start := time.Now()
			g.serve = func(q query) []byte {
				return q.give(q.first/99*int(time.Since(start)/(1300*time.Millisecond)%2)*high - q.first)
			}
			s := devicetest.Open(t, g.network, withToggle)
			for ; time.Since(start) < 20*time.Second; time.Sleep(500 * time.Millisecond) {
				asked := time.Now()
				if got := s.Read(); asked.Sub(start) > 5*time.Second {
					if devicetest.Expect(t, got, 0.0); time.Since(asked) >= line.BeatPause(3*time.Second) {
						t.Fatalf("the read at %v waited for the heartbeat to leave 0", asked.Sub(start))
					}
				}
			}
		})
	}
}

// A load that was ever read as 640 must not become 0, and a true 0 lasts no longer than any other last value.
func TestBlankingBesideAHeartbeatThatTogglesMakesNoNewZero(t *testing.T) {
	for _, high := range []int{1, 0xFFFF} {
		for _, fill := range []int{0, 0xFFFF} {
			for _, lastLoad := range []int{0, 640} {
				for dies := 8 * time.Second; dies < 11*time.Second; dies += 250 * time.Millisecond {
					withGateway(t, func(t *testing.T, g *gateway) {
						start, served := time.Now(), 0
						g.serve = func(q query) []byte {
							switch at := time.Since(start); {
							case at >= dies:
								return q.give(q.first/99*fill - q.first)
							case q.first == 99:
								return q.give(int(at/(1300*time.Millisecond)%2)*high - q.first)
							case at > dies-time.Second:
								served = lastLoad
							}
							return q.give(served)
						}
						s := devicetest.Open(t, g.network, withToggle)
						for ; time.Since(start) < 20*time.Second; time.Sleep(500 * time.Millisecond) {
							r := s.Read()[0]
							if at := time.Since(start); r.Err == nil && (r.Value != float64(served) || at > dies+3*time.Second) {
								t.Fatalf("at %v, a meter that last gave %d and died at %v gave %+v", at, served, dies, r)
							}
						}
					})
				}
			}
		}
	}
}

func TestBlipOfAGatewayIsNoBeat(t *testing.T) {
	// The shortest blips end between a read of the heartbeat and that of the value.
	for _, blankReplies := range []int{1, 2, 3, 4, 9} {
		for _, value := range []int{500, 0} {
			withGateway(t, func(t *testing.T, g *gateway) {
				blanks := 0
				g.serve = func(q query) []byte {
					if blanks--; blanks >= 0 {
						return q.give(-q.first)
					}
					return q.give(map[int]int{0: value, 99: 7 - 99}[q.first])
				}
				s := devicetest.Open(t, g.network, withHeartbeat)
				devicetest.Expect(t, s.Read(), "heartbeat")
				blanks = blankReplies
				for range 3 {
					devicetest.Expect(t, s.Read(), "heartbeat")
				}
			})
		}
	}
}

func TestBitsOfAllOnesMayBeFiller(t *testing.T) {
	for _, beat := range []string{"holding/99", "coil/99&heartbeat_kind=toggle"} {
		withGateway(t, func(t *testing.T, g *gateway) {
			start, closed, dead := time.Now(), byte(1), false
			g.serve = func(q query) []byte {
				beats := int(time.Since(start).Seconds())
				switch {
				case dead && q.pdu[0] == 3:
					return q.give(0xFFFF - q.first)
				case dead:
					return []byte{1, 1, 1}
				case q.pdu[0] == 3:
					return q.give(beats)
				case q.first == 99:
					return []byte{1, 1, byte(beats % 2)}
				}
				return []byte{1, 1, closed}
			}
			s := devicetest.Open(t, g.network, "modbus://gateway/coil/0?heartbeat="+beat)
			for _, closed = range []byte{1, 1, 1, 0, 0, 0} {
				devicetest.Expect(t, s.Read(), float64(closed))
				time.Sleep(time.Second)
			}
			dead = true
			devicetest.Expect(t, s.Read(), "all ones")
		})
	}
}

func TestSampleDoesNotWaitForASlowHeartbeat(t *testing.T) {
	for _, period := range []time.Duration{8 * time.Second, 12 * time.Second, 20 * time.Second, time.Minute} {
		for phase := range 10 {
			for _, c := range []struct{ cycle, withinMs int }{{1000, 11000}, {2, 11000}, {2, 21000}} {
				withGateway(t, func(t *testing.T, g *gateway) {
					start := time.Now()
					g.serve = func(q query) []byte {
						time.Sleep(20 * time.Millisecond)
						beats := (int(time.Since(start).Seconds()) + phase) / 10
						return q.give(map[int]int{0: 400, 99: beats%c.cycle - 99}[q.first])
					}
					r := devicetest.OpenLike(t, g.network, wire.Spec{Period: period}, fmt.Sprint(declared(c.cycle == 2), "&heartbeat_ms=", c.withinMs)).Readers[0]
					reply, due := r.Read(t.Context()), clock.Now().Add(period)
					for range 6 {
						r.Prepare(t.Context(), reply, due)
						turn := r.LastTurn()
						reply = r.Read(t.Context())
						if devicetest.Expect(t, reply.Readings, 400.0); reply.Answered.Sub(due) > line.LongestWaitForBeat || turn > due.Add(line.LongestWaitForBeat-period) {
							t.Fatalf("period %v, phase %d, %+v: a sample is %v late, and the turn before it %v early", period, phase, c, reply.Answered.Sub(due), due.Sub(turn))
						}
						due = due.Add(period)
					}
				})
			}
		}
	}
}

func TestSteadyCoilIsKnownBesideAToggleOnASlowLine(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 5 * time.Second} {
		withGateway(t, func(t *testing.T, g *gateway) {
			start := time.Now()
			g.serve = func(q query) []byte {
				time.Sleep(200 * time.Millisecond)
				if q.first == 99 {
					return []byte{1, 1, byte(time.Since(start) / (1300 * time.Millisecond) % 2)}
				}
				return []byte{1, 1, 1}
			}
			s := devicetest.Open(t, g.network, "modbus://gateway/coil/0?heartbeat=coil/99&heartbeat_kind=toggle")
			for i := range 100 {
				if got := s.Read(); i > 5 {
					devicetest.Expect(t, got, 1.0)
				}
				time.Sleep(period - time.Since(start)%period)
			}
		})
	}
}

func TestSteadyZeroStaysKnownWhileASlowToggleIsAwaited(t *testing.T) {
	for phase := range 7 {
		withGateway(t, func(t *testing.T, g *gateway) {
			const period = 10 * time.Second
			start := time.Now()
			g.serve = func(q query) []byte {
				time.Sleep(10 * time.Millisecond)
				return q.give(map[int]int{99: (int(time.Since(start).Seconds())+phase)/7%2 - 99}[q.first])
			}
			r := devicetest.OpenLike(t, g.network, wire.Spec{Period: period}, withToggle+"&heartbeat_ms=8000").Readers[0]
			reply, due := r.Read(t.Context()), clock.Now().Add(period)
			for i := range 20 {
				r.Prepare(t.Context(), reply, due)
				if reply, due = r.Read(t.Context()), due.Add(period); i > 2 {
					devicetest.Expect(t, reply.Readings, 0.0)
				}
			}
		})
	}
}

func TestZerosOfLongAgoDoNotVouchForFiller(t *testing.T) {
	for pause := 20 * time.Second; pause < 22*time.Second; pause += 250 * time.Millisecond {
		for stop := 6 * time.Second; stop < 8*time.Second; stop += 500 * time.Millisecond {
			withGateway(t, func(t *testing.T, g *gateway) {
				start, load, repliesLeft := time.Now(), 0, math.MaxInt
				g.serve = func(q query) []byte {
					if repliesLeft--; repliesLeft < 0 {
						return q.give(-q.first)
					}
					return q.give(map[int]int{0: load, 99: int(time.Since(start).Seconds())%2 - 99}[q.first])
				}
				s := devicetest.OpenLike(t, g.network, wire.Spec{Period: 200 * time.Millisecond, Kind: wire.Live, MaxRate: 10}, withToggle)
				for ; time.Since(start) < stop; time.Sleep(250 * time.Millisecond) {
					s.Read()
				}
				time.Sleep(pause)
				load, repliesLeft = 100, 1
				if r := s.Read()[0]; r.Err == nil {
					t.Fatalf("a meter that died at 100, %v after its last read, gave %+v", pause, r)
				}
			})
		}
	}
}

func TestFillerAndCacheInTurnAreNoBeatOfACounter(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		const dies = 5 * time.Second
		start := time.Now()
		g.serve = func(q query) []byte {
			if at := time.Since(start); q.first == 99 && (at < dies || at/time.Second%2 == 0) {
				return q.give(1 + int(min(at, dies).Seconds()) - q.first)
			}
			return q.give(-q.first)
		}
		s := devicetest.Open(t, g.network, withHeartbeat)
		for ; time.Since(start) < 30*time.Second; time.Sleep(500 * time.Millisecond) {
			if r, at := s.Read()[0], time.Since(start); at < dies && r.Err != nil || at > 2*dies && r.Err == nil {
				t.Fatalf("at %v, a meter that died at %v gave %+v", at, dies, r)
			}
		}
	})
}

func TestHeartbeatThatIsClearedBeforeTheValuesIsNoBeat(t *testing.T) {
	for name, c := range map[string]struct {
		beat         func(seconds int) int
		clearedAfter time.Duration
	}{
		"counter":        {func(n int) int { return n + 2 }, 10 * time.Second},
		"counter, early": {func(n int) int { return n + 2 }, 2 * time.Second},
		"toggle":         {func(n int) int { return (n + 1) % 2 }, 10 * time.Second},
	} {
		withGateway(t, func(t *testing.T, g *gateway) {
			const life = 10 * time.Second
			start := time.Now()
			g.serve = func(q query) []byte {
				if q.first != 99 {
					return q.give(400)
				} else if time.Since(start) > life+c.clearedAfter {
					return q.give(-99)
				}
				return q.give(c.beat(int(min(time.Since(start), life).Seconds())) - 99)
			}
			s := devicetest.Open(t, g.network, declared(name == "toggle"))
			for ; time.Since(start) < 3*life; time.Sleep(500 * time.Millisecond) {
				if r, at := s.Read()[0], time.Since(start); at < life && r.Err != nil || at > life+3*time.Second && r.Err == nil {
					t.Fatalf("%s: at %v, a meter that died at %v gave %+v", name, at, life, r)
				}
			}
		})
	}
}

func TestCounterThatGoesRoundThroughZeroBeatsThere(t *testing.T) {
	for _, round := range [][]int{{0, 1, 2, 3}, {0, 3, 2, 1}} {
		withGateway(t, func(t *testing.T, g *gateway) {
			start := time.Now()
			g.serve = func(q query) []byte {
				if q.first != 99 {
					return q.give(400)
				}
				return q.give(round[int(time.Since(start)/(2*time.Second))%4] - 99)
			}
			s := devicetest.Open(t, g.network, withHeartbeat)
			for ; time.Since(start) < time.Minute; time.Sleep(500 * time.Millisecond) {
				began := time.Now()
				if r := s.Read()[0]; began.Sub(start) > 15*time.Second && (r.Err != nil || time.Since(began) > time.Millisecond) {
					t.Fatalf("at %v it gave %+v after %v", began.Sub(start), r, time.Since(began))
				}
			}
		})
	}
}

func TestToggleThatLooksStillBetweenRareReadsLosesNoBeat(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		start := time.Now()
		g.serve = func(q query) []byte {
			if q.first != 99 {
				return q.give(400)
			}
			return q.give(int(time.Since(start)/(2*time.Second))%2 - 99)
		}
		s := devicetest.Open(t, g.network, withToggle)
		for i := range 20 {
			time.Sleep(4*time.Second + time.Duration(i)*130*time.Millisecond)
			began := time.Now()
			if r := s.Read()[0]; r.Err != nil || time.Since(began) > line.BeatsNeeded*2*time.Second+line.BeatPause(3*time.Second) {
				t.Fatalf("read %d gave %+v after %v", i, r, time.Since(began))
			}
		}
	})
}

func TestToggleThatStoppedIsNotRevivedBetweenRareReads(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		var clearedAt time.Time
		g.serve = func(q query) []byte {
			cleared := false
			if g.locked(func() { cleared = !clearedAt.IsZero() && time.Now().After(clearedAt) }); q.first != 99 {
				return q.give(400)
			} else if cleared {
				return q.give(-99)
			}
			return q.give(1 - 99)
		}
		s := devicetest.Open(t, g.network, withToggle)
		devicetest.Expect(t, s.Read(), "frozen")
		time.Sleep(time.Minute)
		g.locked(func() { clearedAt = time.Now().Add(time.Second) })
		devicetest.Expect(t, s.Read(), "frozen")
	})
}

// The meter died before the station began, so its heartbeat was never seen to count.
func TestHeartbeatThatGoesBackAndForthMustBeDeclared(t *testing.T) {
	for _, load := range []int{0, 400} {
		for phase := range 2 {
			withGateway(t, func(t *testing.T, g *gateway) {
				start := time.Now()
				g.serve = func(q query) []byte {
					cached := (int(time.Since(start).Seconds()) + phase) % 2
					return q.give(cached*map[int]int{0: load, 99: 7}[q.first] - q.first)
				}
				s := devicetest.Open(t, g.network, withHeartbeat)
				for range 10 {
					devicetest.Expect(t, s.Read(), "add heartbeat_kind=toggle")
				}
			})
		}
	}
}
