package modbus

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// serialUnit replies in order, behind a gateway that takes whatever comes while it waits for the reply.
type serialUnit struct {
	// patience is how long the gateway waits. It then gives exception 11 if it says.
	patience time.Duration
	says     bool
	// filters says that the gateway drops a reply of another function.
	filters bool
	// others is what the unit does about a table that is not holding.
	others string
	// takes returns a negative time for a request that is lost.
	takes func(query) time.Duration

	start time.Time
	// steadyFrom, unless it is zero, is when the values stopped changing.
	steadyFrom time.Duration
	queue      []serialReply
}

type serialReply struct {
	at  time.Time
	pdu []byte
}

func eachSerialUnit(t *testing.T, test func(*testing.T, *gateway, *serialUnit)) {
	for _, others := range []string{"gives", "refuses", "ignores"} {
		for habits := range 4 {
			u := serialUnit{patience: 900 * time.Millisecond, says: habits&1 > 0, filters: habits&2 > 0, others: others}
			t.Run(fmt.Sprint(others, " says=", u.says, " filters=", u.filters), func(t *testing.T) {
				withGateway(t, func(t *testing.T, g *gateway) {
					g.serve, u.start = u.serve, time.Now()
					test(t, g, &u)
				})
			})
		}
	}
}

// tick is in each value, so that an old one shows as well as another's.
func (u *serialUnit) tick() int {
	return int(cmp.Or(u.steadyFrom, time.Since(u.start)) / (200 * time.Millisecond))
}

func (u *serialUnit) serve(q query) []byte {
	from, until := time.Now(), time.Now().Add(u.patience)
	u.queue = slices.DeleteFunc(u.queue, func(r serialReply) bool { return !r.at.After(from) })
	if len(u.queue) > 0 {
		from = u.queue[len(u.queue)-1].at
	}
	pdu, other := q.give(10*u.tick()), q.pdu[0] != 3
	if other && u.others == "refuses" {
		pdu = q.refuse(illegalFunction)
	}
	if !other || u.others != "ignores" {
		if takes := u.takes(q); takes >= 0 {
			u.queue = append(u.queue, serialReply{from.Add(takes), pdu})
		}
	}
	for _, r := range u.queue {
		if !r.at.After(until) && (!u.filters || r.pdu[0]&^exceptionFlag == q.pdu[0]) {
			time.Sleep(time.Until(r.at))
			return r.pdu
		}
	}
	if time.Sleep(time.Until(until)); u.says {
		return q.refuse(unitIsSilent)
	}
	return nil
}

// round reads registers 1, 3 and 5, and returns how many were known.
func (u *serialUnit) round(t *testing.T, s *devicetest.Site) (known int) {
	t.Helper()
	for i, reader := range s.Readers {
		asked := u.tick()
		if r := reader.Read(t.Context()).Readings[0]; r.Err == nil {
			if known++; int(r.Value)%10 != 2*i+1 || int(r.Value)/10 < asked {
				t.Fatalf("register %d gave %v at tick %d", 2*i+1, r.Value, asked)
			}
		}
	}
	return known
}

func TestUnitThatIsLateSeveralTimesCrossesNoValues(t *testing.T) {
	for _, ms := range [][]int{{1100, 600}, {1100, 1100, 300}, {1100, 1500, 500, 500}, {2100, 600, 600, 600}, {1100, 1100, 1100, 1100, 800}} {
		eachSerialUnit(t, func(t *testing.T, g *gateway, u *serialUnit) {
			delays := slices.Concat([]int{20, 20, 20}, ms)
			u.takes = func(query) time.Duration {
				takes := 20
				if len(delays) > 0 {
					takes, delays = delays[0], delays[1:]
				}
				return time.Duration(takes) * time.Millisecond
			}
			s, known := g.open(t, "1?unit=1", "3?unit=1", "5?unit=1"), 0
			for range 30 {
				known = u.round(t, s)
				time.Sleep(time.Second)
			}
			u.steadyFrom = time.Since(u.start) // A change would be confirmed by another request.
			u.round(t, s)
			before := g.network.Traffic().Requests
			if u.round(t, s); known != 3 || g.network.Traffic().Requests != before+3 {
				t.Errorf("long after %v, %d are known, by %d requests", ms, known, g.network.Traffic().Requests-before)
			}
		})
	}
}

func TestNoMixOfDelaysBehindAGatewayGivesAnotherRequestsReply(t *testing.T) {
	for seed := range testtool.Sample(10) {
		eachSerialUnit(t, func(t *testing.T, g *gateway, u *serialUnit) {
			random, troubled := rand.New(rand.NewPCG(seed, 1)), 0
			u.takes = func(query) time.Duration {
				if troubled--; random.IntN(40) == 0 {
					troubled = random.IntN(6)
				}
				if troubled <= 0 {
					return 20 * time.Millisecond
				}
				return time.Duration(random.IntN(2200)-200) * time.Millisecond
			}
			s, known := g.open(t, "1?unit=1", "3?unit=1", "5?unit=1"), 0
			for range 100 {
				known += u.round(t, s)
				time.Sleep(time.Second)
			}
			if known < 150 {
				t.Errorf("seed %d: only %d of 300 reads gave a value", seed, known)
			}
		})
	}
}

func TestBlockThatIsNeverAnsweredLeavesItsNeighboursKnown(t *testing.T) {
	eachSerialUnit(t, func(t *testing.T, g *gateway, u *serialUnit) {
		u.patience = 100 * time.Millisecond
		u.takes = func(q query) time.Duration {
			if q.first == 5 {
				return -1
			}
			return 20 * time.Millisecond
		}
		s, known := g.open(t, "1?unit=1", "3?unit=1", "5?unit=1"), 0
		for range 200 {
			known += u.round(t, s)
			time.Sleep(time.Second)
		}
		if known < 380 {
			t.Errorf("only %d of 400 reads gave a value", known)
		}
	})
}

func TestGatewayThatStaysOneReplyBehindCrossesNoValues(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		held := query{frame: frame{pdu: []byte{3}}}.refuse(unitIsSilent)
		g.serve = func(q query) (pdu []byte) {
			pdu, held = held, q.give(0)
			return pdu
		}
		s := g.open(t, "20?unit=1", "400?unit=1")
		devicetest.Expect(t, s.Read(), "exception 11", 400.0)
		for range 30 {
			devicetest.Expect(t, s.Read(), 20.0, 400.0)
			time.Sleep(time.Second)
		}
	})
}

// The unit has ignored other tables for a while. It then stalls for three of the gateway's waits, and is slow.
func TestUnitThatIsThreeRepliesBehindCrossesNoValues(t *testing.T) {
	for stall := 2000; stall <= 4000; stall += 200 {
		for _, slow := range []int{300, 400, 480} {
			withGateway(t, func(t *testing.T, g *gateway) {
				u := &serialUnit{patience: 500 * time.Millisecond, says: true, filters: true, others: "ignores", start: time.Now()}
				var delays []int
				u.takes = func(query) (takes time.Duration) {
					g.locked(func() {
						if takes = 40 * time.Millisecond; len(delays) > 0 {
							takes, delays = time.Duration(delays[0])*time.Millisecond, delays[1:]
						}
					})
					return takes
				}
				g.serve = u.serve
				s := g.open(t, "1?unit=1", "3?unit=1", "5?unit=1", "7?unit=1")
				for _, trouble := range [][]int{{-1}, {-1}, {-1}, append([]int{stall}, slices.Repeat([]int{slow}, 12)...)} {
					g.locked(func() { delays = trouble })
					for range 8 {
						u.round(t, s)
						time.Sleep(500 * time.Millisecond)
					}
				}
				if known := u.round(t, s); known != 4 {
					t.Errorf("long after a stall of %d ms, %d are known", stall, known)
				}
			})
		}
	}
}

func TestLateReplyToAnotherMasterOfAGatewayIsNotTaken(t *testing.T) {
	for _, changes := range []int{0, 1} {
		withGateway(t, func(t *testing.T, g *gateway) {
			requests, base := 0, 0
			g.serve = func(q query) []byte {
				if requests++; requests%7 == 0 || requests%7 == 3 {
					return q.give(380)
				}
				return q.give(base)
			}
			s := g.open(t, "20?unit=1")
			for range 50 {
				base += changes
				devicetest.Expect(t, s.Read(), float64(20+base))
			}
		})
	}
}

func TestOnlyAChangeThatHoldsStillCostsASecondRequest(t *testing.T) {
	for name, c := range map[string]struct{ perRead, perRequest, most int }{"steady": {0, 0, 310}, "stepping": {1, 0, 620}, "restless": {0, 1, 330}} {
		withGateway(t, func(t *testing.T, g *gateway) {
			value := 0
			s := g.settleIn(t, g.open(t, "0?unit=1"), 0.0)
			g.serve = func(q query) []byte { value += c.perRequest; return q.give(value) }
			for range 310 {
				value += c.perRead
				got := s.Read()
				devicetest.Expect(t, got, float64(value))
			}
			if len(g.queries) > c.most {
				t.Errorf("310 reads of a %s value took %d requests", name, len(g.queries))
			}
		})
	}
}

func TestOnlyMasterReadsAChangeOnce(t *testing.T) {
	for _, rtu := range []bool{false, true} {
		withGateway(t, func(t *testing.T, g *gateway) {
			value := 0
			g.rtu, g.serve = rtu, func(q query) []byte { time.Sleep(60 * time.Millisecond); return q.give(value) }
			s := g.open(t, "0?masters=one")
			for value = range 10 {
				got := s.Read()
				if devicetest.Expect(t, got, float64(value)); got[0].Takes.Round(time.Millisecond) != 60*time.Millisecond+map[bool]time.Duration{true: lookFor}[rtu] {
					t.Errorf("a request of 60 ms is said to take %v", got[0].Takes)
				}
			}
			g.expectCounts(t, 1, 2+10) // The reply that a new unit may owe costs two.
		})
	}
}

func TestUnitThatWasDeadForADayIsSoonReadAgain(t *testing.T) {
	for _, rtu := range []bool{false, true} {
		for _, markers := range []exception{0, illegalAddress} {
			withGateway(t, func(t *testing.T, g *gateway) {
				dead := false
				g.rtu, g.serve = rtu, func(q query) []byte {
					if dead {
						return q.refuse(unitIsSilent)
					} else if markers != 0 && (q.count != 1 || q.pdu[0] != 3) {
						return q.refuse(markers)
					}
					return q.give(0)
				}
				s := g.settleIn(t, g.open(t, "20?unit=1", "400?unit=1"), 20.0, 400.0)
				dead = true
				for range 24 * 60 {
					s.Read()
					time.Sleep(time.Minute)
				}
				dead = false
				before := g.network.Traffic().Requests
				devicetest.Expect(t, s.Read(), 20.0, 400.0)
				t.Logf("rtu=%v, markers get exception %d: %d requests", rtu, markers, g.network.Traffic().Requests-before)
			})
		}
	}
}

func TestUnitThatIgnoresEveryMarkerIsRepeatedUntilItIsTooFarBehind(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.network.Options.Dir = t.TempDir()
		lose := false
		g.serve = func(q query) []byte {
			if q.count != 1 || q.pdu[0] != 3 {
				return q.refuse(unitIsSilent)
			} else if lose {
				lose = false
				return q.refuse(unitIsSilent)
			}
			return q.give(0)
		}
		s := g.open(t, "20?unit=1")
		for range mostRequests - 3 {
			lose = true
			s.Read()
			devicetest.Expect(t, s.Read(), 20.0)
		}
		var got []line.Reading
		for range 3 {
			lose = true
			s.Read()
			got = s.Read()
		}
		devicetest.Expect(t, got, "restart the unit and its gateway")
		_, path, _ := strings.Cut(got[0].Err.Error(), "then delete ")
		testtool.Must(t, os.Remove(path))
		devicetest.Expect(t, devicetest.Eventually(t, s), 20.0)
	})
}

func TestDeviceThatClosesAfterEachReplyIsRead(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		start := time.Now()
		g.serve = func(q query) []byte {
			if q.connected < time.Millisecond {
				time.Sleep(10 * time.Millisecond)
				q.pdu = q.give(int(time.Since(start) / time.Minute))
				g.send(q.frame)
				g.hangUp()
			}
			return nil
		}
		s := g.open(t, "20?unit=1", "400?unit=1")
		for minute := range 20 {
			devicetest.Expect(t, s.Read(), float64(20+minute), float64(400+minute))
			time.Sleep(time.Minute)
		}
	})
}
