package replay

import (
	"testing"
	"time"

	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestManyLinksCarryLittleMoreThanOneMessageForEachVouch(t *testing.T) {
	w := testtool.MustGet(workload.Builtin(1, workload.Options{Scale: 0.08, Duration: 48 * time.Second, QPS: 300}))
	measure := func(processes int) (messagesForEachVouch, cost float64) {
		result := testtool.MustGet(Run(t.Context(), w, Options{Servers: 3, Processes: processes}))
		if !result.Verdict.Valid {
			t.Errorf("%d processes: %s", processes, result.Verdict)
		}
		spent, _ := result.Measured()
		return float64(spent.Messages) / float64(spent.Vouches), spent.FieldCost()
	}
	usual, usualCost := measure(99)
	terse, terseCost := measure(100)
	if terse > 0.65*usual || terseCost > 1.05*usualCost {
		t.Errorf("each vouch brings %.2f messages on terse links and %.2f on others, at costs of %.0f and %.0f", terse, usual, terseCost, usualCost)
	}
}
