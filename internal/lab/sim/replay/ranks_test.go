package replay

import (
	"flag"
	"fmt"
	"maps"
	"math"
	"path/filepath"
	"slices"
	"sort"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

var (
	rankSites      = flag.String("rank-sites", "", "a pattern for the folders of the workloads whose ranks are priced, in place of a small grid")
	rankEvery      = flag.Duration("rank-every", time.Second, "how often each question is asked")
	rankDeadline   = flag.Duration("rank-deadline", time.Second, "its deadline")
	rankAccuracy   = flag.Float64("rank-accuracy", 0.02, "its accuracy, as a share of the range that nine values in ten lie in")
	rankPartitions = flag.Int("rank-partitions", 1, "how many partitions each site has")
)

// rankTrial asks one question again and again of a site's commonest quantity, and nothing else.
type rankTrial struct {
	site     *workload.Workload
	lasts    time.Duration
	quantity string
	// values are those at the middle of the run, in order.
	values []float64
}

func newRankTrial(w *workload.Workload) rankTrial {
	trial, byQuantity := rankTrial{site: w, lasts: workload.End(testtool.MustGet(w.Queries()))}, map[string][]float64{}
	for i, series := range testtool.MustGet(w.Truth(nil)) {
		row := &w.Inventory.List()[i]
		if v := series.At(series.SampleAt(trial.lasts/2, row.Period)); !math.IsNaN(v) {
			byQuantity[row.Quantity] = append(byQuantity[row.Quantity], v)
		}
	}
	trial.quantity = slices.MaxFunc(slices.Sorted(maps.Keys(byQuantity)), func(a, b string) int { return len(byQuantity[a]) - len(byQuantity[b]) })
	trial.values = slices.Sorted(slices.Values(byQuantity[trial.quantity]))
	return trial
}

func (trial rankTrial) at(share float64) float64 {
	return trial.values[int(share*float64(len(trial.values)-1))]
}

// cost is the field cost of a question each second, after the warm-up.
func (trial rankTrial) cost(t *testing.T, text string, accuracy float64) float64 {
	w := *trial.site
	w.Queries = func() (all []workload.Query, _ error) {
		for at := 2 * time.Second; at < trial.lasts; at += *rankEvery {
			all = append(all, workload.Query{At: at, Request: api.Request{Query: fmt.Sprintf(text, trial.quantity), Accuracy: api.Within(accuracy), DeadlineMs: int(rankDeadline.Milliseconds())}})
		}
		return all, nil
	}
	result := testtool.MustGet(Run(t.Context(), &w, Options{Seed: 1, Partitions: *rankPartitions}))
	if !result.Verdict.Valid {
		t.Errorf("%s: %v", text, result.Verdict)
	}
	spent, seconds := result.Measured()
	for _, replies := range result.Classes {
		t.Logf("%-40s within %-8.4g field %7.1f sensors %7.1f probes %6.1f pushes %6.1f  p50 %3d ms  refused %d, badly %d", fmt.Sprintf(text, trial.quantity), accuracy,
			(spent.SensorCost+spent.StationCost)/seconds, spent.SensorCost/seconds, float64(spent.Probes)/seconds, float64(spent.Pushes)/seconds,
			replies.Times[len(replies.Times)/2].Milliseconds(), result.Verdict.Refusals, result.Verdict.BadRefusals)
	}
	return (spent.SensorCost + spent.StationCost) / seconds
}

func TestRanksCostLittleMoreThanAMaxOrACount(t *testing.T) {
	sites := map[string]*workload.Workload{}
	for _, dir := range testtool.MustGet(filepath.Glob(*rankSites)) {
		sites[filepath.Base(dir)] = testtool.MustGet(workload.Open(dir))
	}
	if *rankSites == "" {
		sites["grid"] = testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.02, QPS: 1, Duration: time.Minute}))
	}
	for name, w := range sites {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			trial := newRankTrial(w)
			accuracy := *rankAccuracy * (trial.at(0.95) - trial.at(0.05))
			compare := func(text string, most, other float64) {
				if ratio := trial.cost(t, text, accuracy) / other; ratio > most {
					t.Errorf("%s costs %.2f times as much, and should cost at most %v", fmt.Sprintf(text, trial.quantity), ratio, most)
				}
			}
			compare("topk(10, %s)", 3, trial.cost(t, "max(%s)", accuracy))
			compare("spread(%s)", 1.5, trial.cost(t, "max(%s)", accuracy/2)+trial.cost(t, "min(%s)", accuracy/2))
			for _, share := range []float64{0.5, 0.95} {
				// A count is as exact if it may miss as many sensors as lie within the accuracy.
				v := trial.at(share)
				within := sort.SearchFloat64s(trial.values, v+accuracy/2) - sort.SearchFloat64s(trial.values, v-accuracy/2)
				if *rankSites != "" {
					trial.cost(t, fmt.Sprintf("count(%%s > %v)", v), 0)
				}
				compare(fmt.Sprintf("quantile(%v, %%s)", share), 2, trial.cost(t, fmt.Sprintf("count(%%s > %v)", v), float64(within)))
			}
		})
	}
}
