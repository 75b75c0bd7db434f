package modbus

import (
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

func withSerialServer(t *testing.T, test func(*testing.T, *gateway)) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.rtu = true
		test(t, g)
	})
}

func TestEchoedRequestIsNoReply(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.serve = func(q query) []byte {
			time.Sleep(20 * time.Millisecond)
			g.send(q.frame)
			time.Sleep(40 * time.Millisecond)
			return q.give(0)
		}
		// The echo for one of these addresses begins with a reply of the right length and checksum.
		for address := 0x200; address < 0x300; address++ {
			devicetest.Expect(t, g.open(t, fmt.Sprint(address, "?unit=1"), "20?unit=1").Read(), float64(address), 20.0)
		}
	})
}

func TestAcknowledgedRequestKeepsItsReply(t *testing.T) {
	for _, takes := range []time.Duration{800 * time.Millisecond, 7 * time.Second} {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			var readyAt time.Time
			g.serve = func(q query) []byte {
				time.Sleep(20 * time.Millisecond)
				switch {
				case q.pdu[0] != 3:
					return q.refuse(illegalFunction)
				case readyAt.IsZero():
					readyAt = time.Now().Add(takes)
					time.AfterFunc(takes, func() { g.send(frame{unit: 1, pdu: q.give(0)}) })
					return q.refuse(acknowledge)
				case time.Now().Before(readyAt):
					time.Sleep(time.Until(readyAt) + time.Millisecond)
				}
				return q.give(0)
			}
			s := g.open(t, "20?unit=1", "400?unit=1")
			devicetest.ExpectTrueOrUnknown(t, s.Read(), 20, 400)
			time.Sleep(3 * time.Second)
			devicetest.Expect(t, s.Read(), 20.0, 400.0)
		})
	}
}

func TestReplyToAnEarlierProcessIsNotTaken(t *testing.T) {
	for _, function := range []byte{3, 4} {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.serve = func(q query) []byte { time.Sleep(250 * time.Millisecond); return q.give(0) }
			g.serial <- query{frame: frame{unit: 1, pdu: []byte{function}}, first: 77, count: 1}
			s := devicetest.Open(t, g.network, "modbus://gateway/holding/20?type=uint16&framing=rtu", "modbus://gateway/input/400?type=uint16&framing=rtu")
			devicetest.Expect(t, s.Read(), 20.0, 400.0)
			before := g.network.Traffic().Requests
			devicetest.Expect(t, s.Read(), 20.0, 400.0)
			if made := g.network.Traffic().Requests - before; made != 2 {
				t.Errorf("a line that is in step took %d requests for two", made)
			}
		})
	}
}

func TestUnitThatIgnoresOtherTablesIsRead(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		lose := false
		g.serve = func(q query) []byte {
			if q.pdu[0] != 3 || lose {
				lose = false
				return nil
			}
			return q.give(0)
		}
		s := g.open(t, "20?unit=1")
		devicetest.Expect(t, s.Read(), 20.0)
		lose = true
		for began := time.Now(); s.Read()[0].Err != nil; time.Sleep(time.Second) {
			if time.Since(began) > 40*time.Second {
				t.Fatal("it is not read again after one lost reply")
			}
		}
	})
}

func TestNoMixOfFaultsOnASerialLineGivesAnotherRequestsReply(t *testing.T) {
	for seed := range testtool.Sample(30) {
		if known := readFaultyLine(t, seed); known < 400 {
			t.Errorf("seed %d: only %d of 800 reads gave a value", seed, known)
		}
	}
}

// The line's stalls made live units rest like dead ones.
func TestStallsOfALineRestNoLiveUnit(t *testing.T) {
	if known := readFaultyLine(t, 930091); known < 600 {
		t.Errorf("only %d of 800 reads gave a value", known)
	}
}

// No reply is late here, so nothing shows that the fault is the line's.
func TestKnownBugLiveUnitRestsOnAVeryFaultyLine(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		var lossy atomic.Bool
		g.serve = func(q query) []byte {
			if time.Sleep(30 * time.Millisecond); lossy.Load() && q.unit == 1 {
				return nil
			}
			return q.give(0)
		}
		s := g.open(t, "1?unit=1", "5?unit=2")
		for round := range 6 {
			lossy.Store(round >= 4)
			s.Read()
		}
		if lossy.Store(false); s.Read()[0].Err == nil {
			t.Error("two lost reads brought no rest, so the known issue can go")
		}
	})
}

// readFaultyLine returns how many of 800 reads gave a value.
// Each reply holds its address and when it was served, so an old one shows as well as another's.
func readFaultyLine(t *testing.T, seed uint64) (known int) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		random, start := rand.New(rand.NewPCG(seed, 1)), time.Now()
		g.serve = func(q query) []byte {
			pdu := q.give(int(time.Since(start).Seconds()) * 10)
			time.Sleep(30 * time.Millisecond)
			switch random.IntN(40) {
			case 0:
				return nil
			case 1:
				time.Sleep(time.Duration(random.IntN(9000)) * time.Millisecond)
			case 2:
				g.write([]byte{q.unit, q.pdu[0], 2, 0, 99, 0, 0})
				time.Sleep(200 * time.Millisecond)
			case 3:
				return q.refuse(deviceBusy)
			case 4:
				g.send(frame{unit: q.unit, pdu: q.refuse(acknowledge)})
				time.Sleep(800 * time.Millisecond)
			case 5:
				g.hangUp()
				time.Sleep(200 * time.Millisecond)
			}
			return pdu
		}
		s := g.open(t, "1?unit=1", "3?unit=1", "5?unit=2", "7?unit=2")
		for range 200 {
			for i, reader := range s.Readers {
				asked := int(time.Since(start).Seconds())
				if r := reader.Read(t.Context()).Readings[0]; r.Err == nil {
					if known++; int(r.Value)%10 != 2*i+1 || int(r.Value)/10 < asked {
						t.Fatalf("seed %d: register %d gave %v at %d s", seed, 2*i+1, r.Value, asked)
					}
				}
			}
			time.Sleep(time.Second)
		}
	})
	return known
}

func TestCheckAndStationTakeTurnsOnASerialLine(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.toAll, g.network.Options.Dir = true, t.TempDir()
		g.serve = func(q query) []byte { time.Sleep(100 * time.Millisecond); return q.give(0) }
		check := newNetwork(line.Options{Dir: g.network.Options.Dir, Visitor: true})
		check.Dialer = g
		var both sync.WaitGroup
		for want, s := range map[float64]*devicetest.Site{20: g.open(t, "20?unit=1"), 400: devicetest.Open(t, check, "modbus://gateway/holding/400?type=uint16&framing=rtu")} {
			both.Go(func() {
				for range 20 {
					devicetest.Expect(t, s.Read(), want)
				}
			})
		}
		both.Wait()
	})
}

func TestIgnoredBlockLeavesItsNeighbourMostOfASerialLine(t *testing.T) {
	for _, period := range []time.Duration{time.Second, 10 * time.Second, 30 * time.Second} {
		for _, addresses := range [][]int{{7, 100}, {100, 7}} {
			withSerialServer(t, func(t *testing.T, g *gateway) {
				mendedAt := time.Now().Add(time.Hour)
				g.serve = func(q query) []byte {
					if q.pdu[0] != 3 || q.first > 7 && time.Now().Before(mendedAt) {
						return nil
					}
					return q.give(0)
				}
				var both sync.WaitGroup
				for _, address := range addresses {
					s := g.open(t, fmt.Sprint(address, "?unit=1"))
					both.Go(func() {
						var known time.Duration
						for ; time.Now().Before(mendedAt); time.Sleep(period) {
							got := s.Read()
							if devicetest.ExpectTrueOrUnknown(t, got, float64(address)); got[0].Err == nil {
								known += period
							}
						}
						if address == 7 && known < 48*time.Minute {
							t.Errorf("order %v, period %v: the live block was known for %v of an hour", addresses, period, known)
						}
						for ; s.Read()[0].Err != nil; time.Sleep(period) {
							if time.Since(mendedAt) > 8*time.Minute {
								t.Errorf("order %v, period %v: block %d does not return", addresses, period, address)
								return
							}
						}
					})
					time.Sleep(time.Millisecond)
				}
				both.Wait()
			})
		}
	}
}

func TestSerialReplyAfterManyWaitsIsNotTaken(t *testing.T) {
	for late := 11 * time.Second; late < 2*time.Minute; late += 7 * time.Second {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			stallsAt := time.Now().Add(time.Minute)
			readyAt := stallsAt.Add(late)
			g.serve = func(q query) []byte {
				if q.pdu[0] != 3 {
					return nil
				}
				if time.Sleep(40 * time.Millisecond); time.Now().After(stallsAt) {
					time.Sleep(time.Until(readyAt))
				}
				return q.give(0)
			}
			s := g.open(t, "20?unit=1", "400?unit=1", "800?unit=1")
			for ; time.Since(readyAt) < 20*time.Second; time.Sleep(time.Second) {
				devicetest.ExpectTrueOrUnknown(t, s.Read(), 20, 400, 800)
			}
			devicetest.Expect(t, s.Read(), 20.0, 400.0, 800.0)
		})
	}
}

func TestUnitThatASecondSerialMasterReadsIsUnknownUntilThatStops(t *testing.T) {
	for offset := time.Duration(0); offset < 1200*time.Millisecond; offset += 30 * time.Millisecond {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.serve = func(q query) []byte { time.Sleep(100 * time.Millisecond); return q.give(0) }
			s := g.settleIn(t, g.open(t, "20?unit=1", "20?unit=2"), 20.0, 20.0)
			stopsAt := time.Now().Add(time.Minute)
			time.AfterFunc(offset, func() {
				for ; time.Now().Before(stopsAt); time.Sleep(230 * time.Millisecond) {
					g.serial <- query{frame: frame{unit: 1, pdu: []byte{3}}, first: 400, count: 1}
				}
			})
			for ; time.Until(stopsAt) > 2*time.Second; time.Sleep(time.Second) {
				devicetest.ExpectTrueOrUnknown(t, s.Read(), 20, 20)
			}
			devicetest.Expect(t, s.Read(), "another master", 20.0)
			for ; time.Since(stopsAt) < 65*time.Second; time.Sleep(time.Second) {
				devicetest.ExpectTrueOrUnknown(t, s.Read(), 20, 20)
			}
			devicetest.Expect(t, s.Read(), 20.0, 20.0)
		})
	}
}

func TestTwoStationsReadAUnitThatIgnoresOtherTables(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.toAll, g.network.Options.Dir = true, t.TempDir()
		g.serve = func(q query) []byte {
			if time.Sleep(40 * time.Millisecond); q.pdu[0] != 3 {
				return nil
			}
			return q.give(0)
		}
		first, second := g.open(t, "20?unit=1"), devicetest.Open(t, g.process(false), "modbus://gateway/holding/400"+onSerialLine)
		for round := range 20 {
			began := time.Now()
			devicetest.Expect(t, first.Read(), 20.0)
			if devicetest.Expect(t, second.Read(), 400.0); round > 0 && time.Since(began) > 300*time.Millisecond {
				t.Fatalf("round %d took %v", round, time.Since(began))
			}
		}
	})
}

func TestLateReplyDoesNotPutOffTheRestOfAUnitThatDies(t *testing.T) {
	// waits is how many requests the dead unit gets, if its neighbour replied late so many rounds before the death.
	waits := func(before int32) (asked int32) {
		withGateway(t, func(t *testing.T, g *gateway) {
			const death = 20
			var round, unanswered atomic.Int32
			var wasLate atomic.Bool
			g.serve = func(q query) []byte {
				switch time.Sleep(10 * time.Millisecond); {
				case q.unit == 3 && round.Load() >= death:
					unanswered.Add(1)
					return nil
				case q.unit == 2 && round.Load() == death-before && !wasLate.Swap(true):
					time.Sleep(1500 * time.Millisecond)
				}
				return q.give(0)
			}
			s := g.open(t, "1?unit=3", "1000?unit=3", "2000?unit=3", "1?unit=2", "1?unit=1")
			for ; round.Load() < death+8; round.Add(1) {
				s.Read()
				time.Sleep(time.Second)
			}
			asked = unanswered.Load()
		})
		return asked
	}
	usual := waits(100)
	for _, before := range []int32{10, 1, 0} {
		if got := waits(before); got > usual+1 {
			t.Errorf("after a late reply %d rounds before, the dead unit was awaited %d times, and otherwise %d", before, got, usual)
		}
	}
}
