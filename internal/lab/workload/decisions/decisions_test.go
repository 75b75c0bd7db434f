package decisions

import (
	"math"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestScriptsAskAboutLimitsTenToThirtyPercentAway(t *testing.T) {
	w, err := workload.Builtin(1, workload.Options{Scale: 0.05, Duration: 5 * time.Second, QPS: 1000})
	testtool.Must(t, err)
	truth, _ := w.Truth(nil)
	queries, err := Of(w, 1).Queries()
	testtool.Must(t, err)
	catalog, middle := query.NewCatalog(w.Inventory), workload.End(queries)/2
	for _, q := range queries {
		question, err := catalog.Check(&q.Request)
		if err != nil {
			t.Fatalf("%s: %v", q.Query, err)
		}
		if script := strings.HasPrefix(q.Client, workload.ScriptPrefix); script != (question.Decision != nil) {
			t.Fatalf("%s asks %s", q.Client, q.Query)
		}
		if value := aggregate(w, truth, question, middle); question.Decision != nil && value != 0 {
			if away := math.Abs(question.Decision.Limit/value - 1); away < 0.099 || away > 0.301 || question.Decision.Holds(value) {
				t.Fatalf("%s, where the truth is %g", q.Query, value)
			}
		}
	}
}
