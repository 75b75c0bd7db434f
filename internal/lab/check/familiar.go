package check

import (
	"cmp"
	"maps"
	"slices"
	"time"
)

// A query is familiar if its text was sent this often, this long before, and no less demandingly.
const (
	familiarAfter = 3
	familiarFrom  = 30 * time.Second
	familiarUntil = 3 * time.Second
)

// asking is one sending of a text. Its trial is nil if another machine sent it.
type asking struct {
	sent     time.Duration
	accuracy float64
	percent  bool
	deadline int
	trial    *trial
}

func (j *judge) markFamiliar() {
	byText := map[string][]asking{}
	note := func(r *Record, t *trial) {
		q := &r.Request
		byText[q.Query] = append(byText[q.Query], asking{r.Sent, q.Accuracy.Value, q.Accuracy.Percent, q.DeadlineMs, t})
	}
	for i := range j.trials {
		note(j.trials[i].Record, &j.trials[i])
	}
	for i := range j.Elsewhere {
		note(&j.Elsewhere[i], nil)
	}
	inParallel(slices.Collect(maps.Values(byText)), func(all []asking) {
		slices.SortFunc(all, func(a, b asking) int { return cmp.Compare(a.sent, b.sent) })
		end := 0
		for _, a := range all {
			for all[end].sent <= a.sent-familiarUntil {
				end++
			}
			if a.trial != nil {
				a.trial.familiar = a.repeats(all[:end])
			}
		}
	})
}

func (a asking) repeats(earlier []asking) bool {
	times := 0
	for _, e := range slices.Backward(earlier) {
		if e.sent < a.sent-familiarFrom {
			break
		}
		if e.percent == a.percent && e.accuracy <= a.accuracy && e.deadline <= a.deadline {
			if times++; times == familiarAfter {
				return true
			}
		}
	}
	return false
}
