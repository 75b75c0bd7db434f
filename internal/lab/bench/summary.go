package bench

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"halden.example/bracket/internal/lab/hostlog"
)

// mostDeadlines keeps the summary short when nearly every query has a deadline of its own.
const mostDeadlines = 10

// String is the summary for a person.
func (r *Report) String() string {
	var text strings.Builder
	line := func(topic, format string, args ...any) {
		fmt.Fprintf(&text, "%-10s %s\n", topic, fmt.Sprintf(format, args...))
	}
	if r.Time != nil {
		fmt.Fprintln(&text, r.Time)
	}
	text.WriteString(r.Result.String())
	line("answered", "%.3f%% of the last %.0f s; refusals in the whole run: %s", 100*r.AnswerShare, r.MeasuredS, listed("%s %d", r.RefusalsByReason))
	line("time", "%s; the least to spare was %.1f ms", r.text(), r.LeastSpareMs)
	for _, d := range r.ByDeadline[:min(len(r.ByDeadline), mostDeadlines)] {
		line("", "deadline %5d ms: %s", d.DeadlineMs, d.text())
	}
	line("send lag", "%s", r.SendLag.text())
	if r.WarmUp > 0 {
		var lags []string
		for _, lag := range r.FieldLag {
			lags = append(lags, fmt.Sprintf("over %.0f ms for %.2f%%", lag.OverMs, 100*lag.Share))
		}
		line("field lag", "%s of the time", strings.Join(lags, ", "))
		line("cost", "%.0f/s = sensors %.0f (%s) + stations %.0f", r.FieldCost, r.SensorCost, listed("%s %.0f", r.ByQuantity), r.StationCost)
		line("", "worst second %.0f; warm-up %.0f in all; %.0f double probes", r.WorstSecond, r.WarmUp, r.DoubleProbes)
		line("", "each second %.0f probes, %.0f pushes, %.0f retries, %.0f vouches, %.0f bare exchanges", r.Probes, r.Pushes, r.Retries, r.Vouches, r.Bare)
		line("bytes", "%.1f kB/s; a plain stream would carry %.1f", r.Bytes/1000, r.StreamBytes/1000)
	}
	for n, s := range r.Servers {
		line(fmt.Sprintf("server %d", n+1), "%.2f cores, at most %.0f MB", s.CPUCores, s.RSSMB)
	}
	for i, use := range r.Lab {
		line([]string{"field", "sender"}[i%2], "%.2f cores, at most %.0f MB", use.CPUCores, use.RSSMB)
	}
	for _, f := range r.Faults {
		line(string(f.Kind), "at %.1f s: %d refusals, %d of them extra, the longest run %.0f ms; cost %.2f times the mean at the loss, at most %.2f",
			f.AtS, f.Refusals, f.ExtraRefusals, f.LongestRunMs, f.LossCost, f.WorstCost)
	}
	for _, host := range hostlog.Notable(r.Hosts) {
		line("host", "%s", host)
	}
	for _, note := range r.Notes {
		line("note", "%s", note)
	}
	for _, flaw := range r.Flaws {
		line("flaw", "%s", flaw)
	}
	if r.Valid {
		line("result", "valid")
	} else {
		line("result", "NOT VALID")
	}
	return text.String()
}

func (p Percentiles) text() string {
	return fmt.Sprintf("p50 %.1f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms", p.P50Ms, p.P99Ms, p.P999Ms, p.MaxMs)
}

func listed[K ~string, V any](format string, values map[K]V) string {
	if len(values) == 0 {
		return "none"
	}
	var items []string
	for _, key := range slices.Sorted(maps.Keys(values)) {
		items = append(items, fmt.Sprintf(format, key, values[key]))
	}
	return strings.Join(items, ", ")
}
