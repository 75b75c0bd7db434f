package iec104

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

// plainRTU ignores groups and has no originator address. It serves everything in turn, also the SCADA's interrogations.
type plainRTU struct {
	takes, readTakes time.Duration
	// reads is what it does with a read: "refuses", "ignores", "closes", "stops" refusing after ten, "loses" every 20th,
	// or refuses it and is "busy" for the next request.
	reads string
	// waiting is how many of the SCADA's replies lie ahead of every tenth reading.
	waiting int
	// unseen says that the SCADA has never interrogated before.
	unseen bool
	// options are those of its source. groups makes it "serve" or "refuse" them, and numbered makes it give back originator addresses.
	options, groups string
	numbered        bool
}

// poll reads it each second for five minutes.
func (p plainRTU) poll(t *testing.T) (right, wrong int) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		var waiting []float32
		load, reads, busy := float32(100), 0, false
		scada := func(load float32) {
			g.send(t, replyTo(frame{subject: wholeStation}.commandTo(1), 0, float(1, load))...)
		}
		g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
			var ahead []float32
			g.locked(func() { ahead, waiting = waiting, nil })
			for _, old := range ahead {
				time.Sleep(p.takes)
				scada(old)
			}
			refusal := asdu.New(asdu.CauseActivationCon, 1, request.First())
			refusal.Negative = true
			switch {
			case isMarker(request) && p.groups == "":
				return nil
			case isMarker(request):
				if time.Sleep(p.takes); p.groups == "serve" {
					return replyTo(request, 0)
				}
			case request.Type == asdu.C_RD_NA_1:
				time.Sleep(p.readTakes)
				if p.reads == "closes" {
					g.locked(func() { _ = g.conns[len(g.conns)-1].Close() })
				}
				if reads++; p.reads == "ignores" || p.reads == "closes" || p.reads == "stops" && reads > 10 || p.reads == "loses" && reads%20 == 0 {
					return nil
				}
				busy = p.reads == "busy"
			case busy:
				busy = false
			default:
				time.Sleep(p.takes)
				g.locked(func() {
					frames = replyTo(request, map[bool]uint8{true: request.Originator}[p.numbered], float(1, load))
				})
				return frames
			}
			return []*asdu.ASDU{refusal}
		}
		s := g.open(t, line.Options{}, "/1/1"+p.options)
		for range 5 {
			s.Read()
		}
		if !p.unseen {
			scada(load)
		}
		for i, began := 1, time.Now(); time.Since(began) < 5*time.Minute; i++ {
			time.Sleep(time.Second - time.Since(began)%time.Second)
			g.locked(func() {
				if i%10 == 0 {
					waiting = slices.Repeat([]float32{load}, p.waiting)
				}
				load++
			})
			if r := s.Read()[0]; r.Value == float64(load) {
				right++
			} else if r.Err == nil {
				wrong++
			}
		}
	})
	return right, wrong
}

func TestRefusedReadBringsOutTheRepliesThatWaitInsideAnRTU(t *testing.T) {
	for _, takes := range []time.Duration{100 * time.Millisecond, 400 * time.Millisecond, 700 * time.Millisecond} {
		for _, waiting := range []int{1, 2, 5, 12} {
			p := plainRTU{takes: takes, readTakes: 10 * time.Millisecond, reads: "refuses", waiting: waiting}
			if right, wrong := p.poll(t); wrong > 0 || right < 100 {
				t.Errorf("%+v: %d values were right, and %d old", p, right, wrong)
			}
		}
	}
}

func TestFlushesCostASoundRTUFewSamples(t *testing.T) {
	const quick, slow = 20 * time.Millisecond, 600 * time.Millisecond
	for p, least := range map[plainRTU]int{
		{takes: quick, readTakes: quick, reads: "refuses"}: 300,
		{takes: slow, readTakes: quick, reads: "refuses"}:  300,
		{takes: slow, readTakes: slow, reads: "refuses"}:   297,
		{takes: quick, reads: "ignores"}:                   300,
		{takes: quick, reads: "closes"}:                    290,
		{takes: quick, reads: "busy"}:                      295,
		{takes: quick, reads: "stops"}:                     280,
		{takes: quick, reads: "loses"}:                     180,
	} {
		t.Run(fmt.Sprint(p), func(t *testing.T) {
			if right, wrong := p.poll(t); wrong > 0 || right < least {
				t.Errorf("%d values of 300 were right, and %d old", right, wrong)
			}
		})
	}
}

func TestGatewayThatClosesForAFlushGetsOnlyOne(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if request.Type == asdu.C_RD_NA_1 {
				g.locked(func() { _ = g.conns[len(g.conns)-1].Close() })
			} else if !isMarker(request) {
				return replyTo(request, 0, float(1, 7))
			}
			return nil
		}
		s := g.open(t, line.Options{}, "/1/1?overlap=restart", "/2/1?overlap=restart", "/3/1?overlap=restart")
		for began := time.Now(); time.Since(began) < 2*flushTrialEvery; time.Sleep(20 * time.Second) {
			devicetest.Expect(t, s.Read(), 7.0, 7.0, 7.0)
		}
		if g.dials() != 2 {
			t.Errorf("it took %d connections", g.dials())
		}
	})
}

func TestKnownBugRepliesPassIfNoFlushBringsThemOut(t *testing.T) {
	const quick, slow = 100 * time.Millisecond, 600 * time.Millisecond
	for _, p := range []plainRTU{
		{takes: quick, reads: "refuses", waiting: 2, unseen: true},
		{takes: quick, reads: "ignores", waiting: 2},
		{takes: slow, readTakes: slow, reads: "refuses", waiting: 1},
	} {
		if _, wrong := p.poll(t); wrong == 0 {
			t.Errorf("%+v gave no old value, so that known issue can go", p)
		}
	}
}

// The RTU sets an interrogation aside, and ends it only after a later marker.
func TestKnownBugRTUThatRepliesOutOfOrderGivesAnOldValue(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		var aside []*asdu.ASDU
		load := float32(100)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if isMarker(request) {
				return replyTo(request, 0)
			}
			if load++; load == 102 {
				aside = replyTo(request, 0, float(1, load))
				return nil
			}
			return slices.Concat(aside, replyTo(request, 0, float(1, load)))
		}
		s := g.open(t, line.Options{}, "/1/1")
		devicetest.Expect(t, s.Read(), 101.0)
		devicetest.Expect(t, s.Read(), "no reply")
		if s.Read()[0].Value != 102 {
			t.Error("the old reply is not taken, so the known issue can go")
		}
	})
}

func TestRTUThatARefusedReadUpsetsIsStillRead(t *testing.T) {
	for _, c := range []struct {
		deafFor, closesAfter time.Duration
		mostUnknown          int
	}{{20 * time.Millisecond, 0, 0}, {500 * time.Millisecond, 0, 40}, {0, 20 * time.Millisecond, 10}, {0, 2500 * time.Millisecond, 10}} {
		withGateway(t, true, func(t *testing.T, g *rtuGateway) {
			var readAt time.Time
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				if isMarker(request) || time.Since(readAt) < c.deafFor {
					return nil
				} else if request.Type != asdu.C_RD_NA_1 {
					return replyTo(request, 0, float(1, 7))
				}
				if readAt = time.Now(); c.closesAfter > 0 {
					g.locked(func() {
						conn := g.conns[len(g.conns)-1]
						time.AfterFunc(c.closesAfter, func() { _ = conn.Close() })
					})
				}
				refusal := asdu.New(asdu.CauseActivationCon, 1, request.First())
				refusal.Negative = true
				return []*asdu.ASDU{refusal}
			}
			s := g.open(t, line.Options{}, "/1/1")
			for range 5 {
				s.Read()
			}
			g.send(t, replyTo(frame{subject: wholeStation}.commandTo(1), 0, float(1, 7))...)
			const lasts = flushTrialEvery + 5*time.Minute
			unknown := int(lasts.Seconds())
			for began := time.Now(); time.Since(began) < lasts; {
				if time.Sleep(time.Second - time.Since(began)%time.Second); s.Read()[0].Err == nil {
					unknown--
				}
			}
			if unknown > c.mostUnknown || g.dials() > 2 {
				t.Errorf("%+v: it was unknown for %d s, and took %d connections", c, unknown, g.dials())
			}
		})
	}
}
