package chaos

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/model/inventory"
)

// fedMeters rest at their values, give or take the deadband.
func fedMeters(deadband float64, values ...float64) (meters []meter) {
	for i, v := range values {
		meters = append(meters, meter{
			id: fmt.Sprint("m", i), station: "s", reads: steady(v), timed: sim.Reads{{}},
			declare: func(s *inventory.Sensor) { s.Source = fmt.Sprintf("feed://%s?deadband=%v", s.ID, deadband) },
		})
	}
	return meters
}

func TestDeadbandWidensEveryAggregateExactly(t *testing.T) {
	for _, c := range []struct {
		query               string
		accuracy, low, high float64
		status              api.Status
	}{
		{"sum(load)", 1.1, 143.7, 144.8, api.Answer}, // A limit cuts the first to [0, 0.3].
		{"sum(load)", 0, 143.7, 144.8, api.Refusal},
		{"avg(load)", 0, 47.9, 144.8 / 3, api.Refusal},
		{"min(load)", 0, 0, 0.3, api.Refusal},
		{"max(load)", 0.4, 93.9, 94.3, api.Answer},
		{"count(load > 94.3)", 0, 0, 0, api.Answer},
		{"count(load >= 94.3)", 0, 0, 1, api.Refusal},
		{"count(load > 0.3)", 0, 2, 2, api.Answer},
		{"count(load < 49.8)", 0, 1, 1, api.Answer},
		{"count(load <= 49.8)", 0, 1, 2, api.Refusal},
	} {
		s := newScene(t, fedMeters(0.2, 0.1, 50, 94.1)...)
		for range 20 {
			r := s.ask(c.query, c.accuracy)
			if r.Status != c.status || max(r.Low-c.low, c.low-r.Low, r.High-c.high, c.high-r.High) > 1e-9 || r.Status == api.Refusal && r.Reason != api.TooSlow {
				t.Fatalf("at %v, %+v: got %+v", s.Now(), c, r)
			}
			s.wait(0.7)
		}
	}
}

func TestDecisionIsUnknownOnlyWithinTheDeadband(t *testing.T) {
	for query, want := range map[string]api.Verdict{
		"max(load) > 95": api.Unknown, "max(load) > 96": api.No, "max(load) >= 96": api.Unknown, "max(load) >= 92": api.Yes,
		"sum(load) > 148": api.No, "sum(load) > 147.9": api.Unknown, "min(load) < 60": api.Yes, "min(load) < 48": api.No,
	} {
		s := newScene(t, fedMeters(2, 94, 50)...)
		// One that has told all it can must not keep the other from being probed.
		s.ask(`sum(load{id="m0"})`, 0)
		if r := s.request(api.Request{Query: query}); r.Verdict != want {
			t.Errorf("%s: got %+v", query, r)
		}
	}
	s := newScene(t, fedMeters(2, 30, 10)...)
	s.ask(`sum(load{id="m0"})`, 0)
	if r := s.request(api.Request{Query: "min(load) < 20"}); r.Verdict != api.Yes {
		t.Errorf("got %+v", r)
	}
}

func TestDeadbandCostsLittleMoreThanNone(t *testing.T) {
	for _, c := range []struct {
		query string
		// The second accuracy leaves the same room beside the deadbands, or is out of reach.
		without, with float64
	}{{"count(load > 70)", 0, 0}, {"max(load)", 4, 8}, {"max(load)", 0, 0}, {"sum(load)", 200, 200 + 60*4}} {
		cost := func(deadband, accuracy float64) float64 {
			meters := fedMeters(deadband, make([]float64, 60)...)
			for i := range meters {
				random, v := rand.New(rand.NewPCG(uint64(i), 0)), 20+float64(i)*0.6
				meters[i].station, meters[i].timed = fmt.Sprint("s", i/20), nil
				walk := make([]float64, sceneSeconds)
				for k := range walk {
					v += random.NormFloat64() * 0.4
					walk[k] = v
				}
				meters[i].reads = func(k int) float64 { return walk[k] }
			}
			s, before := newScene(t, meters...), 0.0
			for i := range 200 {
				if s.ask(c.query, accuracy); i == 80 {
					before = s.spent()
				}
				s.RunUntil(2*time.Second + time.Duration(i+1)*600*time.Millisecond)
			}
			return s.spent() - before
		}
		without, with := cost(0, c.without), cost(2, c.with)
		if t.Logf("%s within %v: %v, against %v", c.query, c.with, with, without); with > 1.3*without {
			t.Errorf("%+v is too dear", c)
		}
	}
}

func TestPromisesHoldWithDeadbands(t *testing.T) {
	const healed = 8 * time.Second
	for seed := *firstSeed; seed < *firstSeed+*seeds/15; seed++ {
		d := dice{rand.New(rand.NewPCG(seed, 1))}
		site, err := d.site(healed, 2*healed, false)
		if err != nil {
			t.Fatal(err)
		}
		d.readLate(&site, healed)
		fed := &inventory.Patch{Fields: inventory.Fields}
		for i := range site.Reads {
			if s := site.Inventory.List()[i]; site.Reads[i] != nil {
				s.Source = fmt.Sprintf("feed://%s?deadband=%v", s.ID, oneOf(d, 0, 0.1, 1, 7))
				fed.Sensors = append(fed.Sensors, s)
			}
		}
		if site.Inventory, err = site.Inventory.Patched(fed); err != nil {
			t.Fatal(err)
		}
		site.Seed = seed
		w := NewWorld(site)
		w.Weather = d.weather()
		for _, f := range d.faults(&site, healed) {
			w.Inject(f)
		}
		questions := []api.Request{d.question(site.Inventory), d.question(site.Inventory), d.question(site.Inventory)}
		for ; w.Now() < healed; w.RunUntil(w.Now() + d.between(5*time.Millisecond, 200*time.Millisecond)) {
			w.Send(1+d.IntN(site.Servers), d.harden(oneOf(d, questions...)))
		}
		w.RunUntil(2 * healed)
		if _, err := w.Judge(); err != nil {
			t.Errorf("seed %d: %v", seed, err)
		}
	}
}

func TestRefusalNamesTheSensorsWhoseDeadbandsAreInTheWay(t *testing.T) {
	all := []string{"m0", "m1", "m2", "m3"}
	for _, c := range []struct {
		query    string
		accuracy float64
		want     []string
	}{
		{"sum(load)", 0, all}, {"sum(load)", 10, all}, {"avg(load)", 3, all}, {"sum(load) > 247", 0, all},
		{"max(load)", 1, all[2:]}, {"max(load) > 95.5", 0, all[2:]}, {"min(load)", 0, all[:1]}, {"count(load > 51)", 0, all[1:2]},
	} {
		for _, first := range []string{`sum(load{id="m0"})`, `sum(load{id="m3"})`, "sum(load)"} {
			s := newScene(t, fedMeters(2, 10, 50, 93, 94)...)
			s.ask(first, 0)
			for range 30 {
				request := api.Request{Query: c.query}
				if c.accuracy > 0 || c.query[len(c.query)-1] == ')' {
					request.Accuracy = api.Within(c.accuracy)
				}
				r := s.request(request)
				if !slices.Equal(slices.Sorted(slices.Values(r.Blockers)), c.want) {
					t.Errorf("at %v, %+v after %s: got %v, %+v [%v %v]", s.Now(), c, first, r.Blockers, r.Reachable, r.Low, r.High)
					break
				}
				s.wait(0.7)
			}
		}
	}
}
