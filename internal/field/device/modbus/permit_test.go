package modbus

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

type permit struct{ ended, wary, neighboured atomic.Bool }

func (p *permit) MayAsk() bool { return !p.ended.Load() }
func (p *permit) IsWary() bool { return p.wary.Load() }

func (p *permit) HasNeighbours() bool { return p.neighboured.Load() }

// openPermitted opens registers behind a serial server, which state sole_master.
func (g *gateway) openPermitted(t *testing.T, p *permit, registers ...string) *devicetest.Site {
	g.rtu = true
	for i, r := range registers {
		registers[i] = "modbus://gateway/holding/" + r + "?type=uint16&framing=rtu"
	}
	s := devicetest.OpenLike(t, g.network, wire.Spec{Period: time.Second, Assume: "sole_master"}, registers...)
	for _, r := range s.Readers {
		r.Permit = p
	}
	return s
}

// A new unit's first read takes several requests, and the lease ends during each in turn.
func TestNoRequestLeavesOnceTheLeaseHasEnded(t *testing.T) {
	for last := range 3 {
		withGateway(t, func(t *testing.T, g *gateway) {
			p, served := new(permit), 0
			p.ended.Store(last == 0)
			g.serve = func(q query) []byte {
				if served++; served == last {
					p.ended.Store(true)
				}
				return q.give(0)
			}
			s := g.openPermitted(t, p, "100")
			s.Read()
			devicetest.Expect(t, s.Read(), "another process may be reading")
			g.expectCounts(t, min(last, 1), last)
		})
	}
}

// wake has another process's requests join the queue of the serial line. Each has a function, and an address.
func (g *gateway) wake(requests ...[2]int) {
	for _, r := range requests {
		g.serial <- query{frame: frame{unit: 1, pdu: []byte{byte(r[0])}}, first: r[1], count: 1}
	}
}

func TestWaryStationTakesNoReplyOfAProcessThatWakes(t *testing.T) {
	eachSeed(t, func(t *testing.T, g *gateway, random *rand.Rand) {
		p, wakeAt, served := new(permit), 20+random.IntN(20), 0
		p.wary.Store(true)
		g.serve = func(q query) []byte {
			if served++; served == wakeAt {
				g.wake([][2]int{{3, 300}, {3, 300}, {oneOf(random, 3, 4), 100}}[:1+random.IntN(3)]...) // The last may be its marker.
			}
			time.Sleep(50 * time.Millisecond)
			return q.give(0)
		}
		s, known := g.openPermitted(t, p, "100", "200", "300", "400"), 0
		for range 60 {
			known = 0
			for i, r := range s.Read() {
				if r.Err == nil {
					if known++; r.Value != float64(100+100*i) {
						t.Fatalf("%d was read as %v", 100+100*i, r.Value)
					}
				}
			}
			time.Sleep(time.Second)
		}
		if known < 4 {
			t.Error("the unit does not come back")
		}
	})
}

// Both repeats then bring the other process's register, which is no further off than the value often moves.
func TestWaryStationTakesNoQueuedRepliesThatLookLikeAChange(t *testing.T) {
	for wakeAt := 150; wakeAt < 156; wakeAt++ {
		withGateway(t, func(t *testing.T, g *gateway) {
			p, served := new(permit), 0
			var round atomic.Int32 // The gateway may still be serving the other process when a round ends.
			p.wary.Store(true)
			g.serve = func(q query) []byte {
				if served++; served == wakeAt {
					g.wake([2]int{3, 106}, [2]int{3, 106})
				}
				time.Sleep(20 * time.Millisecond)
				return q.give(4 * int(round.Load()%2))
			}
			for s := g.openPermitted(t, p, "100"); round.Load() < 120; round.Add(1) {
				if r := s.Read()[0]; r.Err == nil && r.Value > 104 || r.Err != nil && round.Load() == 119 {
					t.Fatalf("after a waking at request %d, round %d gave %+v", wakeAt, round.Load(), r)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestWaryStationReadsAMeterThatJumps(t *testing.T) {
	for _, markers := range []string{"answers", "refuses", "ignores", "ignores long"} {
		withGateway(t, func(t *testing.T, g *gateway) {
			p, round := new(permit), 0
			p.wary.Store(true)
			value := func() int { return 5000*(round/10%2) + round%3 }
			g.serve = func(q query) []byte {
				time.Sleep(20 * time.Millisecond)
				switch isMarker := q.pdu[0] != 3 || q.count != 1; {
				case isMarker && markers == "refuses":
					return q.refuse(2)
				case isMarker && markers == "ignores", q.count > 1 && markers == "ignores long":
					return nil
				}
				return q.give(value())
			}
			for s := g.openPermitted(t, p, "0"); round < 100; round++ {
				if r := s.Read()[0]; r.Value != float64(value()) && (r.Err == nil || !strings.HasPrefix(markers, "ignores") || round > 50) {
					t.Fatalf("a unit that %s markers gave %+v in round %d", markers, r, round)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

// The process that wakes takes the serial server's only connection, and leaves its requests in the queue.
func TestWaryStationTakesNoQueuedRepliesAcrossAClosedConnection(t *testing.T) {
	for wakeAt := 150; wakeAt < 156; wakeAt++ {
		for _, closesAfter := range []int{0, 1, 2, 3} {
			withGateway(t, func(t *testing.T, g *gateway) {
				p, served := new(permit), 0
				var round atomic.Int32
				p.wary.Store(true)
				g.serve = func(q query) []byte {
					if served++; served == wakeAt {
						g.wake([2]int{3, 106}, [2]int{3, 106})
					}
					if time.Sleep(20 * time.Millisecond); served == wakeAt+closesAfter {
						time.AfterFunc(time.Millisecond, g.hangUp)
					}
					return q.give(4 * int(round.Load()%2))
				}
				for s := g.openPermitted(t, p, "100"); round.Load() < 120; round.Add(1) {
					if r := s.Read()[0]; r.Err == nil && r.Value > 104 || r.Err != nil && round.Load() == 119 {
						t.Fatalf("after a waking at request %d and a close %d later, round %d gave %+v", wakeAt, closesAfter, round.Load(), r)
					}
					time.Sleep(time.Second)
				}
			})
		}
	}
}

func TestWaryStationReadsAUnitThatFailsItsMarkersInAnyWay(t *testing.T) {
	for _, habit := range []string{"closes after each", "closes at 2", "closes at 3", "closes at 4", "closes", "busy", "busy at first", "fails", "working", "wrong length"} {
		t.Run(habit, func(t *testing.T) {
			withGateway(t, func(t *testing.T, g *gateway) {
				p, dials, served, markers := new(permit), 0, 0, 0
				var round atomic.Int32
				p.wary.Store(true)
				g.serve = func(q query) []byte {
					time.Sleep(20 * time.Millisecond)
					g.locked(func() {
						if g.dials > dials {
							dials, served = g.dials, 0
						}
					})
					if served++; habit == "closes after each" {
						time.AfterFunc(time.Millisecond, g.hangUp)
					} else if habit == fmt.Sprint("closes at ", served) {
						g.hangUp()
						return nil
					}
					if q.pdu[0] == 3 && q.first == 0 && q.count <= 2 { // So only the shortest marker is answered.
						return q.give(int(round.Load()))
					}
					switch markers++; {
					case habit == "closes":
						g.hangUp()
						return nil
					case habit == "busy", habit == "busy at first" && markers%2 == 1:
						return q.refuse(deviceBusy)
					case habit == "fails":
						return q.refuse(deviceFailure)
					case habit == "working":
						return q.refuse(acknowledge)
					case habit == "wrong length":
						q.count += 20
						return q.give(0)
					}
					return q.refuse(2)
				}
				for s := g.openPermitted(t, p, "0"); round.Load() < 60; round.Add(1) {
					if r := s.Read()[0]; r.Value != float64(round.Load()) && (r.Err == nil || round.Load() > 25) {
						t.Fatalf("round %d gave %+v", round.Load(), r)
					}
					time.Sleep(time.Second)
				}
			})
		})
	}
}

// The replies have the same bytes, at the same times, as those of a meter whose value has changed a little.
func TestKnownBugWaryStationTakesRepliesThatDoNotStandOut(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		p, round, strays := new(permit), 0, 0
		p.wary.Store(true)
		g.serve = func(q query) []byte {
			time.Sleep(20 * time.Millisecond)
			if strays--; strays >= 0 { // The unit hears only the other process.
				return q.give(110)
			}
			return q.give(100 + 4*(round%2))
		}
		s := g.openPermitted(t, p, "0")
		for ; round < 50; round++ {
			s.Read()
			time.Sleep(time.Second)
		}
		if strays = 2; s.Read()[0].Value != 110 {
			t.Error("the bug is fixed: remove this test and its known issue")
		}
	})
}

// Another process polls a second unit, whose late reply the gateway hands on. It is no further off than the value often moves.
func TestWaryStationTakesNoLateReplyOfANeighbouringUnit(t *testing.T) {
	for strayAt := 100; strayAt < 106; strayAt++ {
		withGateway(t, func(t *testing.T, g *gateway) {
			p, served := new(permit), 0
			p.wary.Store(true)
			p.neighboured.Store(true)
			g.serve = func(q query) []byte {
				time.Sleep(20 * time.Millisecond)
				if served++; served == strayAt {
					return q.give(12)
				}
				return q.give(2 * (served % 5))
			}
			s := devicetest.OpenLike(t, g.network, wire.Spec{Period: time.Second, Assume: "sole_master"}, "modbus://gateway/holding/0?type=uint16")
			s.Readers[0].Permit = p
			for round := range 120 {
				if r := s.Read()[0]; r.Err != nil || r.Value > 8 {
					t.Fatalf("with a stray at request %d, round %d gave %+v", strayAt, round, r)
				}
				time.Sleep(time.Second)
			}
		})
	}
}

func TestTakeoverAloneCostsAGatewaysRestlessBlockFewRequests(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		p, served := new(permit), 0
		p.wary.Store(true)
		g.serve = func(q query) []byte {
			time.Sleep(20 * time.Millisecond)
			served++
			return q.give(served)
		}
		s := devicetest.OpenLike(t, g.network, wire.Spec{Period: time.Second, Assume: "sole_master"}, "modbus://gateway/holding/0?type=uint16")
		s.Readers[0].Permit = p
		for range 100 {
			s.Read()
			time.Sleep(time.Second)
		}
		if requests := g.network.Traffic().Requests; requests > 130 {
			t.Errorf("100 reads took %d requests", requests)
		}
	})
}
