package iec104

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/devicetest"
)

func TestEveryReadingHasAMarkerIfAllOfThemFit(t *testing.T) {
	for _, c := range []struct{ groups, millis, markers int }{{1, 400, 20}, {4, 100, 80}, {4, 160, 0}} {
		withGateway(t, true, func(t *testing.T, g *rtuGateway) {
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				time.Sleep(time.Duration(c.millis) * time.Millisecond)
				return replyTo(request, 0, float(1, 7), float(2, 7), float(3, 7), float(4, 7))
			}
			var points []string
			for i := range c.groups {
				points = append(points, fmt.Sprintf("/1/%d?group=%[1]d", i+1))
			}
			s := g.open(t, line.Options{}, points...)
			s.Read()
			requests := &s.Readers[0].Network.Requests
			requests.Store(0)
			for range 20 {
				devicetest.Expect(t, s.Read()[:1], 7.0)
			}
			if markers := int(requests.Load()) - 20*c.groups; markers != c.markers {
				t.Errorf("%+v: %d markers were sent", c, markers)
			}
		})
	}
}

func TestIgnoredGroupTakesLittleOfTheLine(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		removed := time.Now().Add(time.Minute)
		restored := removed.Add(outage)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, request.Originator, float(1, 7), float(2, 7))
			if f, _ := frameOf(frames[0]); f.subject == groupOf(2) && !time.Now().Before(removed) && time.Now().Before(restored) {
				return nil
			}
			return frames
		}
		expectOthersAreRead(t, g.open(t, line.Options{}, "/1/1?group=1", "/2/1", "/1/2?group=2"), 2, removed)
	})
}

func TestRTUThatItsGatewaySlowlyRefusesTakesLittleOfTheLine(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		dies := time.Now().Add(time.Minute)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, request.Originator, float(1, 7))
			if dead := time.Since(dies); request.CommonAddr == 2 && dead >= 0 && dead < outage {
				time.Sleep(3 * time.Second)
				frames[0].Negative = true
				return frames[:1]
			}
			return frames
		}
		expectOthersAreRead(t, g.open(t, line.Options{}, "/1/1", "/2/1"), 1, dies)
	})
}

const outage = 10 * time.Minute

// expectOthersAreRead takes a site whose values are all 7, and whose sensors have an outage, apart from the first few sound ones.
func expectOthersAreRead(t *testing.T, s *devicetest.Site, sound int, from time.Time) {
	t.Helper()
	sevens, samples := slices.Repeat([]any{7.0}, len(s.Read())), 0
	for time.Sleep(time.Until(from)); time.Since(from) < outage; time.Sleep(time.Second) {
		devicetest.Expect(t, s.Read()[:sound], sevens[:sound]...)
		samples++
	}
	if samples < 450 {
		t.Errorf("the sound sensors gave %d samples in %v", samples, outage)
	}
	time.Sleep(line.LongestRest)
	devicetest.Expect(t, s.Read(), sevens...)
}

func TestPointsOnDemandLeaveRoomForMarkers(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			if request.Type == asdu.C_RD_NA_1 {
				time.Sleep(950 * time.Millisecond)
			}
			return replyTo(request, 0, float(max(1, request.First().Address()), 7))
		}
		s := g.open(t, line.Options{}, "/1/1")
		s.Read()
		network, onDemand := s.Readers[0].Network, wire.Spec{Kind: wire.Live, Period: time.Second, MaxRate: 1}
		devicetest.Expect(t, devicetest.OpenLike(t, network, onDemand, "iec104://rtu/1/2?ask=read").Read(), 7.0)
		network.Requests.Store(0)
		if s.Read(); network.Requests.Load() != 2 {
			t.Error("an idle line had no room for a marker")
		}
	})
}

func TestDeadRTUTakesLittleOfTheLineHoweverManyGroupsItHas(t *testing.T) {
	for _, groups := range []int{2, 8, 15} {
		for _, livesFor := range []time.Duration{0, 5 * time.Minute} {
			t.Run(fmt.Sprint(groups, livesFor), func(t *testing.T) {
				withGateway(t, true, func(t *testing.T, g *rtuGateway) {
					dies := time.Now().Add(livesFor)
					g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
						frames := replyTo(request, request.Originator, float(1, 7))
						f, _ := frameOf(frames[0])
						if dead := time.Since(dies); request.CommonAddr == 2 && (f.subject == groupOf(lastGroup) || dead >= 0 && dead < outage) {
							return nil
						}
						return frames
					}
					expectOthersAreRead(t, g.open(t, line.Options{}, besideGroups(groups)...), 1, dies)
				})
			})
		}
	}
}

// besideGroups is a point of one RTU, and one in each of the first groups of another.
func besideGroups(groups int) []string {
	points := []string{"/1/1"}
	for i := range groups {
		points = append(points, fmt.Sprint("/2/1?group=", i+1))
	}
	return points
}

func TestIgnoredGroupsDoNotKeepASoundOneFromReturning(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		mended := time.Now().Add(outage)
		g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
			frames := replyTo(request, request.Originator, float(1, 7))
			if f, _ := frameOf(frames[0]); request.CommonAddr == 2 && (time.Now().Before(mended) || f.subject != wholeStation && f.subject != groupOf(8)) {
				return nil
			}
			return frames
		}
		for s := g.open(t, line.Options{}, besideGroups(8)...); time.Since(mended) < 2*outage; time.Sleep(time.Second) {
			if got := s.Read(); time.Since(mended) > outage {
				devicetest.Expect(t, got[8:], 7.0)
			}
		}
	})
}

func TestMarkersThatBecomeSlowTakeLittleOfTheLine(t *testing.T) {
	for _, refuses := range []bool{true, false} {
		withGateway(t, true, func(t *testing.T, g *rtuGateway) {
			slows := time.Now().Add(time.Minute)
			g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
				time.Sleep(10 * time.Millisecond)
				frames := replyTo(request, 0, float(1, 7))
				if slow := time.Since(slows); request.CommonAddr == 2 && isMarker(request) && slow >= 0 && slow < outage {
					if time.Sleep(3 * time.Second); refuses {
						frames[0].Negative = true
						return frames[:1]
					}
				}
				return frames
			}
			s := g.open(t, line.Options{}, "/1/1", "/2/1")
			expectOthersAreRead(t, s, 2, slows)
			requests := &s.Readers[0].Network.Requests
			requests.Store(0)
			if s.Read(); requests.Load() != 4 {
				t.Error("the markers did not return once they were quick again")
			}
		})
	}
}

func TestMarkersThatWaitBehindAnotherMastersRepliesGoOn(t *testing.T) {
	withGateway(t, true, func(t *testing.T, g *rtuGateway) {
		var waiting []*asdu.ASDU
		load := float32(100)
		g.serve = func(request *asdu.ASDU) (frames []*asdu.ASDU) {
			if g.locked(func() { frames, waiting = waiting, nil }); frames != nil {
				g.send(t, frames...)
				time.Sleep(3 * time.Second)
			}
			g.locked(func() { frames = replyTo(request, 0, float(1, load)) })
			return frames
		}
		s := g.open(t, line.Options{}, "/1/1")
		for range 20 {
			devicetest.Expect(t, s.Read(), float64(load))
			g.locked(func() { waiting, load = replyTo(frame{subject: wholeStation}.commandTo(1), 0, float(1, load)), load+1 })
		}
	})
}
