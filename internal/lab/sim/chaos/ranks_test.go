package chaos

import (
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

// inBothSites runs a scenario in one partition, and with one for each station.
func inBothSites(t *testing.T, meters []meter, scenario func(scene)) {
	t.Run("whole", func(t *testing.T) { scenario(sceneWith(t, *firstSeed, 3, 3, meters)) })
	t.Run("split", func(t *testing.T) { scenario(sceneWith(t, *firstSeed, 3, 3, meters, stationsApart)) })
}

// steadyMeters are dealt to three stations in turn.
func steadyMeters(values ...float64) (meters []meter) {
	for i, v := range values {
		meters = append(meters, meter{id: fmt.Sprint("m", i), station: fmt.Sprint("s", i%3), reads: steady(v)})
	}
	return meters
}

// askPlainly asks for no explanation, which would make a quantile sort all its sensors.
func (s scene) askPlainly(query string, accuracy float64) *api.Reply {
	ticket := s.Send(1, api.Request{Query: query, Accuracy: api.Within(accuracy), DeadlineMs: 1000})
	for end := s.Now() + time.Second; s.Record(ticket).Reply == nil && s.Now() < end; {
		s.wait(0.01)
	}
	return s.Record(ticket).Reply
}

func idsOf(listed []api.Listed) string {
	var ids []string
	for _, x := range listed {
		ids = append(ids, x.ID)
	}
	return strings.Join(ids, " ")
}

func TestRanksAreThoseOfPrometheus(t *testing.T) {
	promtool, random := testtool.Program(t, "promtool"), rand.New(rand.NewPCG(1, 1))
	values := make([]float64, 400)
	for i := range values {
		values[i] = math.Round(100_000*math.Pow(random.Float64(), 3)) / 1000
	}
	inBothSites(t, steadyMeters(values...), func(s scene) {
		var rules strings.Builder
		rules.WriteString("tests:\n- interval: 1m\n  input_series:\n")
		for i, v := range values {
			fmt.Fprintf(&rules, "  - {series: 'load{id=\"m%d\",station=\"s%d\"}', values: '%v'}\n", i, i%3, v)
		}
		rules.WriteString("  promql_expr_test:\n")
		compare := func(ours, theirs string) {
			reply := s.askPlainly(ours, 0)
			if reply.Status != api.Answer {
				s.t.Fatalf("%s gave %+v", ours, reply)
			}
			fmt.Fprintf(&rules, "  - {expr: 'abs(%s - %v) <= bool 1e-12', exp_samples: [{labels: '{}', value: 1}]}\n", theirs, reply.Low)
		}
		for _, selector := range []string{"load", `load{station="s1"}`, `load{id=~"m1."}`, `load{id=~"m[12]"}`, `load{id="m7"}`} {
			for _, share := range []float64{0, 0.001, 0.07, 1.0 / 3, 0.5, 0.95, 0.999, 1} {
				text := fmt.Sprintf("quantile(%v, %s)", share, selector)
				compare(text, text)
			}
			compare("spread("+selector+")", "(max("+selector+") - min("+selector+"))")
			compare("topk(7, "+selector+")", "min(topk(7, "+selector+"))")
			compare("bottomk(7, "+selector+")", "max(bottomk(7, "+selector+"))")
		}
		file := filepath.Join(s.t.TempDir(), "ranks.yml")
		testtool.Must(s.t, os.WriteFile(file, []byte(rules.String()), 0o600))
		if out, err := exec.CommandContext(s.t.Context(), promtool, "test", "rules", file).CombinedOutput(); err != nil {
			s.t.Errorf("%v: %s", err, out)
		}
	})
}

func TestVerdictOnAnInterpolatedQuantileIsExact(t *testing.T) {
	inBothSites(t, steadyMeters(0.1, 0.2), func(s scene) {
		s.expectVerdict("quantile(0.5, load) > 0.15", api.No)
		s.expectVerdict("quantile(0.5, load) >= 0.15", api.Yes)
		s.expectVerdict("quantile(0.3, load) < 0.13", api.No)
		s.expectVerdict("quantile(0.5000000000000001, load) > 0.15", api.Yes)
	})
}

func TestDeadSensorRefusesARankingButNotAMedian(t *testing.T) {
	meters := append(steadyMeters(50, 50.2, 50.4, 50.6, 50.8), meter{id: "dead", station: "cut", reads: steady(10)})
	inBothSites(t, meters, func(s scene) {
		s.strike(100, workload.Fault{Kind: workload.Cut, Stations: []string{"cut"}})
		s.keepAsking("max(load)", 1, 9.3, api.Refusal)
		// The second value is known well enough, but the dead sensor may be the first.
		r := s.askPlainly("topk(2, load)", 0.3)
		if r.Reason != api.Unreachable || r.High-r.Low > 0.5 || !slices.Equal(r.Blockers, []string{"dead"}) || r.Reachable == nil || len(r.Reachable.Listed) != 2 {
			s.t.Errorf("got %+v", r)
		}
		if r := s.askPlainly("bottomk(2, load)", 0); r.Low != 50 || r.High != 50.2 || r.Reachable == nil || idsOf(r.Reachable.Listed) != "m0 m1" {
			s.t.Errorf("got %+v", r)
		}
		if r := s.askPlainly("quantile(0.5, load)", 0.2); r.Status != api.Answer || r.Unreachable != 1 {
			s.t.Errorf("got %+v", r)
		}
		if r := s.askPlainly("quantile(0.5, load)", 0); math.Abs(r.High-r.Low-0.2) > 1e-12 || r.Reachable == nil || r.Reachable.Low != 50.4 {
			s.t.Errorf("got %+v", r)
		}
	})
}

func TestEachGroupHasItsOwnRankingWithTiesInOrderOfID(t *testing.T) {
	inBothSites(t, steadyMeters(5, 9, 1, 5, 2, 8, 1, 7), func(s scene) {
		var got []string
		for _, g := range s.askPlainly("topk(2, load) by (station)", 0).Groups {
			got = append(got, idsOf(g.Listed))
		}
		if !slices.Equal(got, []string{"m0 m3", "m1 m7", "m5 m2"}) {
			s.t.Errorf("got %v", got)
		}
	})
}

func TestRankIsAnsweredToExactlyItsDeadbands(t *testing.T) {
	s := newScene(t, fedMeters(0.2, 0.7, 50, 94.1, 61.3)...)
	for _, text := range []string{"topk(3, load)", "bottomk(2, load)", "quantile(0.4, load)"} {
		if s.askPlainly(text, 0.4).Status != api.Answer || s.askPlainly(text, 0.39).Reason != api.TooSlow {
			t.Errorf("%s gave %+v", text, s.askPlainly(text, 0.4))
		}
	}
}
