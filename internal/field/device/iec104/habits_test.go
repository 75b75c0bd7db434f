package iec104

import (
	"context"
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/otfabric/go-iec104/apci"
	"github.com/otfabric/go-iec104/asdu"
	"github.com/otfabric/go-iec104/server"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// rtuGateway plays the habits of RTUs and their gateways, on a fake clock. It serves one request at a time,
// and gives each reply to whichever connection is the newest.
type rtuGateway struct {
	devicetest.OneHost
	dir      string
	accepted chan net.Conn
	closed   chan struct{}
	// servesGroups passes the interrogation of a group on to serve. Otherwise it is refused at once.
	servesGroups bool
	close        func()
	// assume is what open states of the sources.
	assume string

	mu sync.Mutex
	// serve may sleep.
	serve func(request *asdu.ASDU) []*asdu.ASDU
	// admit may close a connection, or wrap it.
	admit  func(net.Conn) net.Conn
	conns  []net.Conn
	newest *server.Session
}

const rtuAddress = "rtu:2404"

func withRTUGateway(t *testing.T, test func(*testing.T, *rtuGateway)) {
	t.Run("groups", func(t *testing.T) { withGateway(t, true, test) })
	t.Run("no groups", func(t *testing.T) { withGateway(t, false, test) })
}

func withGateway(t *testing.T, servesGroups bool, test func(*testing.T, *rtuGateway)) {
	synctest.Test(t, func(t *testing.T) {
		g := &rtuGateway{servesGroups: servesGroups, dir: t.TempDir(), accepted: make(chan net.Conn), closed: make(chan struct{}), admit: func(c net.Conn) net.Conn { return c }}
		g.close = sync.OnceFunc(func() { close(g.closed) })
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU { return replyTo(request, request.Originator, float(1, 7)) }
		requests := make(chan *asdu.ASDU, 1000)
		outstation := testtool.MustGet(server.New(server.HandlerFunc(func(s *server.Session, request *asdu.ASDU) {
			g.locked(func() { g.newest = s })
			if isMarker(request) && !g.servesGroups {
				_ = s.Negative(request)
				return
			}
			requests <- request
		}), server.WithParams(apci.Params{W: 1})))
		go func() { _ = outstation.Serve(g) }()
		go func() {
			for request := range requests {
				var serve func(*asdu.ASDU) []*asdu.ASDU
				g.locked(func() { serve = g.serve })
				g.send(t, serve(request)...)
			}
		}()
		t.Cleanup(func() { _ = outstation.Close(); close(requests); time.Sleep(time.Hour) })
		test(t, g)
	})
}

func isMarker(request *asdu.ASDU) bool {
	interrogation, is := request.First().(asdu.Interrogation)
	return is && interrogation.Qualifier != asdu.QOIStation
}

func (g *rtuGateway) send(t *testing.T, frames ...*asdu.ASDU) {
	for _, a := range frames {
		var s *server.Session
		g.locked(func() { s = g.newest })
		_ = s.Send(t.Context(), a)
	}
}

func (g *rtuGateway) locked(f func()) {
	g.mu.Lock()
	defer g.mu.Unlock()
	f()
}

func (g *rtuGateway) Accept() (net.Conn, error) {
	select {
	case conn := <-g.accepted:
		return conn, nil
	case <-g.closed:
		return nil, net.ErrClosed
	}
}

func (g *rtuGateway) Close() error { g.close(); return nil }

func (*rtuGateway) Addr() net.Addr { return &net.TCPAddr{} }

func (g *rtuGateway) DialContext(context.Context, string, string) (net.Conn, error) {
	near, far := net.Pipe()
	g.locked(func() { far = g.admit(far); g.conns = append(g.conns, far) })
	g.accepted <- far
	return near, nil
}

func (g *rtuGateway) dials() (n int) {
	g.locked(func() { n = len(g.conns) })
	return n
}

func (g *rtuGateway) open(t *testing.T, o line.Options, objects ...string) *devicetest.Site {
	o.Dir, o.FirstConnections = g.dir, []string{rtuAddress}
	n := newNetwork(o)
	n.Dialer = g
	for i, object := range objects {
		objects[i] = "iec104://" + rtuAddress + object
	}
	return devicetest.OpenLike(t, n, wire.Spec{Period: time.Second, Assume: g.assume}, objects...)
}

func replyTo(request *asdu.ASDU, originator uint8, objects ...asdu.InformationObject) (frames []*asdu.ASDU) {
	if request.Type == asdu.C_RD_NA_1 {
		frames = append(frames, asdu.New(asdu.CauseRequest, request.CommonAddr, objects[0]))
	} else {
		frames = append(frames, asdu.New(asdu.CauseActivationCon, request.CommonAddr, request.First()))
		for _, object := range objects {
			frames = append(frames, asdu.New(request.First().(asdu.Interrogation).Qualifier.Cause(), request.CommonAddr, object))
		}
		frames = append(frames, asdu.New(asdu.CauseActivationTerm, request.CommonAddr, request.First()))
	}
	for _, a := range frames {
		a.Originator = originator
	}
	return frames
}

// eachRTU runs a test for both kinds of request, and for RTUs that give back the originator address, 0, or their own.
func eachRTU(t *testing.T, test func(t *testing.T, g *rtuGateway, object string, reply func(*asdu.ASDU, float32) []*asdu.ASDU)) {
	for _, ask := range []string{"read", "interrogation"} {
		for name, originator := range map[string]func(uint8) uint8{
			"echo": func(n uint8) uint8 { return n }, "zero": func(uint8) uint8 { return 0 }, "own": func(uint8) uint8 { return 200 },
		} {
			t.Run(ask+"/"+name, func(t *testing.T) {
				withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
					test(t, g, "/1/1?ask="+ask, func(request *asdu.ASDU, value float32) []*asdu.ASDU {
						return replyTo(request, originator(request.Originator), float(1, value))
					})
				})
			})
		}
	}
}

// numberFrom keeps a request's number from meeting another's by chance.
func numberFrom(n uint8, s *devicetest.Site) *devicetest.Site {
	s.Readers[0].Line.Protocol.(*outstation).rtus.firstNumber = n
	return s
}

func TestRTUReplyRepeatedOnTheNextConnectionIsNotTaken(t *testing.T) {
	eachRTU(t, func(t *testing.T, g *rtuGateway, object string, reply func(*asdu.ASDU, float32) []*asdu.ASDU) {
		var kept []*asdu.ASDU
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if g.dials() == 1 {
				kept = append(kept, reply(request, 900)...)
				return nil
			}
			frames := slices.Concat(kept, reply(request, 100))
			kept = nil
			return frames
		}
		killed := numberFrom(10, g.open(t, line.Options{}, object))
		devicetest.Expect(t, killed.Read(), "no reply")
		killed.Close()
		s := numberFrom(20, g.open(t, line.Options{}, object))
		devicetest.Expect(t, s.Read(), 100.0)
		began := time.Now()
		if devicetest.Expect(t, s.Read(), 100.0); time.Since(began) > 0 {
			t.Error("a read that was in no doubt had to wait")
		}
	})
}

func TestRTUReplyThatAGatewayPassesOnLateIsNotTaken(t *testing.T) {
	for _, late := range []time.Duration{7 * time.Second, 17 * time.Second} {
		eachRTU(t, func(t *testing.T, g *rtuGateway, object string, reply func(*asdu.ASDU, float32) []*asdu.ASDU) {
			start, held := time.Now(), false
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				frames := reply(request, float32(time.Since(start).Milliseconds()))
				if time.Sleep(50 * time.Millisecond); !held && time.Since(start) > 5*time.Second {
					held = true
					time.Sleep(late)
				}
				return frames
			}
			s := numberFrom(10, g.open(t, line.Options{}, object))
			for ; time.Since(start) < time.Minute; time.Sleep(time.Second) {
				reply := s.Readers[0].Read(t.Context())
				asked := time.Since(start) - reply.Answered.Sub(reply.Asked)
				if r := reply.Readings[0]; r.Err == nil && r.Value < float64(asked.Milliseconds()) || r.Err != nil && asked > 40*time.Second {
					t.Fatalf("a read at %v gave %v ms, %v", asked, r.Value, r.Err)
				}
			}
		})
	}
}

func TestRTUThatIgnoresNumberedRequestsIsRead(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if request.Originator != 0 {
				return nil
			}
			return replyTo(request, 0, float(1, 7))
		}
		s := g.open(t, line.Options{}, "/1/1")
		devicetest.Expect(t, s.Read(), "no reply")
		devicetest.Expect(t, s.Read(), 7.0)
	})
}

func TestRTUAddressWithTwoTypesIsUnknownButAParameterIsNoType(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			return replyTo(request, request.Originator, float(1, 640), float(2, 7), asdu.SinglePoint{IOA: 1, Value: true}, asdu.ParameterFloat{IOA: 2, Value: 1})
		}
		devicetest.Expect(t, g.open(t, line.Options{}, "/1/1", "/1/2").Read(), "two types", 7.0)
	})
}

func TestDeadRTUBehindAGatewayTakesATenthOfTheLineAndReturns(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		mendedAt := time.Now().Add(time.Hour)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if request.CommonAddr == 2 && time.Now().Before(mendedAt) {
				return nil
			}
			return replyTo(request, request.Originator, float(1, 7))
		}
		s, good := g.open(t, line.Options{}, "/1/1", "/2/1"), 0
		for ; time.Now().Before(mendedAt); time.Sleep(time.Second) {
			if s.Read()[0].Err == nil {
				good++
			}
		}
		if good < 3600*89/100 || g.dials() != 1 {
			t.Errorf("the live RTU gave %d samples in an hour, on %d connections", good, g.dials())
		}
		time.Sleep(line.LongestRest)
		devicetest.Expect(t, s.Read(), 7.0, 7.0)
	})
}

func TestSlowRTUBesideAQuickOneIsReadAtOnce(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			time.Sleep(time.Duration(request.CommonAddr-1) * 4 * time.Second)
			return replyTo(request, request.Originator, float(1, 7))
		}
		devicetest.Expect(t, g.open(t, line.Options{}, "/1/1", "/2/1").Read(), 7.0, 7.0)
	})
}

func TestStationLetsGoOfAnRTUWhoseApprovalIsDeleted(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		check := g.open(t, line.Options{Visitor: true}, "/1/1")
		devicetest.Expect(t, check.Read(), 7.0)
		check.Close()
		n := newNetwork(line.Options{Dir: g.dir})
		n.Dialer = g
		station := devicetest.Open(t, n, "iec104://"+rtuAddress+"/1/1")
		devicetest.Expect(t, station.Read(), 7.0)
		testtool.Must(t, os.Remove(line.ApprovalPath(g.dir, rtuAddress)))
		time.Sleep(5 * time.Second)
		if _, err := g.conns[1].Write(nil); err == nil {
			t.Error("the connection is still open")
		}
		devicetest.Expect(t, station.Read(), "--first-connection")
	})
}

func TestRTUThatTurnsConnectionsAwayIsTriedLessAndLess(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		g.admit = func(c net.Conn) net.Conn { c.Close(); return c }
		s := g.open(t, line.Options{}, "/1/1")
		for range 100 {
			s.Read()
			time.Sleep(time.Second)
		}
		if g.dials() != 4 {
			t.Errorf("%d connections in 100 s", g.dials())
		}
	})
}

func TestChecksCostTheStationNoPause(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		g.admit = func(c net.Conn) net.Conn {
			for _, other := range g.conns {
				other.Close()
			}
			return c
		}
		station := g.open(t, line.Options{}, "/1/1")
		for range 5 {
			devicetest.Expect(t, station.Read(), 7.0)
			check := g.open(t, line.Options{Visitor: true}, "/1/1")
			devicetest.Expect(t, check.Read(), 7.0)
			check.Close()
			time.Sleep(time.Second)
		}
	})
}

// impatientConn ends once nothing has come for a while.
type impatientConn struct{ net.Conn }

func (c impatientConn) Read(b []byte) (int, error) {
	timer := time.AfterFunc(6*time.Second, func() { c.Close() })
	defer timer.Stop()
	return c.Conn.Read(b)
}

func TestLimitOnIdlenessIsToldFromAPunctualSCADA(t *testing.T) {
	for name, admit := range map[string]func(net.Conn) net.Conn{
		"idle":  func(c net.Conn) net.Conn { return impatientConn{c} },
		"SCADA": func(c net.Conn) net.Conn { time.AfterFunc(6*time.Second, func() { c.Close() }); return c },
	} {
		withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
			g.admit = admit
			s := g.open(t, line.Options{}, "/1/1")
			var failures error
			for i := range 60 {
				if err := s.Read()[0].Err; i > 3 {
					failures = errors.Join(failures, err)
				}
				time.Sleep(10 * time.Second)
			}
			if g.dials() > 6 || (failures == nil) != (name == "idle") {
				t.Errorf("%s: %d connections in ten minutes, and failures: %v", name, g.dials(), failures)
			}
		})
	}
}

func TestRTUThatSharesItsInterrogationsIsReadAtOnce(t *testing.T) {
	others := replyTo(asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation}), 0, float(1, 900))
	testSharedInterrogations(t, "/1/1", others, nil, others, others[1:])
	testSharedInterrogations(t, "/1/1?overlap=restart", others, nil, others, others[1:], others[:2])
}

func testSharedInterrogations(t *testing.T, object string, others []*asdu.ASDU, firsts ...[]*asdu.ASDU) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		var before, after []*asdu.ASDU
		g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
			own := replyTo(request, request.Originator, float(1, 7))
			own[1].Originator = 0
			g.locked(func() { frames = slices.Concat(before, own, after) })
			return frames
		}
		s := g.open(t, line.Options{}, object)
		devicetest.Expect(t, s.Read(), 7.0)
		g.locked(func() { after = others })
		devicetest.Expect(t, s.Read(), 7.0)
		for _, first := range firsts {
			time.Sleep(2 * time.Second)
			g.locked(func() { before = first })
			began := time.Now()
			if devicetest.Expect(t, s.Read(), 7.0); time.Since(began) > 0 {
				t.Errorf("after %d frames of another's reply, a read took %v", len(first), time.Since(began))
			}
		}
	})
}

func TestOldDataThatAConfirmationOvertakesIsNotTaken(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		value := float32(900)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, request.Originator, float(1, value))
			frames[1].Originator, value = 0, 100
			return frames
		}
		devicetest.Expect(t, g.open(t, line.Options{}, "/1/1").Read(), 100.0)
	})
}

func TestRTUThatNumbersItsRepliesIsNeverOneBehind(t *testing.T) {
	for _, ask := range []string{"read", "interrogation"} {
		for _, late := range []time.Duration{7 * time.Second, 12 * time.Second, 17 * time.Second, 32 * time.Second} {
			withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
				start := time.Now()
				g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
					frames := replyTo(request, request.Originator, float(1, float32(time.Since(start).Milliseconds())))
					if time.Since(start) > 3*time.Minute {
						return frames
					}
					time.AfterFunc(late, func() { g.send(t, frames...) })
					return nil
				}
				s := numberFrom(10, g.open(t, line.Options{}, "/1/1?ask="+ask))
				for ; time.Since(start) < 5*time.Minute; time.Sleep(time.Second) {
					reply := s.Readers[0].Read(t.Context())
					asked := time.Since(start) - reply.Answered.Sub(reply.Asked)
					if r := reply.Readings[0]; r.Err == nil && r.Value < float64(asked.Milliseconds()) || r.Err != nil && asked > 4*time.Minute {
						t.Fatalf("%s, %v late: a read at %v gave %v ms, %v", ask, late, asked, r.Value, r.Err)
					}
				}
			})
		}
	}
}

func TestRTUThatStopsNumberingItsRepliesIsReadAgain(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		s := g.open(t, line.Options{}, "/1/1")
		devicetest.Expect(t, s.Read(), 7.0)
		time.Sleep(2 * line.IdleLimit)
		g.locked(func() { g.serve = func(request *asdu.ASDU) []*asdu.ASDU { return replyTo(request, 0, float(1, 8)) } })
		s.Read()
		s.Read()
		devicetest.Expect(t, s.Read(), 8.0)
	})
}

func TestRTUWithCyclicInterrogationDataIsRead(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		value, cycling := float32(900), sync.Once{}
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, request.Originator, float(1, value))
			frames[1].Originator, value = 0, 100
			cycling.Do(func() {
				go func() {
					for clock.Sleep(t.Context(), 700*time.Millisecond) {
						g.send(t, asdu.New(asdu.CauseInterrogatedStation, 1, float(1, 100)))
					}
				}()
			})
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1")
		for range 10 {
			devicetest.Expect(t, s.Read(), 100.0)
			time.Sleep(2 * time.Second)
		}
	})
}

// The gateway confirms at once, and delivers in order 1.5 s later. Each value is the time at which it was taken.
func TestDataOfAnotherMastersEarlierInterrogationIsNotTaken(t *testing.T) {
	for _, numbered := range []int{0, 1, 2} { // in no frame, in all but data, in all
		for _, scada := range []uint8{0, 7} {
			withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
				start := time.Now()
				interrogate := func(request *asdu.ASDU) []*asdu.ASDU {
					frames := replyTo(request, request.Originator*uint8(min(numbered, 1)), float(1, float32(time.Since(start).Milliseconds())))
					frames[1].Originator *= uint8(numbered / 2)
					time.AfterFunc(1500*time.Millisecond, func() { g.send(t, frames[1:]...) })
					return frames[:1]
				}
				g.serve = interrogate
				s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
				s.Read()
				for _, ahead := range []int{1200, 0, 300, 0, 1400} {
					if time.Sleep(2 * time.Second); ahead > 0 {
						others := asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation})
						others.Originator = scada
						g.send(t, interrogate(others)...)
						time.Sleep(time.Duration(ahead) * time.Millisecond)
					}
					reply := s.Readers[0].Read(t.Context())
					asked := time.Since(start) - reply.Answered.Sub(reply.Asked)
					if r := reply.Readings[0]; r.Err != nil || r.Value < float64(asked.Milliseconds()) {
						t.Errorf("kind %d beside %d: a read at %v gave %v ms, %v", numbered, scada, asked, r.Value, r.Err)
					}
				}
			})
		}
	}
}

func TestInterrogationThatBeginsDuringOursIsRememberedForTheNext(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		start := time.Now()
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, request.Originator, float(1, float32(time.Since(start).Milliseconds())))
			time.AfterFunc(1500*time.Millisecond, func() { g.send(t, frames[1:]...) })
			return frames[:1]
		}
		scada := func() {
			g.send(t, g.serve(asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation}))...)
		}
		s := numberFrom(10, g.open(t, line.Options{}, "/1/1"))
		s.Read()
		scada()
		time.Sleep(2 * time.Second)
		time.AfterFunc(time.Second, scada)
		s.Readers[0].Read(t.Context())
		reply := s.Readers[0].Read(t.Context())
		asked := time.Since(start) - reply.Answered.Sub(reply.Asked)
		if r := reply.Readings[0]; r.Err != nil || r.Value < float64(asked.Milliseconds()) {
			t.Errorf("a read at %v gave %v ms, %v", asked, r.Value, r.Err)
		}
	})
}

// lateAcknowledger holds back each frame that only acknowledges, for the standard's t2.
type lateAcknowledger struct{ net.Conn }

func (c lateAcknowledger) Write(b []byte) (int, error) {
	if b[2] != 1 {
		return c.Conn.Write(b)
	}
	held := slices.Clone(b)
	time.AfterFunc(apci.DefaultParams().T2, func() { _, _ = c.Conn.Write(held) })
	return len(b), nil
}

func TestGatewayThatAcknowledgesOnlyAfterT2KeepsItsConnection(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.admit = func(c net.Conn) net.Conn { return lateAcknowledger{c} }
		g.serve = func(*asdu.ASDU) []*asdu.ASDU { return nil }
		s := g.open(t, line.Options{}, "/1/1?ask=read")
		devicetest.Expect(t, s.Read(), "no reply")
		time.Sleep(30 * time.Second)
		if err := context.Cause(s.Readers[0].Line.Protocol.(*outstation).open); err != nil {
			t.Errorf("the connection was closed: %v", err)
		}
	})
}

func TestRTUThatClosesTheConnectionAtAMarkerIsRead(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if isMarker(request) {
				g.locked(func() { _ = g.conns[len(g.conns)-1].Close() })
				return nil
			}
			return replyTo(request, request.Originator, float(1, 7))
		}
		const checks = 10
		for range checks {
			check := g.open(t, line.Options{Visitor: true}, "/1/1")
			devicetest.Expect(t, check.Read(), 7.0)
			check.Close()
		}
		if g.dials() > checks+missesAllowed {
			t.Errorf("%d checks took %d connections", checks, g.dials())
		}
	})
}

func TestGatewayThatTerminatesEachGroupAsTheStationIsRead(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, 0, float(1, 7))
			frames[2] = asdu.New(asdu.CauseActivationTerm, 1, asdu.Interrogation{Qualifier: asdu.QOIStation})
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1", "/1/1?group=3")
		for range 5 {
			for _, r := range s.Readers {
				if reply := r.Read(t.Context()); reply.Unanswered {
					t.Fatal(reply.Readings[0].Err)
				}
			}
		}
	})
}

func TestPauseForAnRTUThatClosesConnectionsOutlastsItsReaders(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.admit = func(c net.Conn) net.Conn { _ = c.Close(); return c }
		s := g.open(t, line.Options{}, "/1/1")
		n := s.Readers[0].Network
		for range 20 {
			s.Read()
			s.Close()
			time.Sleep(time.Second)
			s = devicetest.Open(t, n, "iec104://"+rtuAddress+"/1/1")
		}
		if g.dials() != 3 {
			t.Errorf("it was dialled %d times in 20 s", g.dials())
		}
	})
}

func TestUndeclaredRTUThatLeavesAnothersInterrogationUnfinishedIsExplained(t *testing.T) {
	withGateway(t, false, func(t *testing.T, g *rtuGateway) {
		others := replyTo(asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation}), 0, float(1, 900))
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			own := replyTo(request, request.Originator, float(1, 7))
			own[1].Originator = 0
			return slices.Concat(others[:2], own)
		}
		s, told := g.open(t, line.Options{}, "/1/1"), captureLog(t)
		for range 20 {
			if r := s.Read()[0]; r.Err != nil {
				fmt.Fprintln(told, r.Err)
			} else if r.Value != 7 {
				t.Fatalf("it gave %v", r.Value)
			}
			time.Sleep(2 * time.Second)
		}
		if !strings.Contains(told.String(), "overlap=restart") {
			t.Errorf("the option was not named: %s", told)
		}
	})
}

// captureLog is for tests that are not parallel.
func captureLog(t *testing.T) *strings.Builder {
	told, before := new(strings.Builder), log.Writer()
	log.SetOutput(told)
	t.Cleanup(func() { log.SetOutput(before) })
	return told
}
