package iec104

import (
	"testing"
	"time"

	"github.com/otfabric/go-iec104/asdu"

	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/testkit/devicetest"
)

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
		heard, replies := frameOf(a)
		if !replies {
			return
		}
		station := newAccount(0)
		station.unsure = false
		station.begin(wholeStation, source.Habits{}, time.Time{})
		station.next()
		station.hear(frame{role: confirmation, subject: wholeStation}, 0, time.Time{})
		if station.hear(heard, 0, time.Time{}) && (a.Cause != asdu.CauseInterrogatedStation || a.Type.InControlDirection()) {
			t.Errorf("%v was taken for interrogated data", a)
		}
		for _, object := range a.Objects {
			devicetest.CheckFiniteOrUnknown(t, objectReading(object, parsed.(source.Object)))
		}
	})
}
