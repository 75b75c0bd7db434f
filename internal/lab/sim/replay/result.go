package replay

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/sim"
	"halden.example/bracket/internal/lab/workload"
)

const stretchSeconds = 10

// Result is what a replay cost and how it answered.
type Result struct {
	// Seconds holds the field's running totals at time zero and after each second.
	Seconds []sim.Totals
	// StreamBytes is what a plain stream would carry in a second.
	StreamBytes float64
	// Classes covers the queries after the warm-up.
	Classes map[Class]*Replies
	// Unanswered counts the queries that the server let run out of time.
	Unanswered int
	// Verdict is nil if the run was not judged.
	Verdict *check.Result
}

// Class is one aggregate with one deadline.
type Class struct {
	Aggregate  string
	DeadlineMs int
}

// Replies sums up a class.
type Replies struct {
	Answers  int
	Refusals map[api.Reason]int
	// Times is in rising order.
	Times []time.Duration
}

// measuredFrom is the second at which the warm-up ends, or zero if the run ends first.
func (r *Result) measuredFrom() int {
	if warmUp := int(workload.WarmUp.Seconds()); warmUp < len(r.Seconds)-1 {
		return warmUp
	}
	return 0
}

func (r *Result) tally(records []check.Record) {
	r.Classes = map[Class]*Replies{}
	for i := range records {
		record := &records[i]
		if record.Reply == nil || record.Sent < time.Duration(r.measuredFrom())*time.Second {
			continue
		}
		aggregate, _, _ := strings.Cut(record.Request.Query, "(")
		class := Class{aggregate, record.Request.DeadlineMs}
		if r.Classes[class] == nil {
			r.Classes[class] = &Replies{Refusals: map[api.Reason]int{}}
		}
		replies := r.Classes[class]
		replies.Times = append(replies.Times, record.Received-record.Sent)
		if record.Reply.Status == api.Answer {
			replies.Answers++
		} else {
			replies.Refusals[record.Reply.Reason]++
		}
	}
	for _, replies := range r.Classes {
		slices.Sort(replies.Times)
	}
}

// Print writes the costs per second, the replies and the verdict.
func (r *Result) Print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	r.printCosts(table)
	fmt.Fprintf(table, "A plain stream would carry %.0f bytes a second.\n\n", r.StreamBytes)
	r.printReplies(table)
	fmt.Fprintf(table, "\n%d double probes; %d queries got no reply from the engine in time\n", r.Seconds[len(r.Seconds)-1].DoubleProbes, r.Unanswered)
	if r.Verdict != nil {
		fmt.Fprintf(table, "%svalid      %t\n", r.Verdict, r.Verdict.Valid)
	}
	return table.Flush()
}

func (r *Result) printCosts(table io.Writer) {
	last := len(r.Seconds) - 1
	quantities := slices.Sorted(maps.Keys(r.Seconds[last].ByQuantity))
	fmt.Fprintf(table, "per second\tfield\tworst\tsensor\tstation\tprobes\tpushes\tretries\tvouches\tbare frames\tbare orders\tbytes\t%s\t\n", strings.Join(quantities, "\t"))
	row := func(name string, from, to int) {
		spent, worst := r.Seconds[to].Since(r.Seconds[from]), 0.0
		for s := from; s < to; s++ {
			second := r.Seconds[s+1].Since(r.Seconds[s])
			worst = max(worst, second.FieldCost())
		}
		seconds := float64(max(1, to-from))
		cells := []float64{
			spent.FieldCost(), worst * seconds, spent.SensorCost, spent.StationCost, float64(spent.Probes),
			float64(spent.Pushes), float64(spent.Retries), float64(spent.Vouches), float64(spent.BareFrames), float64(spent.BareOrders),
			float64(spent.Bytes),
		}
		for _, quantity := range quantities {
			cells = append(cells, spent.ByQuantity[quantity])
		}
		fmt.Fprintf(table, "%s%d-%d s\t", name, from, to)
		for _, cell := range cells {
			fmt.Fprintf(table, "%.0f\t", cell/seconds)
		}
		fmt.Fprintln(table)
	}
	for from := 0; from < last; from += stretchSeconds {
		row("", from, min(last, from+stretchSeconds))
	}
	row("mean ", r.measuredFrom(), last)
}

func (r *Result) printReplies(table io.Writer) {
	fmt.Fprintln(table, "aggregate\tdeadline\tqueries\tanswered\tp50 ms\tp99 ms\tp99.9 ms\t  refusals")
	for _, class := range slices.SortedFunc(maps.Keys(r.Classes), func(a, b Class) int {
		return cmp.Or(cmp.Compare(a.Aggregate, b.Aggregate), a.DeadlineMs-b.DeadlineMs)
	}) {
		replies := r.Classes[class]
		n := len(replies.Times)
		fmt.Fprintf(table, "%s\t%d\t%d\t%.2f%%\t", class.Aggregate, class.DeadlineMs, n, 100*float64(replies.Answers)/float64(n))
		for _, perMille := range []int{500, 990, 999} {
			fmt.Fprintf(table, "%d\t", replies.Times[n*perMille/1000].Milliseconds())
		}
		for _, reason := range slices.Sorted(maps.Keys(replies.Refusals)) {
			fmt.Fprintf(table, "  %d %s", replies.Refusals[reason], reason)
		}
		fmt.Fprintln(table)
	}
}
