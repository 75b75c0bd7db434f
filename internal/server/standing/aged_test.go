package standing

import (
	"testing"
	"time"

	"halden.example/bracket/api"
)

// Every round of one age may speak of the same instant, which shows nothing to have lasted.
func TestQuestionWithAnAgeHoldsOnlyOnceThatHasPassedToo(t *testing.T) {
	r := newRoom(t, 3)
	for i := range r.questions {
		r.questions[i].MaxAgeMs = 10_000
	}
	r.run(10 * time.Second)
	r.want(api.StatePending, 1, 2, 3)
	r.run(8 * time.Second)
	r.want(api.StateHolds, 1, 2, 3)
}
