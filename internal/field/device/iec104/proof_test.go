package iec104

import (
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestRequiredProofLetsNoReplyToAnotherMasterPass(t *testing.T) {
	for _, takes := range []time.Duration{100 * time.Millisecond, 700 * time.Millisecond} {
		for _, waiting := range []int{1, 2, 5} {
			for _, p := range []plainRTU{{groups: "serve"}, {groups: "refuse"}, {numbered: true}, {}, {reads: "ignores"}} {
				for _, p.unseen = range []bool{false, true} {
					p.takes, p.waiting, p.options = takes, waiting, "?proof=required"
					right, wrong := p.poll(t)
					if proves := p.groups != "" || p.numbered; wrong > 0 || proves && right < 100 || !proves && right > 0 {
						t.Errorf("%+v: %d values were right, and %d old", p, right, wrong)
					}
				}
			}
		}
	}
}

func TestRTUThatProvesNothingIsReadOnceItServesTheGroup(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		mended := time.Now().Add(20 * time.Minute)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if isMarker(request) && time.Now().Before(mended) {
				return nil
			}
			return replyTo(request, 0, float(1, 7))
		}
		s := g.open(t, line.Options{}, "/1/1?proof=required")
		for ; time.Until(mended) > time.Minute; time.Sleep(time.Second) {
			devicetest.Expect(t, s.Read(), "group 16")
		}
		time.Sleep(time.Until(mended) + line.LongestRest)
		devicetest.Expect(t, s.Read(), 7.0)
	})
}

func TestRequiredProofOfAReadIsItsOriginatorAddress(t *testing.T) {
	for numbered, want := range map[bool]any{true: 7.0, false: "originator address"} {
		withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				return replyTo(request, map[bool]uint8{true: request.Originator}[numbered], float(1, 7))
			}
			s := g.open(t, line.Options{}, "/1/1?ask=read&proof=required")
			for range 10 {
				devicetest.Expect(t, s.Read(), want)
			}
		})
	}
}

// requestsFor100 counts those of a sound RTU's samples, after its first few.
func requestsFor100(t *testing.T, options, assume string, numbered, ignoresGroups bool) (requests int64, takes time.Duration) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.assume, g.serve = assume, func(request *asdu.ASDU) []*asdu.ASDU {
			if time.Sleep(50 * time.Millisecond); ignoresGroups && isMarker(request) {
				return nil
			}
			return replyTo(request, map[bool]uint8{true: request.Originator}[numbered], float(1, 7))
		}
		s := g.open(t, line.Options{}, "/1/1"+options)
		for i := range 105 {
			if time.Sleep(time.Second); i == 5 {
				s.Readers[0].Network.Requests.Store(0)
			}
			got := s.Read()
			devicetest.Expect(t, got, 7.0)
			requests, takes = s.Readers[0].Network.Requests.Load(), got[0].Takes
		}
	})
	return requests, takes
}

func TestFactOrProofTakesNoMoreRequestsThanABareSource(t *testing.T) {
	for _, c := range []struct {
		options, assume         string
		numbered, ignoresGroups bool
		bare, want              int64
	}{
		{"", "sole_master", false, false, 200, 100},
		{"", "sole_master", false, true, 200, 100},
		{"", "sole_master", true, false, 100, 100},
		{"?proof=required", "", false, false, 200, 200},
		{"?proof=required", "", true, false, 100, 100},
		{"?proof=required", "", true, true, 100, 100},
	} {
		bare, _ := requestsFor100(t, "", "", c.numbered, c.ignoresGroups)
		got, takes := requestsFor100(t, c.options, c.assume, c.numbered, c.ignoresGroups)
		if bare != c.bare || got != c.want {
			t.Errorf("%+v: it took %d requests, and %d when bare", c, got, bare)
		}
		// A check advises a period by this, so it must count a marker that is never skipped.
		if want := time.Duration(c.want) * 50 * time.Millisecond / 100; takes.Round(10*time.Millisecond) != want {
			t.Errorf("%+v: a reading is said to take %v, want %v", c, takes, want)
		}
	}
}

func TestSoleMasterStillTakesNoLateReplyOfItsOwn(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		load, stalls := float32(100), false
		g.assume, g.serve = "sole_master", func(request *asdu.ASDU) (frames []*asdu.ASDU) {
			var late bool
			if g.locked(func() { frames, late, stalls = replyTo(request, 0, float(1, load)), stalls, false }); late {
				time.Sleep(17 * time.Second)
			}
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1")
		devicetest.Expect(t, s.Read(), 100.0)
		g.locked(func() { stalls = true })
		devicetest.Expect(t, s.Read(), "no reply")
		g.locked(func() { load = 150 })
		devicetest.Expect(t, devicetest.Eventually(t, s), 150.0)
	})
}
