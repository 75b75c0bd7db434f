package chaos

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"slices"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// noteSamples has the truth follow the times at which the site's devices take their samples. A sample is not the latest until then.
func noteSamples(site *Site, keepAlive time.Duration) {
	const notYet = time.Hour
	site.Reads = make([]sim.Reads, len(site.Truth))
	for i := range site.Reads {
		for range len(site.Truth[i].Values) + 1 {
			site.Reads[i] = append(site.Reads[i], sim.Read{Taken: notYet})
		}
	}
	reads, sensors := site.Reads, site.Inventory.List()
	site.SensorLink = &sim.SensorLink{KeepAlive: keepAlive, Took: func(sensor int32, sample int64, at clock.Time) {
		own := reads[sensor]
		if sample >= 0 && sample < int64(len(own)) && own[sample].Taken != notYet {
			own[sample].Retaken = append(own[sample].Retaken, at.Sub(clock.StartOf(sample, sensors[sensor].Period)))
		}
		for k := min(sample, int64(len(own)-1)); k >= 0 && own[k].Taken == notYet; k-- {
			own[k].Taken = at.Sub(clock.StartOf(k, sensors[sensor].Period))
		}
	}}
}

// link puts every sensor on a device with up to two others. Their values rest from healthy on, since only then is an exact answer owed at every instant.
func (d dice) link(site *Site, healthy time.Duration) {
	together, free := 1+d.IntN(3), oneOf(d, 0, 0.8, 1)
	linked := &inventory.Patch{Fields: inventory.Fields, Sensors: slices.Clone(site.Inventory.List())}
	for i := range site.Truth {
		s := &linked.Sensors[i]
		// The times of samples before the first could not be noted.
		site.Truth[i].Phase, site.Readings[i].Phase = -site.Truth[i].Phase, -site.Truth[i].Phase
		d.readsUntilRest(s.Period, healthy, site.Truth[i].Values, site.Readings[i].Values)
		if s.Source = fmt.Sprintf("sensor://%s.%d/%s?heartbeat_ms=1", s.Station, i/together, s.ID); d.Float64() < free {
			s.Source += "&signals=free"
		}
	}
	site.Inventory = testtool.MustGet(site.Inventory.Patched(linked))
	noteSamples(site, oneOf(d, time.Second, 2*time.Second))
	l := site.SensorLink
	l.Loss, l.Repeats, l.HoldUps, l.Longest = oneOf(d, 0, 0.05, 0.2), oneOf(d, 0, 0.1), oneOf(d, 0, 0.02, 0.2), oneOf(d, time.Second/4, 2*time.Second)
	l.Restarts, l.Moves, l.Stops, l.Pauses = oneOf(d, 0, 0.02), oneOf(d, 0, 0.02), oneOf(d, 0, 0.02, 0.1), oneOf(d, 0, 0.02)
}

func linkedTrial(t *testing.T, seed uint64) (answers int, err error) {
	const healed = 10 * time.Second
	d := dice{rand.New(rand.NewPCG(seed, 3))}
	site, err := d.site(healed, 6*healed, false)
	if err != nil {
		return 0, err
	}
	d.link(&site, healed)
	site.Seed, site.Trace = seed, sceneTrace(t)
	w, exam := newTrialWorld(site, seed%4 == 0, healed), healed+recovery
	w.Weather = d.weather()
	w.tracef("policy %s, link %+v", w.Policy, *w.SensorLink)
	for _, f := range d.faults(&site, healed) {
		if f.Kind == SecondCopy || seed%3 == 0 {
			continue // A device has only one station's address. Some seeds leave all the trouble to the link.
		}
		if w.Inject(f); f.Kind == SuspendField {
			exam += f.For
		}
	}
	questions := []api.Request{d.question(site.Inventory), d.question(site.Inventory), d.question(site.Inventory)}
	for ; w.Now() < exam; w.RunUntil(w.Now() + d.between(5*time.Millisecond, 200*time.Millisecond)) {
		if w.Send(1+d.IntN(site.Servers), d.harden(oneOf(d, questions...))); w.Now() >= healed {
			w.Weather, *w.SensorLink = Calm, sim.SensorLink{KeepAlive: w.SensorLink.KeepAlive, Took: w.SensorLink.Took}
		}
	}
	var demands []uint64
	for ; w.Now() < exam+examFor; w.RunUntil(w.Now() + 50*time.Millisecond) {
		r := oneOf(d, questions...)
		r.DeadlineMs, r.Explain = int(examDeadline.Milliseconds()), true
		demands = append(demands, w.Send(oneOf(d, w.Members()...), r))
	}
	w.RunUntil(w.Now() + examDeadline)
	result, err := w.Judge()
	if err != nil {
		return 0, err
	}
	return result.Answers, w.demandAnswers(demands)
}

func TestPromisesHoldOverTheSensorLink(t *testing.T) {
	var trials errgroup.Group
	trials.SetLimit(runtime.GOMAXPROCS(0))
	answers := make([]int, (*seeds+4)/5)
	for i := range answers {
		trials.Go(func() (err error) {
			seed := *firstSeed + uint64(i)
			if answers[i], err = linkedTrial(t, seed); err != nil {
				t.Errorf("seed %d: %v\nreplay: go test ./internal/lab/sim/chaos -run OverTheSensorLink -seed %[1]d -seeds 1 -trace-scenes", seed, err)
			}
			return nil
		})
	}
	_ = trials.Wait()
	total := 0
	for _, n := range answers {
		total += n
	}
	t.Logf("%d seeds: %d answers were judged", len(answers), total)
}

// A field machine is paused and its process restarts, all within one period. A device takes that sample again, and so answers sampled_after.
func TestSampleThatIsTakenAgainIsNewOverTheSensorLink(t *testing.T) {
	if _, err := linkedTrial(t, 44002013); err != nil {
		t.Error(err)
	}
}

// Few seeds lose a report that a device's later signals could hide. These do, though a change of timing can move some.
func TestLostReportIsMadeUpForOverTheSensorLink(t *testing.T) {
	for _, seed := range []uint64{65, 106, 132, 134, 150, 171, 271} {
		if _, err := linkedTrial(t, seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestHealedLinkedSiteIsAnswered(t *testing.T) {
	for _, seed := range []uint64{234, 8810012, 8830066} {
		if _, err := linkedTrial(t, seed); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}
