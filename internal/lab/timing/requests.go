package timing

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
)

const (
	// A kind with fewer queries than leastInClass has no slowest 1%.
	leastInClass = 100
	// mostLimits is how many of a class's queries have their limits worked out.
	mostLimits = 3000
)

// The kinds of the classes that hold every aggregate and deadline.
const (
	AllSteady = "all"
	Unsteady  = "unsteady"
)

// Class is the steady queries of one aggregate and deadline, or all the steady ones, or all the others after the warm-up.
type Class struct {
	Kind       string `json:"kind"`
	DeadlineMs int    `json:"deadline_ms,omitempty"`
	Queries    int    `json:"queries"`
	// Typical is the median, with the waits of the middle tenth. Slowest is the 99th percentile, with the waits of those from there on.
	Typical Request `json:"typical"`
	Slowest Request `json:"slowest"`
}

// Request is one percentile of a class.
type Request struct {
	Ms float64 `json:"ms"`
	// LimitMs is the same percentile of the queries' limits. Those take no account of faults.
	LimitMs float64 `json:"limit_ms"`
	// Waits is the mean of so many Timed queries.
	Timed int                `json:"timed"`
	Waits map[string]float64 `json:"waits_ms"`
}

// waitNames is in the order in which a query meets them.
var waitNames = []string{"retry", "network", "admission", "barrier", "turn", "computing", "vouches", "probes", "partitions", "unfinished", "writing"}

func took(r *check.Record) time.Duration { return r.Received - r.Sent }

// waitsOf is in the order of waitNames. A reply that tells none was a refusal which its client took at the deadline, or a server's that shed it.
func waitsOf(r *check.Record) []float64 {
	w := &api.Waits{Unfinished: ms(took(r))}
	if r.Reply != nil && r.Reply.Waits != nil {
		w = r.Reply.Waits
	}
	// A second try's spent time has the client's guess at its way to the server in it.
	network := ms(took(r)) - w.Total()
	return []float64{w.Retry + min(0, network), max(0, network), w.Admission, w.Barrier, w.Turn, w.Computing, w.Vouches, w.Probes, w.Partitions, w.Unfinished, w.Writing}
}

func (s *study) requests(steady []span) (classes []Class) {
	type key struct {
		kind       string
		deadlineMs int
	}
	members := map[key][]*check.Record{}
	for i := range s.run.Records {
		r := &s.run.Records[i]
		aggregate, _, _ := strings.Cut(r.Request.Query, "(")
		if own, all := (key{aggregate, r.Request.DeadlineMs}), (key{kind: AllSteady}); slices.ContainsFunc(steady, func(part span) bool { return part.holds(r.Sent) }) {
			members[own], members[all] = append(members[own], r), append(members[all], r)
		} else if others := (key{kind: Unsteady}); r.Sent >= s.run.WarmUp {
			members[others] = append(members[others], r)
		}
	}
	limits := newLimits(s.run, s.trip)
	for _, k := range slices.SortedFunc(maps.Keys(members), func(a, b key) int { return cmp.Or(cmp.Compare(a.kind, b.kind), a.deadlineMs-b.deadlineMs) }) {
		if records := members[k]; len(records) >= leastInClass {
			c := Class{Kind: k.kind, DeadlineMs: k.deadlineMs, Queries: len(records)}
			c.Typical, c.Slowest = describe(records, limits)
			classes = append(classes, c)
		}
	}
	return classes
}

// describe sorts its records.
func describe(records []*check.Record, limits *limits) (typical, slowest Request) {
	var least []time.Duration
	for i, n := 0, min(len(records), mostLimits); i < n; i++ {
		least = append(least, limits.of(records[i*len(records)/n]))
	}
	slices.Sort(least)
	slices.SortFunc(records, func(a, b *check.Record) int { return cmp.Compare(took(a), took(b)) })
	at := func(percent, from, until int) Request {
		r := Request{Ms: ms(took(percentile(records, percent))), LimitMs: ms(percentile(least, percent)), Waits: map[string]float64{}}
		sums := make([]float64, len(waitNames))
		for _, record := range records[len(records)*from/100 : len(records)*until/100] {
			if record.Request.Timed {
				r.Timed++
				for i, wait := range waitsOf(record) {
					sums[i] += wait
				}
			}
		}
		for i, sum := range sums {
			if sum > 0 {
				r.Waits[waitNames[i]] = rounded(sum / float64(r.Timed))
			}
		}
		return r
	}
	return at(50, 45, 55), at(99, 99, 100)
}
