// Package decisions turns a workload's scripts from asking for a value to asking for a yes or a no.
package decisions

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/model/query"
)

// A limit lies between these shares of the aggregate away from it.
const nearest, farthest = 0.1, 0.3

// Of returns w with each script's question compared with a limit. The limit is fixed for the run, 10 to 30% from the
// true aggregate at the run's middle, on the side that an alarm would watch: below a minimum, and above anything else.
func Of(w *workload.Workload, seed uint64) *workload.Workload {
	changed := *w
	changed.Queries = func() ([]workload.Query, error) { return rewrite(w, rand.New(rand.NewPCG(seed, 0))) }
	return &changed
}

func rewrite(w *workload.Workload, random *rand.Rand) ([]workload.Query, error) {
	truth, err := w.Truth(nil)
	if err != nil {
		return nil, err
	}
	queries, err := w.Queries()
	if err != nil {
		return nil, err
	}
	middle := workload.End(queries) / 2
	catalog := query.NewCatalog(w.Inventory)
	type script struct{ client, text string }
	texts := map[script]string{}
	for i := range queries {
		q := &queries[i]
		if !strings.HasPrefix(q.Client, workload.ScriptPrefix) {
			continue
		}
		question, err := catalog.Resolve(q.Query, q.SkipOutOfService)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", q.Query, err)
		}
		if question.Decision != nil || question.Grouped || question.Weights != nil || question.Thresholds != nil {
			continue
		}
		key := script{q.Client, q.Query}
		if texts[key] == "" {
			value := aggregate(w, truth, question, middle)
			operator, distance := ">", math.Abs(value)*(nearest+random.Float64()*(farthest-nearest))
			if question.Aggregate == query.Min {
				operator, distance = "<", -distance
			}
			texts[key] = fmt.Sprintf("%s %s %.5g", q.Query, operator, value+distance)
		}
		q.Query, q.Accuracy = texts[key], api.Accuracy{}
	}
	return queries, nil
}

// aggregate is the true result at one time, leaving out bad readings.
func aggregate(w *workload.Workload, truth []workload.Series, q *query.Question, at time.Duration) float64 {
	var values []float64
	for _, id := range q.Sets[0].Members {
		sensor := &w.Inventory.List()[id]
		if value := truth[id].At(clock.Time(at - truth[id].Phase).Sample(sensor.Period)); sensor.Limits.Contains(value) {
			values = append(values, value)
		}
	}
	if len(values) == 0 {
		return q.Limits[0].Mid()
	}
	return q.Of(values)
}
