package chaos

import (
	"fmt"
	"math"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
)

// cutOneInFive has 400 meters that sample in turn, and cuts 80 of them from 20 s to 30 s. A quarter of those would fit the accuracy.
// It returns the most probes that one query took between two times.
func cutOneInFive(t *testing.T, from, until time.Duration) (mostProbed int) {
	s := sceneOf(t, 4, loneMeters(400, time.Second, func(i, second int) float64 { return 50 + 5*math.Sin(float64(i+second)/9) })...)
	cut := workload.Fault{Kind: workload.Cut, At: 20 * time.Second, For: 10 * time.Second}
	for i := 0; i < 400; i += 5 {
		cut.Sensors = append(cut.Sensors, fmt.Sprint("m", i))
	}
	s.Inject(cut)
	request := api.Request{Query: "sum(load)", Accuracy: api.Within(2000), DeadlineMs: 500}
	var asked []uint64
	for ; s.Now() < until; s.wait(0.05) {
		if number := s.Send(1, request); s.Now() > from {
			asked = append(asked, number)
		}
	}
	s.wait(1)
	for _, number := range asked {
		mostProbed = max(mostProbed, s.Record(number).Reply.Probed)
	}
	return mostProbed
}

func TestOthersDoNotMakeUpForAFaultThatIsStillSpreading(t *testing.T) {
	if probed := cutOneInFive(t, 19*time.Second, 22*time.Second); probed > 40 {
		t.Errorf("one query took %d probes", probed)
	}
}

func TestOthersDoNotMakeUpForTheLastSensorsToReturn(t *testing.T) {
	if probed := cutOneInFive(t, 29*time.Second, 32*time.Second); probed > 40 {
		t.Errorf("one query took %d probes", probed)
	}
}
