package device

import (
	"math"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/inventory/source"
)

// Whatever bytes come before a reply, a read neither panics nor hangs, and the line recovers.
func FuzzModbusNoise(f *testing.F) {
	for _, noise := range [][]byte{nil, {1, 3, 0xff}, {1, 0x83, 5, 0x81, 0x33}, {0, 0, 0, 0, 0, 3, 1, 0x83, 2}, {1, 3, 0, 20, 0, 1}} {
		f.Add(noise, true)
		f.Add(noise, false)
	}
	f.Fuzz(func(t *testing.T, noise []byte, rtu bool) {
		withGateway(t, func(t *testing.T, g *gateway) {
			g.rtu = rtu
			noisy := 2
			g.serve = func(q query) []byte {
				if noisy--; noisy >= 0 {
					g.write(noise[:min(len(noise), 600)])
				}
				return q.give(0)
			}
			s := g.open(t, "20?unit=1", "400?unit=1")
			for range 4 {
				for _, r := range s.read() {
					if r.Err != nil && strings.Contains(r.Err.Error(), "malformed reply") {
						t.Fatal(r.Err)
					}
				}
				time.Sleep(30 * time.Second)
			}
			expect(t, s.read(), 20.0, 400.0)
		})
	})
}

// The frames are looked at on the library's goroutine, where a panic would end the station.
func FuzzRTUFrame(f *testing.F) {
	request := asdu.New(asdu.CauseActivation, 1, asdu.Interrogation{Qualifier: asdu.QOIStation})
	for _, a := range replyTo(request, 0, float(1, 7), asdu.Bitstring32{IOA: 1}, asdu.MeasuredNormalized{IOA: 1}) {
		raw, _ := a.Encode(asdu.IEC104)
		f.Add(raw)
	}
	parsed, _ := source.Parse("iec104://rtu/1/1?scale=3")
	f.Fuzz(func(t *testing.T, raw []byte) {
		a, err := asdu.Decode(raw, asdu.IEC104)
		if err != nil {
			return
		}
		if _, replies := subjectOf(a); !replies {
			return
		}
		reply := rtuReply{request: request, cause: asdu.CauseInterrogatedStation, confirmed: true}
		if reply.add(a); slices.ContainsFunc(reply.data, func(a *asdu.ASDU) bool { return a.Cause != reply.cause || !isData(a) }) {
			t.Errorf("%v was taken for interrogated data", a)
		}
		for _, object := range a.Objects {
			if r := objectReading(object, parsed.(source.Object)); (r.Err != nil) != math.IsNaN(r.Value) || math.IsInf(r.Value, 0) {
				t.Errorf("%v gave %+v", object, r)
			}
		}
	})
}
