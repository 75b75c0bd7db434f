package stutter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/internal/model/clock"
)

const short, long = 200 * time.Millisecond, time.Second

// fiveServers has the first so many steady. The last two are avoided if they stutter.
func fiveServers(steady int) (choices []Choice) {
	for i := range 5 {
		choices = append(choices, Choice{Name: fmt.Sprint(i), Ready: true, Server: &Server{Stutters: i >= steady, Avoided: i >= max(steady, 3)}})
	}
	return choices
}

func homes(now clock.Time, deadline time.Duration, choices []Choice) (questions [5]int) {
	for n := range 1000 {
		questions[Home(now, fmt.Sprint(n), deadline, choices)]++
	}
	return questions
}

func TestQuestionKeepsOneHomeWhileNoServerStutters(t *testing.T) {
	choices := fiveServers(5)
	want := homes(1, short, choices)
	for i, load := range []int{100, 0, 90, 10, 50} {
		choices[i].Load.Note(1, load)
	}
	for _, deadline := range []time.Duration{short, long} {
		if got := homes(1, deadline, choices); got != want {
			t.Errorf("with %v the servers have %v questions, want %v", deadline, got, want)
		}
	}
}

func TestLongDeadlinesLeaveABusySteadyServerFirst(t *testing.T) {
	const untold = -1
	for name, c := range map[string]struct {
		steadyLoad, othersLoad int
		shortHomes, longHomes  int
	}{
		"idle":          {30, 20, 1, 1},
		"busy":          {70, 20, 1, 4},
		"nearly full":   {92, 20, 3, 4},
		"older servers": {untold, untold, 1, 1},
		"older others":  {100, untold, 1, 1},
	} {
		choices := fiveServers(1)
		for i, load := range []int{c.steadyLoad, c.othersLoad, c.othersLoad, c.othersLoad, c.othersLoad} {
			if load != untold {
				choices[i].Load.Note(1, load)
			}
		}
		for deadline, want := range map[time.Duration]int{short: c.shortHomes, long: c.longHomes} {
			got := homes(1, deadline, choices)
			if used := len(slices.DeleteFunc(slices.Clone(got[:]), func(n int) bool { return n == 0 })); used != want {
				t.Errorf("%s: with %v the servers have %v questions, want %d in use", name, deadline, got, want)
			}
			if stale := homes(clock.Time(1).Add(loadLife), deadline, choices); stale[0] != 1000 {
				t.Errorf("%s: by old news the servers have %v questions", name, stale)
			}
		}
	}
}

// Each caller checks at times of its own. A question costs an engine the same however many callers bring it there, as its rounds do.
func playCallers(seed uint64) (busiest, homes, movesPerSecond float64) {
	const callers, questions, tick, base, total = 12, 40, 50 * time.Millisecond, 20, 150
	random := rand.New(rand.NewPCG(seed, 0))
	views, checkAt := make([][]Choice, callers), make([]clock.Time, callers)
	for i := range views {
		views[i] = fiveServers(1)
	}
	var loads [5]float64
	var split, samples, moves float64
	var last [questions]int
	for now := clock.Time(tick); now < clock.Time(20*time.Second); now = now.Add(tick) {
		for i, view := range views {
			if now >= checkAt[i] {
				checkAt[i] = now.Add(CheckEvery + time.Duration(random.Int64N(int64(CheckEvery))))
				for s := range view {
					view[s].Load.Note(now, int(loads[s]))
				}
			}
		}
		work, places := [5]float64{base, base, base, base, base}, 0
		for q := range questions {
			var asked [5]bool
			if home := Home(now, fmt.Sprint(seed, q), long, views[0]); home != last[q] {
				last[q], moves = home, moves+1
			}
			for _, view := range views {
				if s := Home(now, fmt.Sprint(seed, q), long, view); !asked[s] {
					asked[s], places = true, places+1
					work[s] += total / 4.28 / float64(1+q) // The heaviest is almost a quarter of the whole.
				}
			}
		}
		for s := range loads {
			loads[s] += (min(100, work[s]) - loads[s]) / 10
		}
		if now > clock.Time(3*time.Second) {
			busiest, split, samples = max(busiest, slices.Max(loads[:])), split+float64(places-questions)/questions, samples+1
		}
	}
	return busiest, 1 + split/samples, moves / questions / 20
}

func TestIndependentCallersDoNotHerdAndSeldomMoveAQuestion(t *testing.T) {
	for seed := range uint64(4) {
		if busiest, homes, rate := playCallers(seed); busiest > 85 || homes > 1.25 || rate > 0.75 {
			t.Errorf("seed %d: the load reached %.0f%%, and a question had %.2f homes and moved %.2f times a second", seed, busiest, homes, rate)
		}
	}
}

func TestKnownBugCallersCanCrowdOneServerForAMoment(t *testing.T) {
	if busiest, _, _ := playCallers(94000001); busiest <= 85 {
		t.Error("the seed no longer shows the bug, so find another or update docs/known-issues.md")
	}
}

// A server that is in use is checked at every stop, and an idle one only now and then.
func TestStoppedShareIsTheSameInUseAndIdle(t *testing.T) {
	const stop, meanRun, trip = 45 * time.Millisecond, 330 * time.Millisecond, time.Millisecond
	for _, inUse := range []bool{true, false} {
		random := rand.New(rand.NewPCG(1, 0))
		var lag Lag
		var sum, checks float64
		for now, due, stoppedAt := stop, stop, time.Second; now < 5*time.Minute; now += trip {
			if now >= stoppedAt+stop {
				stoppedAt = now + time.Duration(random.ExpFloat64()*float64(meanRun))
			}
			into, quiet, took := now-stoppedAt, CheckEvery, trip
			if into >= 0 {
				took += stop - into
			}
			if inUse {
				quiet = max(0, into)
			}
			if now >= due || inUse && into >= 15*time.Millisecond {
				now += took
				lag.Note(clock.Time(now), took, quiet)
				due, sum, checks = now+CheckEvery, sum+lag.stopped, checks+1
			}
		}
		if mean := sum / checks; mean < 0.09 || mean > 0.15 {
			t.Errorf("in use %t: it seems to be stopped for %.2f of the time, want 0.12", inUse, mean)
		}
	}
}
