package engine

import (
	"fmt"
	"reflect"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/clock"
	"halden.example/bracket/internal/wire"
)

func TestRepliesDoNotDependOnHowManyGoroutinesWork(t *testing.T) {
	const stations = 400
	play := func(busy float64) []*api.Reply {
		s := newSite(t, stations)
		s.Stopwatch = func() clock.Time { return 0 }
		for step := range 40 {
			for n := range 12 {
				s.ask(fmt.Sprintf("count(temperature > %d)", 50+n), 100)
				s.ask(fmt.Sprintf(`sum(temperature{station=~"s000%02d."})`, n), 100)
			}
			up := &wire.Up{Session: 1}
			for n := step % 5; n < stations; n += 5 {
				f := s.frame(n)
				f.Reports = []wire.Report{{Sensor: uint16(step % perStation), Seq: uint32(2 + step), Values: []float64{s.values[n*perStation+step%perStation]}}}
				up.Frames = append(up.Frames, f)
			}
			s.Frames(s.now, s.now, Route{}, up)
			// Two loads so near to each other space the rounds alike.
			s.load.busy = busy
			s.pass(5 * time.Millisecond)
		}
		s.pass(200 * time.Millisecond)
		return s.replies
	}
	alone, shared := play(sharedLoad), play(sharedLoad+1e-12)
	if len(alone) != 40*24 || alone[len(alone)-1].Status != api.Answer {
		t.Fatalf("%d replies, the last %+v", len(alone), alone[len(alone)-1])
	}
	if !reflect.DeepEqual(alone, shared) {
		t.Error("the replies differ")
	}
}
