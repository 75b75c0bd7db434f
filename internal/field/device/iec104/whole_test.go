package iec104

import (
	"slices"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/field/device/line"
)

// Load moves between two feeders, whose values add up to 1,000 in each reply and come in frames of their own.
// Some replies are cut short, and some of those are restarted at once by another master's interrogation.
func TestOneSampleComesFromOneWholeReply(t *testing.T) {
	for _, options := range []string{"", "?overlap=restart"} {
		for _, numbered := range []bool{false, true} {
			withRTUGateway(t, func(t *testing.T, g *rtuGateway) {
				served, known := 0, 0
				whole := func(request *asdu.ASDU, number uint8) []*asdu.ASDU {
					served++
					first, second := replyTo(request, number, float(1, float32(served))), replyTo(request, number, float(2, float32(1000-served)))
					return slices.Concat(first[:2], second[1:])
				}
				g.serve = func(request *asdu.ASDU) []*asdu.ASDU {
					number := map[bool]uint8{true: request.Originator}[numbered]
					if isMarker(request) {
						return replyTo(request, number)
					}
					switch frames := whole(request, number); {
					case served%50 == 0:
						return frames[:2]
					case served%7 == 0 && options != "":
						return slices.Concat(frames[:2], whole(request, 0))
					default:
						return frames
					}
				}
				s := g.open(t, line.Options{}, "/1/1"+options, "/1/2"+options)
				for range 60 {
					time.Sleep(time.Second)
					r := s.Read()
					if r[0].Err != nil && r[1].Err != nil {
						continue
					}
					if known++; r[0].Value+r[1].Value != 1000 {
						t.Errorf("with %q, a sample was %v and %v", options, r[0].Value, r[1].Value)
					}
				}
				if known < 40 {
					t.Errorf("with %q, only %d of 60 samples were known", options, known)
				}
			})
		}
	}
}
