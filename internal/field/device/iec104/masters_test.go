package iec104

import (
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// sharedRTU confirms any master's interrogation at once, takes its values then, and delivers them later, in order, to the station.
// Each value is the time at which it was taken.
type sharedRTU struct {
	// numbers is 0 if no frame has the request's originator address, 1 if all but data have, and 2 if all have.
	numbers int
	habit   string
	// stampsLatest gives a delivery the originator address of the latest request, and not of its own.
	stampsLatest bool
	// A delivery takes from delay to delay+jitter.
	delay, jitter time.Duration

	g      *rtuGateway
	start  time.Time
	random *rand.Rand
	// The gateway's lock guards these.
	latest    int
	lastAsker uint8
	lastDue   time.Time
	loseNext  bool
	deadUntil time.Time
}

func (r sharedRTU) String() string {
	return fmt.Sprintf("%s/numbers=%d/%v+%v", r.habit, r.numbers, r.delay, r.jitter)
}

func (r *sharedRTU) serveOn(t *testing.T, g *rtuGateway, seed uint64) {
	r.g, r.start, r.random = g, time.Now(), rand.New(rand.NewPCG(seed, 0))
	r.lastDue, r.loseNext = time.Time{}, false
	g.serve = func(request *asdu.ASDU) []*asdu.ASDU { r.answer(t, request, false); return nil }
}

func (r *sharedRTU) send(t *testing.T, frames ...*asdu.ASDU) {
	var to *server.Session
	if r.g.locked(func() { to = r.g.newest }); to != nil {
		r.g.send(t, frames...)
	}
}

func (r *sharedRTU) answer(t *testing.T, request *asdu.ASDU, toSCADA bool) {
	dead := false
	if r.g.locked(func() { dead = time.Now().Before(r.deadUntil) }); dead {
		return
	}
	frames := replyTo(request, request.Originator*uint8(min(r.numbers, 1)), float(1, float32(time.Since(r.start).Milliseconds())))
	if request.Type == asdu.C_IC_NA_1 {
		if r.send(t, frames[0]); r.habit == "confirms twice" {
			r.send(t, frames[0])
		}
		frames = frames[1:]
	}
	if frames[0].Originator *= uint8(r.numbers / 2); toSCADA && r.habit == "ends only ours" {
		frames = frames[:1]
	}
	r.g.mu.Lock()
	defer r.g.mu.Unlock()
	r.latest, r.lastAsker = r.latest+1, request.Originator
	// The odd nanoseconds keep a delivery from coinciding with a request.
	mine, due := r.latest, time.Now().Add(r.delay+1+time.Duration(r.random.Int64N(int64(r.jitter)+1000)))
	if !due.After(r.lastDue) {
		due = r.lastDue.Add(1)
	}
	if r.lastDue = due; r.loseNext {
		r.loseNext = false
		return
	}
	time.AfterFunc(time.Until(due), func() {
		restarted := false
		r.g.locked(func() {
			if restarted = r.habit == "restarts" && r.latest != mine; r.stampsLatest {
				frames[0].Originator, frames[1].Originator = r.lastAsker*uint8(r.numbers/2), r.lastAsker
			}
		})
		if !restarted {
			r.send(t, frames...)
		}
	})
}

func (r *sharedRTU) scada(t *testing.T) {
	r.answer(t, asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation}), true)
}

func (r *sharedRTU) scadaEvery(t *testing.T, period time.Duration) {
	go func() {
		for clock.Sleep(t.Context(), period+137) {
			r.scada(t)
		}
	}()
}

// read fails the test for a value from before it was asked for.
func (r *sharedRTU) read(t *testing.T, s *devicetest.Site) (known bool) {
	t.Helper()
	reply := s.Readers[0].Read(t.Context())
	asked, got := time.Since(r.start)-reply.Answered.Sub(reply.Asked), reply.Readings[0]
	if got.Err != nil && strings.Contains(got.Err.Error(), "malformed") {
		t.Fatal(got.Err)
	}
	if got.Err == nil && got.Value < float64(asked.Milliseconds()) {
		t.Fatalf("a read at %v gave the value of %v ms", asked, got.Value)
	}
	return got.Err == nil
}

// poll reads at the start of each period, and returns the share of periods that gave a value.
func (r *sharedRTU) poll(t *testing.T, s *devicetest.Site, period time.Duration, periods int) (share float64) {
	t.Helper()
	for end := time.Now().Add(period * time.Duration(periods)); time.Now().Before(end); time.Sleep(period - time.Since(r.start)%period) {
		if r.read(t, s) {
			share += 1 / float64(periods)
		}
	}
	return share
}

func TestRTUThatConfirmsMoreInterrogationsThanItEndsIsRead(t *testing.T) {
	for _, kind := range []sharedRTU{
		{habit: "restarts", delay: 500 * time.Millisecond},
		{habit: "confirms twice", delay: 50 * time.Millisecond},
		{habit: "ends only ours", delay: 50 * time.Millisecond},
	} {
		for kind.numbers = range 3 {
			for _, scada := range []time.Duration{4300 * time.Millisecond, 10300 * time.Millisecond, time.Hour} {
				if kind.habit == "confirms twice" && kind.numbers == 0 && scada < time.Hour {
					continue // Two interrogations that overlap are the same bytes as four in a queue.
				}
				t.Run(fmt.Sprint(kind, "/", scada), func(t *testing.T) {
					withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
						r := kind
						r.serveOn(t, g, 1)
						r.scadaEvery(t, scada)
						// One that serves groups needs no declaration.
						s := numberFrom(10, g.open(t, line.Options{}, map[bool]string{true: "/1/1", false: "/1/1?overlap=restart"}[g.servesGroups]))
						r.poll(t, s, 2*time.Second, 60)
						if share := r.poll(t, s, 2*time.Second, 100); share < 0.85 {
							t.Errorf("%.2f of the periods had a value", share)
						}
					})
				})
			}
		}
	}
}

func TestGatewayThatQueuesAndSometimesLosesInterrogationsGivesNoOldValue(t *testing.T) {
	for seed := range testtool.Sample(60) {
		random := rand.New(rand.NewPCG(seed, 1))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		r := sharedRTU{habit: "queues", numbers: int(seed % 3), delay: upTo(3 * time.Second), jitter: upTo(1500 * time.Millisecond)}
		t.Run(fmt.Sprint(seed, "/", r), func(t *testing.T) {
			withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
				r.serveOn(t, g, seed)
				r.scadaEvery(t, 2*r.delay+r.jitter+time.Second+upTo(8*time.Second))
				s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
				period := time.Second + upTo(5*time.Second)
				r.poll(t, s, period, 30)
				for range 5 {
					g.locked(func() { r.loseNext = true })
					r.poll(t, s, period, 20)
				}
				if r.poll(t, s, period, 100) == 0 {
					t.Error("it was never read again")
				}
			})
		})
	}
}

func TestRTUBesideABusyMasterIsReadAgainAfterALostReply(t *testing.T) {
	for numbers := range 3 {
		withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
			r := sharedRTU{habit: "queues", numbers: numbers, delay: 50 * time.Millisecond}
			r.serveOn(t, g, 1)
			r.scadaEvery(t, 4300*time.Millisecond)
			s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
			r.poll(t, s, 2*time.Second, 10)
			g.locked(func() { r.deadUntil = time.Now().Add(20 * time.Second) })
			r.poll(t, s, 2*time.Second, 45)
			if share := r.poll(t, s, 2*time.Second, 30); share < 0.85 {
				t.Errorf("kind %d: %.2f of the periods had a value", numbers, share)
			}
		})
	}
}

func TestRequestFromBeforeTheConnectionIsNotTakenForOurs(t *testing.T) {
	for _, ask := range []string{"interrogation", "read"} {
		for numbers := range 3 {
			for _, delay := range []time.Duration{1500 * time.Millisecond, 4 * time.Second} {
				r := sharedRTU{habit: "queues", numbers: numbers, delay: delay}
				t.Run(fmt.Sprint(ask, "/", r), func(t *testing.T) {
					withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
						r.serveOn(t, g, 1)
						s := numberFrom(10, g.open(t, line.Options{}, "/1/1?ask="+ask))
						for range 2 { // The second connection knows how slow the RTU is.
							if ask == "read" {
								r.answer(t, asdu.New(asdu.CauseRequest, 1, asdu.Read{IOA: 1}), true)
							} else {
								r.scada(t)
							}
							if time.Sleep(delay - 300*time.Millisecond); !r.read(t, s) {
								t.Error("it was not read")
							}
							r.read(t, s)
							time.Sleep(2 * line.IdleLimit)
						}
					})
				})
			}
		}
	}
}

func TestInterrogationFromBeforeOurFirstOfAnRTUIsNotTakenForOurs(t *testing.T) {
	for numbers := range 3 {
		withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
			r := sharedRTU{habit: "queues", numbers: numbers, delay: 1500 * time.Millisecond}
			r.serveOn(t, g, 1)
			s := numberFrom(10, g.open(t, line.Options{}, "/1/1", "/2/1"))
			s.Readers[1].Read(t.Context())
			time.Sleep(10 * time.Second)
			r.scada(t)
			if time.Sleep(1200 * time.Millisecond); !r.read(t, s) {
				t.Error("it was not read")
			}
		})
	}
}

func TestNumberOfAnotherMastersOpenInterrogationIsNotUsed(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		r := sharedRTU{habit: "queues", numbers: 2, delay: 1500 * time.Millisecond}
		r.serveOn(t, g, 1)
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
		r.read(t, s)
		others := asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation})
		others.Originator = 12
		r.answer(t, others, true)
		if time.Sleep(1200 * time.Millisecond); !r.read(t, s) {
			t.Error("it was not read")
		}
	})
}

func TestLostReplyThatComesInsideALaterOneIsNotTaken(t *testing.T) {
	for _, numbersData := range []uint8{0, 1} {
		for at := 1; at < 3; at++ {
			for length := 2; length < 4; length++ {
				withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
					var lost []*asdu.ASDU
					requests := 0
					g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
						frames := replyTo(request, request.Originator, float(1, 7))
						frames[1].Originator *= numbersData
						switch requests++; requests {
						case 3:
							lost, frames[1].Objects[0] = frames, float(1, 900)
							return nil
						case 9:
							return slices.Insert(frames, at, lost[:length]...)
						}
						return frames
					}
					s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
					for range 12 {
						devicetest.ExpectTrueOrUnknown(t, s.Read(), 7)
						time.Sleep(time.Second)
					}
					devicetest.Expect(t, s.Read(), 7.0)
				})
			}
		}
	}
}

func TestAnotherMastersEarlierReadIsNotTaken(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		r := sharedRTU{habit: "queues", numbers: 2, delay: 1500 * time.Millisecond}
		r.serveOn(t, g, 1)
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1?ask=read"))
		for range 3 {
			if !r.read(t, s) {
				t.Error("it was not read")
			}
			r.answer(t, asdu.New(asdu.CauseRequest, 1, asdu.Read{IOA: 1}), true)
			time.Sleep(1300 * time.Millisecond)
		}
	})
}

func TestOneRTUsReplyEndsNoDoubtAboutAnother(t *testing.T) {
	for numbers := range 3 {
		withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
			r := sharedRTU{habit: "queues", numbers: numbers, delay: 3 * time.Second}
			r.serveOn(t, g, 1)
			slow := g.serve
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				if request.CommonAddr == 2 {
					return replyTo(request, request.Originator, float(1, 7))
				}
				return slow(request)
			}
			r.scada(t)
			time.Sleep(2 * time.Second)
			s := numberFrom(10, g.open(t, line.Options{}, "/1/1", "/2/1"))
			if s.Readers[1].Read(t.Context()); !r.read(t, s) {
				t.Error("it was not read")
			}
		})
	}
}

func TestOnlyTheFirstPointOfAnRTUWaitsInFullOnANewConnection(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU { return replyTo(request, 0, float(request.First().Address(), 7)) }
		s := g.open(t, line.Options{}, "/1/1?ask=read", "/1/2?ask=read")
		for i, want := range []time.Duration{line.DefaultWait, repeatsWithin} {
			began := time.Now()
			if g.servesGroups {
				want = 0
			}
			if devicetest.Expect(t, s.Readers[i].Read(t.Context()).Readings, 7.0); time.Since(began) != want {
				t.Errorf("point %d took %v", i+1, time.Since(began))
			}
			time.Sleep(2 * line.IdleLimit)
		}
	})
}

func TestGatewayThatLostInterrogationsBetweenOursIsNotTakenToRestartThem(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		r := sharedRTU{habit: "queues", delay: 1500 * time.Millisecond}
		r.serveOn(t, g, 1)
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
		for range 4 {
			r.read(t, s)
			g.locked(func() { r.loseNext = true })
			r.scada(t)
			time.Sleep(10 * time.Second)
		}
		r.read(t, s)
		r.scada(t)
		if time.Sleep(1200 * time.Millisecond); !r.read(t, s) {
			t.Error("it was not read")
		}
	})
}

func TestNumberFromAGatewayThatGaveOneTwiceEndsNoDebt(t *testing.T) {
	withGateway(t, false, func(t *testing.T, g *rtuGateway) {
		var held []*asdu.ASDU
		requests := 0
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			requests++
			frames := replyTo(request, request.Originator, float(1, float32(requests)))
			if requests == 3 {
				return append(frames, frames[1:]...)
			} else if requests >= 8 { // From here on it is one behind, under the latest number.
				frames, held = held, frames
			}
			for _, a := range frames {
				a.Originator = request.Originator
			}
			return frames
		}
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
		for i := range 12 {
			time.Sleep(time.Second)
			synctest.Wait()
			before := requests
			if r := s.Read()[0]; r.Value <= float64(before) || r.Err != nil && (i < 4 || i == 11) {
				t.Errorf("after request %d, a read gave that of %v, %v", before, r.Value, r.Err)
			}
		}
	})
}

func TestNumberThatComesTwiceWhileTheStationListensEndsNoDebt(t *testing.T) {
	withGateway(t, false, func(t *testing.T, g *rtuGateway) {
		var held []*asdu.ASDU
		requests := 0
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			requests++
			frames := replyTo(request, request.Originator, float(1, float32(requests)))
			if requests == 4 || requests == 5 {
				frames, held = nil, append(held, frames...)
			} else if requests > 5 { // Those two come under the sixth's number, and it stays one behind.
				frames, held = held, frames
			}
			for _, a := range frames {
				a.Originator = request.Originator
			}
			return frames
		}
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
		for i := range 12 {
			time.Sleep(time.Second)
			synctest.Wait()
			before := requests
			if r := s.Read()[0]; r.Value <= float64(before) || r.Err != nil && i == 11 {
				t.Errorf("after request %d, a read gave that of %v, %v", before, r.Value, r.Err)
			}
		}
	})
}

func TestGatewayThatStampsTheLatestNumberGivesNoOldValue(t *testing.T) {
	seeds := []uint64{930257, 930329, 930497, 930559, 930737, 931455, 931611} // These once failed.
	for seed := range testtool.Sample(60) {
		seeds = append(seeds, seed)
	}
	for _, seed := range seeds {
		random := rand.New(rand.NewPCG(seed, 2))
		upTo := func(most time.Duration) time.Duration { return time.Duration(random.Int64N(int64(most))) }
		r := sharedRTU{habit: "queues", stampsLatest: true, numbers: 1 + int(seed%2), delay: upTo(3 * time.Second), jitter: upTo(1500 * time.Millisecond)}
		t.Run(fmt.Sprint(seed, "/", r), func(t *testing.T) {
			withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
				r.serveOn(t, g, seed)
				r.scadaEvery(t, 2*r.delay+r.jitter+time.Second+upTo(8*time.Second))
				s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
				time.Sleep(upTo(20 * time.Second)) // An interrogation may be under way when the station connects.
				period := time.Second + upTo(5*time.Second)
				if r.poll(t, s, period, 100) == 0 {
					t.Error("it was never read")
				}
			})
		})
	}
}

func TestRestOfAnotherMastersReplyUnderOurNumberIsNotTaken(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		s := numberFrom(10, g.open(t, line.Options{}, "/1/2"))
		s.Read()
		g.send(t, replyTo(asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation}), 0, float(1, 900))[:2]...)
		rest := replyTo(asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation}), 0, float(2, 900))[1:]
		g.locked(func() {
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				own := replyTo(request, request.Originator, float(1, 7), float(2, 7))
				frames := slices.Concat(own[:1], rest)
				for _, a := range rest {
					a.Originator = request.Originator
				}
				rest = nil
				time.AfterFunc(2*time.Second, func() { g.send(t, own[1:]...) })
				return frames
			}
		})
		time.Sleep(time.Second)
		devicetest.Expect(t, s.Read(), 7.0)
	})
}

func TestNumbersOfSeveralMastersOpenInterrogationsAreNotUsed(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		r := sharedRTU{habit: "queues", numbers: 2, delay: 1500 * time.Millisecond}
		r.serveOn(t, g, 1)
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
		r.read(t, s)
		// The first round shows that the gateway gives each reply its own number.
		for _, masters := range [][]uint8{{7}, {13, 7}, {16, 15, 7}} {
			for _, originator := range masters {
				others := asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation})
				others.Originator = originator
				r.answer(t, others, true)
			}
			if time.Sleep(1200 * time.Millisecond); !r.read(t, s) {
				t.Error("it was not read")
			}
		}
	})
}

func TestRTUThatNumbersOnlyItsDataIsRead(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, 0, float(1, 7))
			frames[1].Originator = request.Originator
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1")
		for range 3 {
			devicetest.Expect(t, s.Read(), 7.0)
		}
	})
}

func TestLaterConnectionToAQuickGatewayTakesNoReplyThatItOwedFromBefore(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		owes := false
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, request.Originator, float(1, 7))
			var late bool
			if g.locked(func() { late, owes = owes, false }); !late {
				return frames
			}
			time.AfterFunc(400*time.Millisecond, func() { g.send(t, frames[1:]...) })
			return replyTo(request, request.Originator, float(1, 400))
		}
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
		devicetest.Expect(t, s.Read(), 7.0)
		time.Sleep(2 * line.IdleLimit)
		g.locked(func() { owes = true })
		readings := s.Read()
		if time.Sleep(time.Second); g.dials() != 2 || readings[0].Value == 400 {
			t.Errorf("got %+v on connection %d", readings, g.dials())
		}
	})
}

func TestLockThatCouldNotBeSignedShowsNoVisitor(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		s := g.open(t, line.Options{}, "/1/1")
		for range 3 {
			devicetest.Expect(t, s.Read(), 7.0)
			// This is what a full disk leaves.
			lock := s.Readers[0].Line.Lock
			lock.Signed = false
			testtool.Must(t, os.Truncate(lock.Held.Path(), 0))
		}
		if g.dials() != 1 {
			t.Errorf("%d connections", g.dials())
		}
	})
}

func TestUndeclaredRTUThatConfirmsMoreThanItEndsGivesNoOldValueAndIsExplained(t *testing.T) {
	for _, habit := range []string{"restarts", "confirms twice", "ends only ours"} {
		for numbers := range 3 {
			r := sharedRTU{habit: habit, numbers: numbers, delay: 500 * time.Millisecond}
			t.Run(fmt.Sprint(r), func(t *testing.T) {
				withGateway(t, false, func(t *testing.T, g *rtuGateway) {
					r.serveOn(t, g, 1)
					r.scadaEvery(t, 4300*time.Millisecond)
					s, told := numberFrom(10, g.open(t, line.Options{}, "/1/1")), captureLog(t)
					share := r.poll(t, s, 2*time.Second, 160)
					if fmt.Fprintln(told, s.Read()[0].Err); share < 0.85 && !strings.Contains(told.String(), "overlap=restart") {
						t.Errorf("%.2f of the periods had a value, and the option was not named: %s", share, told)
					}
				})
			})
		}
	}
}
