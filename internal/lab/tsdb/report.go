package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"halden.example/bracket/internal/lab/check"
)

// leeway is how far from its query's window a value's truth is looked for, to tell an old value from a false one.
const leeway = 5 * time.Second

func report(out io.Writer, run check.Run, ages []time.Duration) {
	var times []time.Duration
	for _, r := range run.Records {
		times = append(times, r.Received-r.Sent)
	}
	strict := check.Judge(run)
	run.ClockError = leeway
	fmt.Fprintf(out, "%d queries: %d late, %d failed; %s\n", strict.Queries, strict.Late, strict.Failed, spread(times))
	fmt.Fprintf(out, "%d values were off by over half the accuracy throughout their query, and %d for %v around it\n", strict.Wrong, check.Judge(run).Wrong, leeway)
	fmt.Fprintf(out, "age of the newest sample: %s\n", spread(ages))
}

func spread(times []time.Duration) string {
	if len(times) == 0 {
		return "unknown"
	}
	slices.Sort(times)
	return fmt.Sprintf("p50 %d ms, p99 %d ms", times[len(times)/2].Milliseconds(), times[len(times)*99/100].Milliseconds())
}
