package replay

import (
	"fmt"
	"io"
	"time"
)

// quickReply is about twice what a barrier takes.
const quickReply = 10 * time.Millisecond

// Aged counts the replies after the warm-up to queries with max_age_ms, and those of them that came within 10 ms.
func (r *Result) Aged() (replies, quick int) {
	for i := range r.Records {
		if record := &r.Records[i]; record.Request.MaxAgeMs > 0 && record.Reply != nil && record.Sent >= time.Duration(r.measuredFrom())*time.Second {
			if replies++; record.Received-record.Sent <= quickReply {
				quick++
			}
		}
	}
	return replies, quick
}

func (r *Result) printAged(out io.Writer) {
	if replies, quick := r.Aged(); replies > 0 {
		fmt.Fprintf(out, "\n%d queries had an age, and %.2f%% of their replies came within %v\n", replies, 100*float64(quick)/float64(replies), quickReply)
	}
}
