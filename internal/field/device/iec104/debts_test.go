package iec104

import (
	"fmt"
	"math/rand/v2"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
	"halden.example/bracket/internal/testkit/testtool"
)

// The search covers the decisions. This covers their timers and files, with the library at both ends.
func TestRTUThatIsLateAndLosesRepliesGivesNoOldValueToAnyProcess(t *testing.T) {
	for seed := range testtool.Sample(24) {
		object := "/1/1?ask=" + []string{"interrogation", "read"}[seed%2]
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
				random := rand.New(rand.NewPCG(seed, 3))
				r := sharedRTU{habit: "queues", numbers: int(seed % 3)}
				r.serveOn(t, g, seed)
				open := func(o line.Options) *devicetest.Site {
					s := numberFrom(uint8(random.Uint32()), g.open(t, o, object))
					if seed%4 == 3 {
						s.Readers[0].Network.Write = func(*os.File, []byte) (int, error) { return 0, syscall.ENOSPC }
					}
					return s
				}
				station := open(line.Options{})
				for range 40 {
					act := random.IntN(12)
					g.locked(func() {
						r.loseNext, r.delay = act == 0, time.Duration([]int{50, 50, 900, 7000, 17000}[random.IntN(5)])*time.Millisecond
					})
					switch {
					case act == 1:
						station.Close()
						station = open(line.Options{})
					case act == 2 && seed%4 != 3:
						check := open(line.Options{Visitor: true})
						r.read(t, check)
						check.Close()
					}
					r.read(t, station)
					time.Sleep(time.Second)
				}
				g.locked(func() { r.delay, r.loseNext = 10*time.Millisecond, false })
				r.poll(t, station, time.Second, 60)
				if share := r.poll(t, station, time.Second, 20); share < 0.9 {
					t.Errorf("a minute after the faults, %.2f of the periods had a value", share)
				}
			})
		})
	}
}

func TestGatewayThatLosesOneInTwoOverlapsIsNotTakenToRestart(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		r := sharedRTU{habit: "queues", delay: 1500 * time.Millisecond}
		r.serveOn(t, g, 1)
		s := g.open(t, line.Options{}, "/1/1")
		r.read(t, s)
		for overlap := range 4 {
			time.Sleep(10 * time.Second)
			g.locked(func() { r.loseNext = overlap < 2 })
			r.scada(t)
			if time.Sleep(1200 * time.Millisecond); !r.read(t, s) {
				t.Errorf("overlap %d gave no value", overlap)
			}
		}
	})
}

func TestUnnumberedPointThatAnotherMasterReadsIsUnknownUntilItStops(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		r := sharedRTU{habit: "queues", delay: 1500 * time.Millisecond}
		r.serveOn(t, g, 1)
		s := g.open(t, line.Options{}, "/1/1?ask=read")
		r.read(t, s)
		for _, ahead := range []int{2000, 1300, 1300} {
			r.answer(t, asdu.New(asdu.CauseRequest, 1, asdu.Read{IOA: 1}), true)
			time.Sleep(time.Duration(ahead) * time.Millisecond)
			devicetest.Expect(t, s.Read(), "another master reads this point")
			time.Sleep(3 * time.Second)
		}
		if r.poll(t, s, 30*time.Second, 21); !r.read(t, s) {
			t.Error("it was not read again")
		}
	})
}

func TestRTUThatCannotProveALossIsMendedAsItsMessageSays(t *testing.T) {
	for _, mend := range []string{"refusals=queued", "delete"} {
		withGateway(t, false, func(t *testing.T, g *rtuGateway) {
			r := sharedRTU{habit: "ends only ours", delay: time.Millisecond}
			r.serveOn(t, g, 1)
			s := g.open(t, line.Options{}, "/1/1")
			for range 70 {
				s.Read()
				r.scada(t)
				time.Sleep(time.Second)
			}
			readings := s.Read()
			devicetest.Expect(t, readings, "overlap=restart")
			devicetest.Expect(t, readings, mend)
			if _, path, _ := strings.Cut(fmt.Sprint(readings[0].Err), "delete "); mend == "delete" {
				testtool.Must(t, os.Remove(path))
			} else {
				s.Close()
				s = g.open(t, line.Options{}, "/1/1?"+mend)
			}
			if !r.read(t, s) {
				t.Errorf("%s did not help", mend)
			}
		})
	}
}

func TestCheckOfAKnownRTUKeepsTheLineForNoWait(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		station := g.open(t, line.Options{}, "/1/1")
		devicetest.Expect(t, station.Read(), 7.0)
		began := time.Now()
		check := g.open(t, line.Options{Visitor: true}, "/1/1")
		devicetest.Expect(t, check.Read(), 7.0)
		check.Close()
		if devicetest.Expect(t, station.Read(), 7.0); time.Since(began) > 0 {
			t.Errorf("the check and the station's next read took %v", time.Since(began))
		}
	})
}
