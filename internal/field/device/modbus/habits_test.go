package modbus

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestReplyHandedToTheNextConnectionIsNotTakenForAnotherRegister(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			if q.first == 20 {
				g.hangUp()
			}
			time.Sleep(time.Second)
			return q.give(0)
		}
		devicetest.Expect(t, g.open(t, "20?unit=1", "400?unit=1").Read(), "EOF", 400.0)
		g.expectCounts(t, 2, 5) // The unit is new and owes a reply, so its first value takes a marker and three reads.
	})
}

func TestTransactionNumbersDoNotRepeat(t *testing.T) {
	framing, seen := newTCPFraming(), map[uint16]bool{}
	for range 1 << 16 {
		var request frame
		framing.encode(&request)
		seen[request.transaction] = true
	}
	if len(seen) != 1<<16 {
		t.Errorf("65,536 requests had %d numbers", len(seen))
	}
}

func TestLateRTUReplyIsNotTakenForAnotherRegister(t *testing.T) {
	// The first reply on a new line is late. Values come as soon as it has, and not before.
	withSerialServer(t, func(t *testing.T, g *gateway) {
		delay, start := 7*time.Second, time.Now()
		g.serve = func(q query) []byte { time.Sleep(delay); delay = 30 * time.Millisecond; return q.give(0) }
		s := g.open(t, "20?unit=1", "400?unit=1")
		if devicetest.Expect(t, s.Read(), 20.0, 400.0); time.Since(start) < 7*time.Second || time.Since(start) > 8*time.Second {
			t.Errorf("the first values took %v", time.Since(start))
		}
		// The same for the reply to a read itself.
		delay = 7 * time.Second
		devicetest.Expect(t, s.Read(), "no reply", 400.0)
		devicetest.Expect(t, g.open(t, "400?unit=1").Read(), 400.0)
		devicetest.Expect(t, s.Read(), 20.0, 400.0)
	})
	for _, late := range []time.Duration{7 * time.Second, 12 * time.Second, 17 * time.Second} {
		withGateway(t, func(t *testing.T, g *gateway) {
			g.rtu = true
			s := g.open(t, "20?unit=1", "400?unit=1")
			devicetest.Expect(t, s.Read(), 20.0, 400.0)
			delay := late
			g.serve = func(q query) []byte { time.Sleep(delay); delay = 30 * time.Millisecond; return q.give(0) }
			devicetest.Expect(t, s.Readers[0].Read(t.Context()).Readings, "no reply")
			for due := time.Now().Add(late - line.DefaultWait); time.Now().Before(due); {
				if got := s.Readers[1].Read(t.Context()).Readings; time.Now().Before(due) {
					devicetest.Expect(t, got, "no reply")
				} else {
					devicetest.Expect(t, got, 400.0)
				}
			}
			for range 5 {
				devicetest.Expect(t, s.Readers[1].Read(t.Context()).Readings, 400.0)
				devicetest.Expect(t, s.Read(), 20.0, 400.0)
			}
		})
	}
}

func TestIgnoredBlockTakesATenthOfTheLineAndReturns(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		mendedAt := time.Now().Add(time.Hour)
		g.serve = func(q query) []byte {
			if q.first > 7 && time.Now().Before(mendedAt) {
				return nil
			}
			return q.give(0)
		}
		s, good := g.open(t, "7?unit=1", "100?unit=1"), 0
		for ; time.Now().Before(mendedAt); time.Sleep(time.Second) {
			if s.Read()[0].Err == nil {
				good++
			}
		}
		if good < 3600*89/100 {
			t.Errorf("the live block gave %d samples in an hour", good)
		}
		time.Sleep(line.LongestRest)
		devicetest.Expect(t, s.Read(), 7.0, 100.0)
	})
}

func TestConnectionThatIsOneReplyBehindIsReplaced(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		var held frame
		g.serve = func(q query) []byte {
			if q.connected < time.Second {
				return q.give(0)
			}
			if held.pdu != nil {
				g.send(held)
			}
			held = q.frame
			held.pdu = q.give(0)
			return nil
		}
		s := g.open(t, "7?unit=1")
		g.settleIn(t, s, 7.0)
		time.Sleep(2 * time.Second)
		devicetest.Expect(t, s.Read(), "no reply")
		devicetest.Expect(t, s.Read(), 7.0)
	})
}

func TestDamagedRTUReplyIsAskedForAgain(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.rtu = true
		damaged := false
		g.serve = func(q query) []byte {
			if damaged || q.pdu[0] != 3 {
				return q.give(0)
			}
			damaged = true
			g.write([]byte{1, 3, 2, 0, 99, 0, 0})
			return nil
		}
		devicetest.Expect(t, g.open(t, "20?unit=1").Read(), 20.0)
	})
}

func TestReplyWhoseUnitIsDamagedCostsNoWait(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		s, damaged := g.settleIn(t, g.open(t, "20?unit=1"), 20.0), false
		g.serve = func(q query) []byte {
			if damaged {
				return q.give(0)
			}
			damaged = true
			g.write([]byte{9, 3, 2, 0, 20, 0, 0})
			return nil
		}
		devicetest.Expect(t, s.Read(), 20.0)
	})
}

func TestPassingFaultsCostNoConnection(t *testing.T) {
	for name, habit := range map[string]func(q query, served int) []byte{
		"quiet after connecting": func(q query, _ int) []byte {
			if q.connected < 3*time.Second {
				return nil
			}
			return q.give(0)
		},
		"busy two times in three": func(q query, served int) []byte {
			if served%3 != 0 {
				return q.refuse(deviceBusy)
			}
			return q.give(0)
		},
		"first read fails": func(q query, served int) []byte {
			if served == 1 {
				return q.refuse(unitIsSilent)
			}
			return q.give(0)
		},
	} {
		t.Run(name, func(t *testing.T) {
			withGateway(t, func(t *testing.T, g *gateway) {
				served := 0
				g.serve = func(q query) []byte { served++; return habit(q, served) }
				s := g.open(t, "7?unit=1")
				s.Read()
				devicetest.Expect(t, s.Read(), 7.0)
				g.expectCounts(t, 1, served)
			})
		})
	}
}

func TestDeadUnitsTakeATenthOfTheLineAndReturn(t *testing.T) {
	for name, dead := range map[string]func(query) []byte{
		"silent":    func(query) []byte { return nil },
		"exception": func(q query) []byte { time.Sleep(2 * time.Second); return q.refuse(unitIsSilent) },
	} {
		t.Run(name, func(t *testing.T) {
			withGateway(t, func(t *testing.T, g *gateway) {
				mendedAt := time.Now().Add(time.Hour)
				g.serve = func(q query) []byte {
					if q.unit > 1 && time.Now().Before(mendedAt) {
						return dead(q)
					}
					return q.give(0)
				}
				s, good := g.open(t, "7?unit=1", "7?unit=2", "7?unit=3"), 0
				for ; time.Now().Before(mendedAt); time.Sleep(time.Second) {
					if s.Read()[0].Err == nil {
						good++
					}
				}
				if good < 3600*89/100 {
					t.Errorf("the live unit gave %d samples in an hour", good)
				}
				time.Sleep(line.LongestRest)
				devicetest.Expect(t, s.Read(), 7.0, 7.0, 7.0)
			})
		})
	}
}

func TestUnitsReturnAtOnceAfterAnOutageOfTheWholeLine(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		s := g.open(t, "7?unit=1", "7?unit=2")
		s.Read()
		mendedAt := time.Now().Add(time.Minute)
		g.serve = func(q query) []byte {
			if time.Now().Before(mendedAt) {
				time.Sleep(500 * time.Millisecond)
				return q.refuse(unitIsSilent)
			}
			return q.give(0)
		}
		for time.Now().Before(mendedAt) {
			s.Read()
		}
		devicetest.Expect(t, s.Read(), 7.0, 7.0)
	})
}

func TestSlowUnitOnAFastLineGetsALongerWait(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			time.Sleep(time.Duration(q.unit-1) * 2400 * time.Millisecond)
			return q.give(0)
		}
		s := g.open(t, "7?unit=1", "7?unit=2")
		s.Read()
		for range 5 {
			time.Sleep(10 * time.Second)
			devicetest.Expect(t, s.Read(), 7.0, 7.0)
		}
	})
}

func TestConnectionThatHasGoneSilentIsReplaced(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			if q.connected > time.Second {
				return nil
			}
			return q.give(0)
		}
		s := g.settleIn(t, g.open(t, "7?unit=1"), 7.0)
		time.Sleep(time.Minute)
		devicetest.Expect(t, s.Read(), 7.0)
		g.expectCounts(t, 2, 3) // A marker follows the silence.
	})
}

func TestLimitOnTheSizeOfAReadIsLearnt(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			if q.count > 32 {
				return q.refuse(illegalValue)
			}
			return q.give(0)
		}
		var registers []string
		var want []any
		for i := range 100 {
			registers, want = append(registers, fmt.Sprint(i, "?unit=1")), append(want, float64(i))
		}
		s := g.open(t, registers...)
		devicetest.Expect(t, s.Read(), want...)
		g.expectCounts(t, 1, 3+2*4+4) // Each first value is confirmed, and the reply that a new unit owes costs four.
		devicetest.Expect(t, s.Read(), want...)
		g.expectCounts(t, 1, 3+2*4+4+4)
	})
}

func TestPassingExceptionSplitsNoRequestForLong(t *testing.T) {
	for _, refusals := range []int{1, 3, 40, 1000} {
		withGateway(t, func(t *testing.T, g *gateway) {
			served := 0
			g.serve = func(q query) []byte {
				if served++; served <= refusals {
					return q.refuse(deviceFailure)
				}
				return q.give(0)
			}
			var registers []string
			for i := range 20 {
				registers = append(registers, fmt.Sprint(i, "?unit=1"))
			}
			s := g.open(t, registers...)
			for ; served <= refusals; time.Sleep(time.Second) {
				s.Read()
			}
			time.Sleep(line.ShortestRefusal)
			s.Read()
			before := served
			if s.Read(); served != before+1 {
				t.Errorf("after %d refusals, a read took %d requests", refusals, served-before)
			}
		})
	}
}

func TestValuesBehindAStoppedHeartbeatAreUnknown(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		start, stopsAfter := time.Now(), 200*time.Second
		g.serve = func(q query) []byte {
			if q.first == 99 {
				return q.give(int(min(time.Since(start), stopsAfter).Seconds()))
			}
			return q.give(0)
		}
		s := g.open(t, "7?heartbeat=holding/99")
		for _, pause := range []time.Duration{0, time.Second, time.Second, time.Minute} {
			time.Sleep(pause)
			devicetest.Expect(t, s.Read(), 7.0)
		}
		// The register has changed since the last read, but long ago.
		time.Sleep(3 * time.Minute)
		devicetest.Expect(t, s.Read(), "frozen")
		devicetest.Expect(t, g.open(t, "7?heartbeat=holding/99").Read(), "frozen")
	})
}

func TestLateSerialReplyThatAGatewayWrapsInTheNextIsNotTaken(t *testing.T) {
	for _, says := range []bool{true, false} {
		withGateway(t, func(t *testing.T, g *gateway) {
			var late []byte
			requests := 0
			g.serve = func(q query) (pdu []byte) {
				if requests++; requests != 3 {
					if pdu, late = late, nil; pdu == nil {
						pdu = q.give(0)
					}
					return pdu
				}
				if late = q.give(0); says {
					pdu = q.refuse(unitIsSilent)
				}
				return pdu
			}
			s := g.open(t, "20?unit=1", "400?unit=1")
			for range 3 {
				devicetest.ExpectTrueOrUnknown(t, s.Read(), 20, 400)
			}
			devicetest.Expect(t, s.Read(), 20.0, 400.0)
		})
	}
}

func TestUnitThatNeedsAPauseIsReadAgainAfterALostReply(t *testing.T) {
	for _, says := range []bool{true, false} {
		for _, pause := range []time.Duration{150 * time.Millisecond, 1500 * time.Millisecond} {
			withGateway(t, func(t *testing.T, g *gateway) {
				var repliedAt time.Time
				requests := 0
				g.serve = func(q query) (pdu []byte) {
					if requests++; requests != 3 && time.Since(repliedAt) >= pause {
						repliedAt, pdu = time.Now(), q.give(0)
					} else if says {
						pdu = q.refuse(unitIsSilent)
					}
					return pdu
				}
				s := g.open(t, "20?unit=1")
				for range 100 {
					devicetest.ExpectTrueOrUnknown(t, s.Read(), 20)
					time.Sleep(2 * time.Second)
				}
				devicetest.Expect(t, s.Read(), 20.0)
			})
		}
	}
}

// The gateway gives its unit 900 ms, and takes whatever comes in that time for the reply.
func TestLateReplyAndThenASlowOneCrossNoValues(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		type coming struct {
			at  time.Time
			pdu []byte
		}
		var queue []coming
		var delays []time.Duration
		g.serve = func(q query) []byte {
			queue = slices.DeleteFunc(queue, func(c coming) bool { return !c.at.After(time.Now()) })
			from, delay := time.Now(), 20*time.Millisecond
			if len(queue) > 0 {
				from = queue[len(queue)-1].at
			}
			g.locked(func() {
				if len(delays) > 0 {
					delay, delays = delays[0], delays[1:]
				}
			})
			queue = append(queue, coming{from.Add(delay), q.give(0)})
			if time.Sleep(min(time.Until(queue[0].at), 900*time.Millisecond)); time.Now().Before(queue[0].at) {
				return q.refuse(unitIsSilent)
			}
			return queue[0].pdu
		}
		s := g.open(t, "20?unit=1", "400?unit=1", "800?unit=1")
		for _, slow := range []time.Duration{200 * time.Millisecond, 850 * time.Millisecond} {
			devicetest.Expect(t, s.Read(), 20.0, 400.0, 800.0)
			g.locked(func() { delays = []time.Duration{time.Second, slow} })
			devicetest.ExpectTrueOrUnknown(t, s.Read(), 20, 400, 800)
			time.Sleep(time.Minute)
		}
	})
}

func TestPauseAfterABlockThatIsNeverAnsweredDoesNotGrow(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			if time.Sleep(100 * time.Millisecond); q.first == 20 {
				return q.refuse(unitIsSilent)
			}
			return q.give(0)
		}
		s := g.open(t, "20?unit=1", "400?unit=1")
		for range 20 {
			began := time.Now()
			if devicetest.Expect(t, s.Read(), "exception 11", 400.0); time.Since(began) > time.Second {
				t.Fatalf("a round took %v", time.Since(began))
			}
			time.Sleep(4 * time.Second)
		}
	})
}
