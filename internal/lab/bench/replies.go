package bench

import (
	"maps"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
)

// Percentiles describe a set of durations.
type Percentiles struct {
	P50Ms  float64 `json:"p50_ms"`
	P99Ms  float64 `json:"p99_ms"`
	P999Ms float64 `json:"p999_ms"`
	MaxMs  float64 `json:"max_ms"`
}

// DeadlineTimes are the reply times of the queries with one deadline.
type DeadlineTimes struct {
	DeadlineMs int `json:"deadline_ms"`
	Queries    int `json:"queries"`
	Percentiles
	// Refusals counts them by kind, such as "count overloaded".
	Refusals map[string]int `json:"refusals,omitempty"`
}

// Second counts the queries that were sent in one second, and those answered in time or replied to late.
type Second struct {
	Queries int `json:"queries"`
	Answers int `json:"answers"`
	Late    int `json:"late"`
}

func milliseconds(d time.Duration) float64 { return float64(d.Microseconds()) / 1000 }

// percentiles sorts its argument.
func percentiles(times []time.Duration) Percentiles {
	if len(times) == 0 {
		return Percentiles{}
	}
	slices.Sort(times)
	at := func(perMille int) float64 { return milliseconds(times[(len(times)*perMille+999)/1000-1]) }
	return Percentiles{at(500), at(990), at(999), at(1000)}
}

func refused(r *check.Record) bool { return r.Reply != nil && r.Reply.Status != api.Answer }

func bySecond(records []check.Record) (seconds []Second) {
	for i := range records {
		r := &records[i]
		at := int(r.Sent / time.Second)
		for len(seconds) <= at {
			seconds = append(seconds, Second{})
		}
		seconds[at].Queries++
		switch {
		case r.Overdue() || refused(r) && r.Reply.Reason == api.NoServer:
			seconds[at].Late++
		case r.Reply != nil && !refused(r):
			seconds[at].Answers++
		}
	}
	return seconds
}

func (r *Report) addReplies(records []check.Record, from time.Duration) {
	r.RefusalsByReason, r.LeastSpareMs = map[api.Reason]int{}, api.MaxDeadlineMs
	var all []time.Duration
	byDeadline, refusals, answers := map[int][]time.Duration{}, map[int]map[string]int{}, 0
	for i := range records {
		c := &records[i]
		r.LeastSpareMs = min(r.LeastSpareMs, float64(c.Request.DeadlineMs)-milliseconds(c.Received-c.Sent))
		if refused(c) {
			r.RefusalsByReason[c.Reply.Reason]++
			if c.Reply.Version == 0 && !c.Reply.Unbounded() {
				r.AtLimits++
			}
		}
		if c.Sent < from {
			continue
		}
		if deadline := c.Request.DeadlineMs; refused(c) {
			if refusals[deadline] == nil {
				refusals[deadline] = map[string]int{}
			}
			aggregate, _, _ := strings.Cut(c.Request.Query, "(")
			refusals[deadline][aggregate+" "+string(c.Reply.Reason)]++
		} else if c.Reply != nil {
			answers++
		}
		all = append(all, c.Received-c.Sent)
		byDeadline[c.Request.DeadlineMs] = append(byDeadline[c.Request.DeadlineMs], c.Received-c.Sent)
	}
	r.AnswerShare = float64(answers) / float64(max(1, len(all)))
	r.Percentiles = percentiles(all)
	for _, deadline := range slices.Sorted(maps.Keys(byDeadline)) {
		times := byDeadline[deadline]
		r.ByDeadline = append(r.ByDeadline, DeadlineTimes{deadline, len(times), percentiles(times), refusals[deadline]})
	}
}
