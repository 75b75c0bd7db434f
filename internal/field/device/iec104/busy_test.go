package iec104

import (
	"fmt"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/devicetest"
	"halden.example/bracket/internal/field/device/line"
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
