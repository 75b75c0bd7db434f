package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

// summary has a line for each aggregate, and one for all queries. It leaves out the warm-up.
func summary(run check.Run) string {
	groups := map[string][]check.Record{}
	for _, r := range run.Records {
		if r.Sent >= workload.WarmUp {
			aggregate, _, _ := strings.Cut(r.Request.Query, "(")
			groups[aggregate], groups["all"] = append(groups[aggregate], r), append(groups["all"], r)
		}
	}
	var text strings.Builder
	for _, name := range slices.Sorted(maps.Keys(groups)) {
		asked := len(groups[name])
		run.Records = slices.DeleteFunc(groups[name], func(r check.Record) bool { return r.Reply == nil || r.Overdue() })
		fmt.Fprintf(&text, "%-6s %d asked, %d in time", name, asked, len(run.Records))
		if len(run.Records) > 0 {
			fmt.Fprintf(&text, "; of those, %d wrong, %s", wrong(run), times(run.Records))
		}
		text.WriteString("\n")
	}
	return text.String()
}

// wrong counts the replies that were true at no instant of their window.
func wrong(run check.Run) int {
	size := check.Sizer(run.Inventory)
	for _, r := range run.Records {
		r.Reply.Sensors = size(r.Request.Query) // Prometheus does not say.
	}
	return check.Judge(run).Wrong
}

func times(records []check.Record) string {
	var ms []float64
	for _, r := range records {
		ms = append(ms, float64(r.Received-r.Sent)/float64(time.Millisecond))
	}
	slices.Sort(ms)
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms", ms[len(ms)/2], ms[len(ms)*99/100])
}
