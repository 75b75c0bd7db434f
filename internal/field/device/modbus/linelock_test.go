package modbus

import (
	"os"
	"sync"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// process is another one on the gateway's machine.
func (g *gateway) process(visitor bool) *line.Network {
	n := newNetwork(line.Options{Dir: g.network.Options.Dir, Visitor: visitor})
	n.Dialer, n.Write = g, g.network.Write
	return n
}

const onSerialLine = "?type=uint16&framing=rtu"

// While the meter is slow, each process asks for one table and ends. The bits of tables, below the highest, say which.
func TestRestartWithSeveralRepliesOutstandingCrossesNone(t *testing.T) {
	for tables := 2; tables < 64; tables++ {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.network.Options.Dir = t.TempDir()
			readyAt := time.Now().Add(4 * time.Second)
			g.serve = func(q query) []byte {
				time.Sleep(max(250*time.Millisecond, time.Until(readyAt)))
				return q.give(0)
			}
			for bits := tables; bits > 1; bits >>= 1 {
				s := devicetest.Open(t, g.process(false), "modbus://gateway/"+[]string{"holding", "input"}[bits&1]+"/20"+onSerialLine)
				go s.Readers[0].Read(t.Context())
				time.Sleep(500 * time.Millisecond)
				s.Close()
			}
			s := devicetest.Open(t, g.process(false), "modbus://gateway/holding/77"+onSerialLine, "modbus://gateway/input/99"+onSerialLine)
			for range 3 {
				devicetest.ExpectTrueOrUnknown(t, s.Read(), 77, 99)
			}
			devicetest.Expect(t, s.Read(), 77.0, 99.0)
		})
	}
}

func TestTwoNamesOfASerialServerTakeTurns(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.toAll, g.network.Options.Dir = true, t.TempDir()
		g.serve = func(q query) []byte { time.Sleep(100 * time.Millisecond); return q.give(0) }
		var both sync.WaitGroup
		for want, s := range map[float64]*devicetest.Site{20: g.open(t, "20?unit=1"), 400: devicetest.Open(t, g.network, "modbus://alias:0502/holding/400"+onSerialLine)} {
			both.Go(func() {
				for range 20 {
					devicetest.Expect(t, s.Read(), want)
				}
			})
		}
		both.Wait()
	})
}

func TestSuspendedCheckLosesItsTurn(t *testing.T) {
	for _, suffix := range []string{"", ".queue"} {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.network.Options.Dir = t.TempDir()
			station := g.open(t, "20?unit=1")
			devicetest.Expect(t, station.Read(), 20.0)
			check := line.NewLease(station.Readers[0].Line.Lock.Held.Path() + suffix)
			testtool.Must(t, check.Take(t.Context(), false))
			defer check.Give()
			time.AfterFunc(20*time.Second, check.StopTouching)
			began := time.Now()
			if devicetest.Expect(t, station.Read(), 20.0); time.Since(began) < 20*time.Second || time.Since(began) > 23*time.Second || !check.Lost() {
				t.Errorf("beside a check that was suspended after 20 s, a read took %v", time.Since(began))
			}
		})
	}
}

func TestProcessThatLostItsTurnAsksAgain(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.network.Options.Dir = t.TempDir()
		s := g.open(t, "20?unit=1")
		devicetest.Expect(t, s.Read(), 20.0)
		evicted := false
		g.serve = func(q query) []byte {
			if evicted {
				return q.give(0)
			}
			evicted = true
			testtool.Must(t, os.Remove(s.Readers[0].Line.Lock.Held.Path()))
			return q.give(380) // as if to the process that has the line now
		}
		devicetest.Expect(t, s.Read(), 20.0)
	})
}

func TestChecksThatAreInterruptedOnAFullDiskCrossNoReplies(t *testing.T) {
	for checks := 1; checks < 5; checks++ {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.network.Options.Dir = t.TempDir()
			g.network.Write = func(*os.File, []byte) (int, error) { return 0, syscall.ENOSPC }
			g.serve = func(q query) []byte { time.Sleep(600 * time.Millisecond); return q.give(0) }
			station := g.open(t, "20?unit=1")
			devicetest.Expect(t, station.Read(), 20.0)
			for range checks {
				check := devicetest.Open(t, g.process(true), "modbus://gateway/holding/400"+onSerialLine)
				go check.Readers[0].Read(t.Context())
				time.Sleep(700 * time.Millisecond)
				check.Close()
			}
			station.Readers[0].Line.HangUpInTurn() // The gateway replies to the newest connection.
			for range 3 {
				devicetest.Expect(t, station.Read(), 20.0)
			}
		})
	}
}

func TestDeadUnitOnAFullDiskHoldsUpNoOtherStation(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.network.Options.Dir = t.TempDir()
		g.network.Write = func(*os.File, []byte) (int, error) { return 0, syscall.ENOSPC }
		g.toAll = true
		g.serve = func(q query) []byte {
			if q.unit == 9 {
				return nil
			}
			return q.give(0)
		}
		first, second := g.open(t, "20?unit=1", "20?unit=9"), devicetest.Open(t, g.process(false), "modbus://gateway/holding/400"+onSerialLine+"&unit=2")
		for range 5 {
			first.Read()
			began := time.Now()
			if devicetest.Expect(t, second.Read(), 400.0); time.Since(began) > time.Second {
				t.Fatalf("a read took %v", time.Since(began))
			}
		}
	})
}

func TestAnotherProcessesDeadUnitTakesLittleOfTheLine(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.toAll, g.network.Options.Dir = true, t.TempDir()
		mendedAt := time.Now().Add(10 * time.Minute)
		g.serve = func(q query) []byte {
			if q.unit == 2 && time.Now().Before(mendedAt) {
				return nil
			}
			return q.give(0)
		}
		sound, dead := g.open(t, "7?unit=1"), devicetest.Open(t, g.process(false), "modbus://gateway/holding/8?type=uint16&unit=2")
		var other sync.WaitGroup
		other.Go(func() {
			for ; time.Since(mendedAt) < line.LongestRest; time.Sleep(time.Second) {
				dead.Read()
			}
			devicetest.Expect(t, dead.Read(), 8.0)
		})
		samples := 0
		for ; time.Now().Before(mendedAt); time.Sleep(time.Second) {
			devicetest.Expect(t, sound.Read(), 7.0)
			samples++
		}
		if other.Wait(); samples < 510 {
			t.Errorf("the sound unit gave %d samples in 600 s", samples)
		}
	})
}

func TestProcessesShareAQuickLineWithLittleLoss(t *testing.T) {
	withGateway(t, func(t *testing.T, g *gateway) {
		g.toAll, g.network.Options.Dir = true, t.TempDir()
		g.serve = func(q query) []byte { time.Sleep(time.Millisecond); return q.give(0) }
		var both sync.WaitGroup
		began := time.Now()
		for range 2 {
			s := devicetest.Open(t, g.process(false), "modbus://gateway/holding/8?type=uint16")
			both.Go(func() {
				for range 100 {
					devicetest.Expect(t, s.Read(), 8.0)
				}
			})
		}
		if both.Wait(); time.Since(began) > 400*time.Millisecond {
			t.Errorf("200 requests of 1 ms took %v", time.Since(began))
		}
	})
}
