package workload

import (
	"errors"
	"math/rand/v2"
	"time"
)

const (
	// On a hard site, lostShare of the sensors are cut off for good.
	lostShare = 0.003
	// A link that slows there takes nearlyLate times the longest round trip that is still prompt for some query.
	nearlyLate = 0.98
)

// Hard returns w with the faults that most tempt a planner to give up on answers that it owes. A few lost sensors
// take up part of many accuracies, and each of w's cuts and slow spells leaves its sensors only just prompt.
func Hard(w *Workload, seed uint64) *Workload {
	hard := *w
	hard.Faults = func() ([]Fault, error) {
		faults, errFaults := w.Faults()
		queries, errQueries := w.Queries()
		if err := errors.Join(errFaults, errQueries); err != nil || len(queries) == 0 {
			return faults, err
		}
		random, sensors := rand.New(rand.NewPCG(seed, partHard)), w.Inventory.List()
		lost := Fault{Kind: Cut, At: WarmUp, For: End(queries)}
		for _, i := range random.Perm(len(sensors))[:1+int(lostShare*float64(len(sensors)))] {
			lost.Sensors = append(lost.Sensors, sensors[i].ID)
		}
		harder := []Fault{lost}
		for _, f := range faults {
			if f.Kind == Slow || f.Kind == Cut {
				promptMs := float64(max(0, queries[random.IntN(len(queries))].DeadlineMs-50)) / 1.25
				f.Kind, f.Latency = Slow, time.Duration(nearlyLate*promptMs)*time.Millisecond
			}
			harder[0].At = min(harder[0].At, f.At)
			harder = append(harder, f)
		}
		return harder, nil
	}
	return &hard
}
