package modbus

import (
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
	"halden.example/bracket/internal/transport/creds"
)

// Processes end while unit 1 is slow, each with a request for the table that its bit names. Then the disk fills, and unit 2 is read.
func TestDiskThatFillsForgetsNoOtherUnitsReplies(t *testing.T) {
	for tables := 2; tables < 16; tables++ {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.network.Options.Dir = t.TempDir()
			slow, readyAt := make(chan query, 100), time.Now().Add(3*time.Second)
			defer close(slow)
			go func() {
				for q := range slow {
					time.Sleep(max(250*time.Millisecond, time.Until(readyAt)))
					q.pdu = q.give(0)
					g.send(q.frame)
				}
			}()
			g.serve = func(q query) []byte {
				if q.unit == 2 {
					return q.give(0)
				}
				slow <- q
				return nil
			}
			for bits := tables; bits > 1; bits >>= 1 {
				s := devicetest.Open(t, g.process(false), "modbus://gateway/"+[]string{"holding", "input"}[bits&1]+"/20"+onSerialLine)
				go s.Readers[0].Read(t.Context())
				time.Sleep(500 * time.Millisecond)
				s.Close()
			}
			g.network.Write = func(*os.File, []byte) (int, error) { return 0, syscall.ENOSPC }
			check := devicetest.Open(t, g.process(true), "modbus://gateway/holding/7"+onSerialLine+"&unit=2")
			devicetest.Expect(t, check.Read(), 7.0)
			check.Close()
			s := devicetest.Open(t, g.process(false), "modbus://gateway/holding/77"+onSerialLine, "modbus://gateway/input/99"+onSerialLine)
			for range 3 {
				devicetest.ExpectTrueOrUnknown(t, s.Read(), 77, 99)
			}
			devicetest.Expect(t, s.Read(), 77.0, 99.0)
		})
	}
}

func TestListOfDebtsInTheFirstFormatIsStillOwed(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		g.network.Options.Dir = t.TempDir()
		const debt = `{"Unit":1,"PDU":[3,0,77,0,1],"SentAt":"1999-12-31T23:00:00Z","DueBy":"1999-12-31T23:00:10Z","Working":false}`
		list := "[" + strings.Repeat(debt+",", 5) + debt + "]\n,\"Working\":false}]\n"
		testtool.Must(t, creds.WriteFile(g.network.Options.Dir+"/lines", "%5B%3A%3A1%5D%3A502.owed", []byte(list)))
		g.serve = func(q query) []byte { time.Sleep(250 * time.Millisecond); return q.give(0) }
		for range 6 {
			g.serial <- query{frame: frame{unit: 1, pdu: []byte{3}}, first: 77, count: 1}
		}
		devicetest.Expect(t, g.open(t, "20?unit=1").Read(), 20.0)
	})
}

func TestDebtsOutlastTheirReadersWithNoDeviceFolder(t *testing.T) {
	withSerialServer(t, func(t *testing.T, g *gateway) {
		readyAt := time.Now().Add(time.Minute)
		g.serve = func(q query) []byte { time.Sleep(max(250*time.Millisecond, time.Until(readyAt))); return q.give(0) }
		for time.Until(readyAt) > time.Second {
			s := g.open(t, "77?unit=1")
			go s.Readers[0].Read(t.Context())
			time.Sleep(min(4*time.Second, time.Until(readyAt)-time.Second))
			s.Close()
		}
		devicetest.Expect(t, devicetest.Eventually(t, g.open(t, "20?unit=1")), 20.0)
	})
}

// A process gives a unit up and takes it up again, while the last reply to the machine that had it meanwhile is on its way.
func TestUnitThatIsTakenUpAgainMayOweAnotherMachineAReply(t *testing.T) {
	for _, lineStaysOpen := range []bool{false, true} {
		withSerialServer(t, func(t *testing.T, g *gateway) {
			g.toAll, g.network.Options.Dir = true, t.TempDir()
			g.serve = func(q query) []byte { time.Sleep(60 * time.Millisecond); return q.give(0) }
			if lineStaysOpen {
				devicetest.Expect(t, g.openStated(t, "sole_master", "7?unit=2&framing=rtu").Read(), 7.0)
			}
			for range 3 {
				s := g.openStated(t, "sole_master", "100?unit=1&framing=rtu", "200?unit=1&framing=rtu", "300?unit=1&framing=rtu")
				devicetest.Expect(t, s.Read(), 100.0, 200.0, 300.0)
				s.Close()
				g.serial <- query{frame: frame{unit: 1, pdu: []byte{3}}, first: 400, count: 1}
			}
		})
	}
}
