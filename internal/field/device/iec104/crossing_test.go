package iec104

import (
	"fmt"
	"net"
	"slices"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

// stallingConn keeps what the RTU sends from the station, for as long as anything is in its gate.
type stallingConn struct {
	net.Conn
	gate chan struct{}
	held chan []byte
}

func (c stallingConn) Write(b []byte) (int, error) {
	c.held <- append([]byte(nil), b...)
	return len(b), nil
}

func (c stallingConn) relay(done <-chan struct{}) {
	for {
		select {
		case b := <-c.held:
			c.gate <- struct{}{}
			<-c.gate
			_, _ = c.Conn.Write(b)
		case <-done:
			return
		}
	}
}

func TestAnotherMastersReplyThatTheLinkHeldUpIsNotTaken(t *testing.T) {
	withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
		gate, load := make(chan struct{}, 1), float32(100)
		g.admit = func(c net.Conn) net.Conn {
			stalling := stallingConn{c, gate, make(chan []byte, 100)}
			go stalling.relay(t.Context().Done())
			return stalling
		}
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU { return replyTo(request, 0, float(1, load)) }
		s := g.open(t, line.Options{}, "/1/1")
		devicetest.Expect(t, s.Read(), 100.0)
		for range 100 {
			time.Sleep(time.Second)
			gate <- struct{}{}
			g.send(t, g.serve(frame{subject: wholeStation}.commandTo(1))...)
			load += 50
			time.Sleep(3 * time.Second)
			time.AfterFunc(time.Second, func() { <-gate })
			devicetest.Expect(t, s.Read(), float64(load))
		}
	})
}

func TestDeadRTUWithManyPointsTakesLittleOfTheLine(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		dies := time.Now().Add(time.Minute)
		mended := dies.Add(10 * time.Minute)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			switch frames := replyTo(request, request.Originator, float(request.First().Address(), 7)); {
			case request.CommonAddr == 1 || time.Now().Before(dies) || time.Now().After(mended):
				return frames
			case isMarker(request):
				return frames[:1] // The gateway confirms it by itself.
			}
			return nil
		}
		points := []string{"/1/1?ask=read"}
		for i := range 30 {
			points = append(points, fmt.Sprintf("/2/%d?ask=read", i+1))
		}
		s, samples := g.open(t, line.Options{}, points...), 0
		s.Read()
		for time.Sleep(time.Until(dies)); time.Now().Before(mended); time.Sleep(time.Second) {
			devicetest.Expect(t, s.Read()[:1], 7.0)
			samples++
		}
		if samples < 450 {
			t.Errorf("the sound RTU gave %d samples in 600 s", samples)
		}
		time.Sleep(line.LongestRest)
		devicetest.Expect(t, s.Read()[30:], 7.0)
	})
}

func TestAnotherMastersReplyThatWaitsInsideABusyRTUIsNotTaken(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		var waiting []*asdu.ASDU
		load := float32(100)
		scada := func() []*asdu.ASDU { return replyTo(frame{subject: wholeStation}.commandTo(1), 0, float(1, load)) }
		g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
			g.locked(func() { frames, waiting = waiting, nil })
			if isMarker(request) {
				time.Sleep(10 * time.Millisecond)
				return append(frames, replyTo(request, 0)...)
			}
			time.Sleep(700 * time.Millisecond)
			g.locked(func() { frames = append(frames, replyTo(request, 0, float(1, load))...) })
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1")
		devicetest.Expect(t, s.Read(), 100.0)
		for range 20 {
			time.Sleep(time.Second)
			g.locked(func() { waiting = scada(); load += 50 })
			devicetest.Expect(t, s.Read(), float64(load))
		}
	})
}

func TestRepliesThatWaitInsideAnRTUWithNoGroupsAreNotTaken(t *testing.T) {
	for name, c := range map[string]struct {
		refuses bool
		replies int
		takes   time.Duration
	}{
		"it refuses groups": {true, 3, 700 * time.Millisecond},
		"it ignores groups": {false, 1, 200 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			withGateway(t, true, func(t *testing.T, g *rtuGateway) {
				var waiting []*asdu.ASDU
				load := float32(100)
				g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
					g.locked(func() { frames, waiting = waiting, nil })
					if !isMarker(request) {
						time.Sleep(c.takes)
						g.locked(func() { frames = append(frames, replyTo(request, 0, float(1, load))...) })
					} else if c.refuses {
						refused := replyTo(request, 0)[0]
						refused.Negative = true
						frames = append(frames, refused)
					}
					return frames
				}
				s := g.open(t, line.Options{}, "/1/1")
				devicetest.Expect(t, s.Read(), 100.0)
				for range 20 {
					time.Sleep(time.Second)
					g.locked(func() {
						waiting = slices.Repeat(replyTo(frame{subject: wholeStation}.commandTo(1), 0, float(1, load)), c.replies)
						load += 50
					})
					devicetest.Expect(t, s.Read(), float64(load))
				}
			})
		})
	}
}

// takesAWaitingReply reports whether an RTU that ignores groups can pass off so many replies to another master, which leave it one at a time.
func takesAWaitingReply(t *testing.T, replies int, takes time.Duration) (taken bool) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		var waiting []float32
		load := float32(100)
		g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
			if !isMarker(request) {
				time.Sleep(takes)
				g.locked(func() {
					waiting = append(waiting, load)
					frames, waiting = replyTo(request, 0, float(1, waiting[0])), waiting[1:]
				})
			}
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1")
		for range 3 {
			devicetest.Expect(t, s.Read(), 100.0)
		}
		g.locked(func() { waiting, load = slices.Repeat([]float32{load}, replies), 150 })
		taken = s.Read()[0].Value == 100
	})
	return taken
}

func TestKnownBugRTUWithNoGroupsPassesOffAWaitingReply(t *testing.T) {
	if takesAWaitingReply(t, 1, 100*time.Millisecond) {
		t.Error("one reply is taken even on a line with time for a check")
	}
	if !takesAWaitingReply(t, 2, 100*time.Millisecond) {
		t.Error("the second of two is no longer taken, so that known issue can go")
	}
	if !takesAWaitingReply(t, 1, 700*time.Millisecond) {
		t.Error("a full line no longer takes one, so that known issue can go")
	}
}
