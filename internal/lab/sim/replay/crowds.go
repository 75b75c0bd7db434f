package replay

import (
	"fmt"
	"io"
	"slices"
	"time"

	"halden.example/bracket/api"
)

const (
	// A crowd is at least leastCrowd queries that are sent within one crowdSpan.
	crowdSpan, leastCrowd = 100 * time.Millisecond, 1000
	coldStart             = 6 * time.Second
)

// crowd is the queries of one span.
type crowd struct {
	at      time.Duration
	waits   []time.Duration
	refused int
}

// crowds returns those that are at least three quarters as large as the largest.
func (r *Result) crowds() []crowd {
	var all []crowd
	most := 0
	for i := range r.Records {
		record := &r.Records[i]
		span := int(max(0, record.Sent) / crowdSpan)
		for len(all) <= span {
			all = append(all, crowd{at: time.Duration(len(all)) * crowdSpan})
		}
		c := &all[span]
		c.waits = append(c.waits, record.Received-record.Sent)
		if most = max(most, len(c.waits)); record.Reply == nil || record.Reply.Status != api.Answer {
			c.refused++
		}
	}
	return slices.DeleteFunc(all, func(c crowd) bool { return len(c.waits) < max(leastCrowd, most*3/4) })
}

// printCrowds says how long each took to drain, which is the 99th percentile of its waits.
// Refusals come all at once as a deadline is passed. These times change smoothly, and so show how much room is left.
func (r *Result) printCrowds(out io.Writer) {
	var total time.Duration
	var warm int64
	for _, c := range r.crowds() {
		slices.Sort(c.waits)
		n := len(c.waits)
		drain := c.waits[n*99/100]
		fmt.Fprintf(out, "The crowd at %v: %d queries, %d refused, p50 %d ms, p99 %d ms\n", c.at, n, c.refused, c.waits[n/2].Milliseconds(), drain.Milliseconds())
		if c.at >= coldStart {
			total, warm = total+drain, warm+1
		}
	}
	if warm > 0 {
		fmt.Fprintf(out, "After the cold start, a crowd drains in %d ms\n", total.Milliseconds()/warm)
	}
}
