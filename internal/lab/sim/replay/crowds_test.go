package replay

import (
	"strings"
	"testing"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
)

func TestDrainIsTheMeanOfTheLargestWarmCrowds(t *testing.T) {
	var r Result
	add := func(at time.Duration, queries int, wait time.Duration) {
		for range queries {
			r.Records = append(r.Records, check.Record{Sent: at, Received: at + wait, Reply: &api.Reply{Status: api.Answer}})
		}
	}
	add(0, 2000, time.Second)
	add(8*time.Second, 2000, 100*time.Millisecond)
	add(10*time.Second, 1200, time.Second)
	add(12*time.Second, 1900, 200*time.Millisecond)
	r.Records[0].Reply = nil
	var out strings.Builder
	r.printCrowds(&out)
	for _, want := range []string{"at 0s: 2000 queries, 1 refused", "drains in 150 ms"} {
		if !strings.Contains(out.String(), want) {
			t.Errorf("it lacks %q:\n%s", want, &out)
		}
	}
}
