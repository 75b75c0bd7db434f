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
func cutOneInFive(t *testing.T, seed uint64, from, until time.Duration) (mostProbed int) {
	s := seededScene(t, seed, 4, loneMeters(400, time.Second, func(i, second int) float64 { return 50 + 5*math.Sin(float64(i+second)/9) })...)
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

// One run says little: its dearest query takes from 40 to 95 probes, and from 50 to 130 if the fault's spread is not foreseen.
func TestOthersDoNotMakeUpForAFaultThatIsStillSpreading(t *testing.T) {
	const runs = 16
	probed := 0
	for run := range uint64(runs) {
		probed += cutOneInFive(t, *firstSeed+run, 19*time.Second, 22*time.Second)
	}
	if t.Logf("the dearest query took %d probes on average", probed/runs); probed > 66*runs {
		t.Fail()
	}
}

func TestOthersDoNotMakeUpForTheLastSensorsToReturn(t *testing.T) {
	if probed := cutOneInFive(t, *firstSeed, 29*time.Second, 32*time.Second); probed > 40 {
		t.Errorf("one query took %d probes", probed)
	}
}
