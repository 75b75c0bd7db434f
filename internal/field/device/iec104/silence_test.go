package iec104

import (
	"fmt"
	"testing"
	"time"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

// fallSilent reads an RTU, and goes on trying through a silence, in which the inventory is edited every ten minutes.
func fallSilent(t *testing.T, g *rtuGateway, r *sharedRTU, silence time.Duration) *devicetest.Site {
	r.serveOn(t, g, 1)
	s := g.open(t, line.Options{}, "/1/1")
	r.read(t, s)
	g.locked(func() { r.deadUntil = time.Now().Add(silence) })
	for n, edited := s.Readers[0].Network, time.Now(); time.Now().Before(r.deadUntil); time.Sleep(max(time.Second, silence/1000)) {
		if time.Since(edited) > 10*time.Minute {
			s.Close()
			s, edited = devicetest.Open(t, n, "iec104://"+rtuAddress+"/1/1"), time.Now()
		}
		r.read(t, s)
	}
	return s
}

func TestSilentRTUIsReadAgainWithNobodysHelp(t *testing.T) {
	for _, numbers := range []int{0, 2} {
		for _, silence := range []time.Duration{time.Minute, 10 * time.Minute, time.Hour} {
			t.Run(fmt.Sprint("numbers=", numbers, "/", silence), func(t *testing.T) {
				withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
					r := sharedRTU{habit: "queues", numbers: numbers, delay: 100 * time.Millisecond}
					s, within := fallSilent(t, g, &r, silence), 30*time.Second+silence/1000
					if numbers == 0 && !g.servesGroups {
						within += silence
					}
					for ; !r.read(t, s); time.Sleep(max(time.Second, silence/1000)) {
						if time.Since(r.deadUntil) > within {
							t.Fatalf("%v after its return: %v", within, s.Read()[0].Err)
						}
					}
					after, before := time.Since(r.deadUntil), s.Readers[0].Network.Traffic().Requests
					r.read(t, s)
					t.Logf("read after %v; a reading then takes %d requests", after.Round(time.Second), s.Readers[0].Network.Traffic().Requests-before)
				})
			})
		}
	}
}

func TestRTUThatIsLeftAloneIsReadOnceItShowsLife(t *testing.T) {
	for _, sign := range []string{"a check", "the SCADA"} {
		withGateway(t, false, func(t *testing.T, g *rtuGateway) {
			r := sharedRTU{habit: "queues", delay: 100 * time.Millisecond}
			s := fallSilent(t, g, &r, 45*time.Minute)
			devicetest.Expect(t, s.Read(), "bracket check")
			if sign == "a check" {
				check := g.open(t, line.Options{Visitor: true}, "/1/1")
				r.read(t, check)
				check.Close()
			} else {
				// This gateway replies on the connection that asked last, so the station asks it about another RTU.
				devicetest.Open(t, s.Readers[0].Network, "iec104://"+rtuAddress+"/2/1").Read()
				devicetest.Expect(t, s.Read(), "bracket check")
				r.scada(t)
			}
			if time.Sleep(time.Second); !r.read(t, s) {
				t.Errorf("it was not read after its reply to %s", sign)
			}
		})
	}
}

func TestKnownBugRTUThatCannotProveALossStaysUnknownAfterASilence(t *testing.T) {
	withGateway(t, false, func(t *testing.T, g *rtuGateway) {
		r := sharedRTU{habit: "queues", delay: 100 * time.Millisecond}
		s := fallSilent(t, g, &r, 45*time.Minute)
		if time.Sleep(2 * line.LongestRest); r.read(t, s) {
			t.Error("it is read, so the known issue can go")
		}
	})
}
