package iec104

import (
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestRTUThatIsBusyAfterEachInterrogationIsRead(t *testing.T) {
	for _, c := range []struct {
		busy, between time.Duration
		hidesAReply   bool
	}{{100 * time.Millisecond, time.Second, true}, {700 * time.Millisecond, time.Second, false}, {30 * time.Second, time.Minute, false}} {
		t.Run(fmt.Sprint(c.busy), func(t *testing.T) {
			withGateway(t, true, func(t *testing.T, g *rtuGateway) {
				var waiting []*asdu.ASDU
				var freeAt time.Time
				load := float32(100)
				g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
					g.locked(func() {
						frames, waiting = waiting, nil
						switch reply := replyTo(request, 0, float(1, load)); {
						case isMarker(request):
						case time.Now().Before(freeAt):
							reply[0].Negative = true
							frames = append(frames, reply[0])
						default:
							frames, freeAt = append(frames, reply...), time.Now().Add(c.busy)
						}
					})
					return frames
				}
				s := g.open(t, line.Options{}, "/1/1")
				for range 5 {
					s.Read()
					time.Sleep(c.between)
				}
				for range 50 {
					g.locked(func() {
						if c.hidesAReply {
							waiting = replyTo(frame{subject: wholeStation}.commandTo(1), 0, float(1, load))
						}
						load++
					})
					began := time.Now()
					if devicetest.Expect(t, s.Read(), float64(load)); !c.hidesAReply && time.Since(began) > c.busy/2 {
						t.Fatalf("a reading took %v", time.Since(began))
					}
					time.Sleep(c.between)
				}
			})
		})
	}
}

func refusalOf(request *asdu.ASDU) []*asdu.ASDU {
	refused := replyTo(request, 0)[0]
	refused.Negative = true
	return []*asdu.ASDU{refused}
}

// expectPromptReads allows for the first few readings of a connection.
func expectPromptReads(t *testing.T, reader *line.Reader, within time.Duration) {
	t.Helper()
	for i := range 12 {
		began := time.Now()
		if got := reader.Read(t.Context()).Readings; i > 3 {
			if devicetest.Expect(t, got, 7.0); time.Since(began) > within {
				t.Fatalf("reading %d took %v", i, time.Since(began))
			}
		}
		time.Sleep(time.Second)
	}
}

func TestRTUThatIsBusyAfterAMarkerIsRead(t *testing.T) {
	for _, busy := range []time.Duration{20 * time.Millisecond, 300 * time.Millisecond} {
		withGateway(t, true, func(t *testing.T, g *rtuGateway) {
			g.serve = busyAfterEach(busy, refusalOf)
			expectPromptReads(t, g.open(t, line.Options{}, "/1/1").Readers[0], time.Second/2)
		})
	}
}

func busyAfterEach(busy time.Duration, meanwhile func(*asdu.ASDU) []*asdu.ASDU) func(*asdu.ASDU) []*asdu.ASDU {
	var freeAt atomic.Int64
	return func(request *asdu.ASDU) []*asdu.ASDU {
		if time.Now().UnixNano() < freeAt.Load() {
			return meanwhile(request)
		}
		freeAt.Store(time.Now().Add(busy).UnixNano())
		return replyTo(request, 0, float(1, 7))
	}
}

func TestKnownBugRTUThatDropsTheInterrogationAfterAMarkerIsSeldomRead(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.serve = busyAfterEach(20*time.Millisecond, func(*asdu.ASDU) []*asdu.ASDU { return nil })
		s, known := g.open(t, line.Options{}, "/1/1"), 0
		for began := time.Now(); time.Since(began) < 5*time.Minute; time.Sleep(time.Second - time.Since(began)%time.Second) {
			if s.Read()[0].Err == nil {
				known++
			}
		}
		if t.Log(known); known > 200 {
			t.Error("it is read in most periods, so the known issue can go")
		}
	})
}

func TestRTUThatEndsTheMarkerWhichItRefusedIsRead(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if time.Sleep(30 * time.Millisecond); !isMarker(request) {
				return replyTo(request, 0, float(1, 7))
			}
			ended := replyTo(request, 0)
			return append(refusalOf(request), ended[len(ended)-1])
		}
		expectPromptReads(t, g.open(t, line.Options{}, "/1/1").Readers[0], 100*time.Millisecond)
	})
}
