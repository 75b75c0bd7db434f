package chaos

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

// cutMeters has 400 meters that sample in turn, and cuts the first of them at 20 s: 19 for good, which just fit the accuracy,
// and some more until 30 s. Every query between two times must be answered, with at most one probe of each meter.
func cutMeters(t *testing.T, more int, from, until time.Duration) {
	const meters = 400
	s := sceneOf(t, 4, loneMeters(meters, time.Second, func(i, second int) float64 { return 50 + 5*math.Sin(float64(i+second)/9) })...)
	for i := range 19 + more {
		cut := workload.Fault{Kind: workload.Cut, Sensors: []string{fmt.Sprint("m", i)}, At: 19900 * time.Millisecond, For: time.Minute}
		if i >= 19 {
			cut.For = 10 * time.Second
		}
		s.Inject(cut)
	}
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(2000), DeadlineMs: 500}
	var asked []uint64
	for ; s.Now() < until; s.wait(0.05) {
		if number := s.Send(1, request); s.Now() > from {
			asked = append(asked, number)
		}
	}
	s.wait(1)
	for _, number := range asked {
		if r := s.Record(number); r.Reply.Status != api.Answer || r.Reply.Probed > meters {
			t.Errorf("at %v: %s [%g, %g] after %d probes", r.Sent, r.Reply.Status, r.Reply.Low, r.Reply.High, r.Reply.Probed)
		}
	}
}

func TestOthersMakeUpForAFaultThatMayStillBeSpreading(t *testing.T) {
	cutMeters(t, 0, 19*time.Second, 22*time.Second)
}

func TestOthersMakeUpAsSoonAsEnoughSensorsHaveReturned(t *testing.T) {
	cutMeters(t, 20, 30500*time.Millisecond, 33*time.Second)
}
