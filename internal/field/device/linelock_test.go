package device

import (
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/testtool"
)

// process is another one on the gateway's machine.
func (g *gateway) process(visitor bool) *Network {
	n := NewNetwork(Options{Dir: g.network.options.Dir, Visitor: visitor})
	n.dialer, n.write = g, g.network.write
	return n
}

const onSerialLine = "?type=uint16&framing=rtu"

// While the meter is slow, each process asks for one table and ends. The bits of tables, below the highest, say which.
func TestRestartWithSeveralRepliesOutstandingCrossesNone(t *testing.T) {
	for tables := 2; tables < 64; tables++ {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.network.options.Dir = t.TempDir()
			readyAt := time.Now().Add(4 * time.Second)
			g.serve = func(q query) []byte {
				time.Sleep(max(250*time.Millisecond, time.Until(readyAt)))
				return q.give(0)
			}
			for bits := tables; bits > 1; bits >>= 1 {
				s := open(t, g.process(false), "modbus://gateway/"+[]string{"holding", "input"}[bits&1]+"/20"+onSerialLine)
				go s.readers[0].Read(t.Context())
				time.Sleep(500 * time.Millisecond)
				s.close()
			}
			s := open(t, g.process(false), "modbus://gateway/holding/77"+onSerialLine, "modbus://gateway/input/99"+onSerialLine)
			for range 3 {
				expectTrueOrUnknown(t, s.read(), 77, 99)
			}
			expect(t, s.read(), 77.0, 99.0)
		})
	}
}

func TestTwoNamesOfASerialServerTakeTurns(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.toAll, g.network.options.Dir = true, t.TempDir()
		g.serve = func(q query) []byte { time.Sleep(100 * time.Millisecond); return q.give(0) }
		var both sync.WaitGroup
		for want, s := range map[float64]*site{20: g.open(t, "20?unit=1"), 400: open(t, g.network, "modbus://alias:0502/holding/400"+onSerialLine)} {
			both.Go(func() {
				for range 20 {
					expect(t, s.read(), want)
				}
			})
		}
		both.Wait()
	})
}

func TestSuspendedCheckLosesItsTurn(t *testing.T) {
	for _, suffix := range []string{"", ".queue"} {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.network.options.Dir = t.TempDir()
			station := g.open(t, "20?unit=1")
			expect(t, station.read(), 20.0)
			check := newLease(station.readers[0].line.lock.held.Path() + suffix)
			testtool.Must(t, check.take(t.Context(), false))
			defer check.give()
			time.AfterFunc(20*time.Second, check.stopTouching)
			began := time.Now()
			if expect(t, station.read(), 20.0); time.Since(began) < 20*time.Second || time.Since(began) > 23*time.Second || !check.lost() {
				t.Errorf("beside a check that was suspended after 20 s, a read took %v", time.Since(began))
			}
		})
	}
}

func TestProcessThatLostItsTurnAsksAgain(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.network.options.Dir = t.TempDir()
		s := g.open(t, "20?unit=1")
		expect(t, s.read(), 20.0)
		evicted := false
		g.serve = func(q query) []byte {
			if evicted {
				return q.give(0)
			}
			evicted = true
			testtool.Must(t, os.Remove(s.readers[0].line.lock.held.Path()))
			return q.give(380) // as if to the process that has the line now
		}
		expect(t, s.read(), 20.0)
	})
}

func TestLockThatCouldNotBeSignedShowsNoVisitor(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		s := g.open(t, Options{}, "/1/1")
		for range 3 {
			expect(t, s.read(), 7.0)
			// This is what a full disk leaves.
			lock := s.readers[0].line.lock
			lock.signed = false
			testtool.Must(t, os.Truncate(lock.held.Path(), 0))
		}
		if g.dials() != 1 {
			t.Errorf("%d connections", g.dials())
		}
	})
}

func TestChecksThatAreInterruptedOnAFullDiskCrossNoReplies(t *testing.T) {
	for checks := 1; checks < 5; checks++ {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.network.options.Dir = t.TempDir()
			g.network.write = func(*os.File, []byte) (int, error) { return 0, syscall.ENOSPC }
			g.serve = func(q query) []byte { time.Sleep(600 * time.Millisecond); return q.give(0) }
			station := g.open(t, "20?unit=1")
			expect(t, station.read(), 20.0)
			for range checks {
				check := open(t, g.process(true), "modbus://gateway/holding/400"+onSerialLine)
				go check.readers[0].Read(t.Context())
				time.Sleep(700 * time.Millisecond)
				check.close()
			}
			station.readers[0].line.hangUpInTurn() // The gateway replies to the newest connection.
			for range 3 {
				expect(t, station.read(), 20.0)
			}
		})
	}
}

func TestDeadUnitOnAFullDiskHoldsUpNoOtherStation(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.network.options.Dir = t.TempDir()
		g.network.write = func(*os.File, []byte) (int, error) { return 0, syscall.ENOSPC }
		g.toAll = true
		g.serve = func(q query) []byte {
			if q.unit == 9 {
				return nil
			}
			return q.give(0)
		}
		first, second := g.open(t, "20?unit=1", "20?unit=9"), open(t, g.process(false), "modbus://gateway/holding/400"+onSerialLine+"&unit=2")
		for range 5 {
			first.read()
			began := time.Now()
			if expect(t, second.read(), 400.0); time.Since(began) > time.Second {
				t.Fatalf("a read took %v", time.Since(began))
			}
		}
	})
}
