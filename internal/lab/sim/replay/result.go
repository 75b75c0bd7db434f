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
	// Records is every query, with its reply.
	Records []check.Record
	// Classes covers the queries after the warm-up.
	Classes map[Class]*Replies
	// Unanswered counts the queries that the server let run out of time.
	Unanswered   int
	ServerFaults []ServerFault
	// timed says that work took time.
	timed bool
	// Verdict is nil if the run was not judged.
	Verdict *check.Result
}

// ServerFault is what happened from the start of a server's fault until faultTail after its end.
type ServerFault struct {
	workload.Fault
	Refusals map[api.Reason]int
}

// faultTail is long enough for a server to come back.
const faultTail = 3 * time.Second

func (f *ServerFault) end() time.Duration { return f.At + f.For + faultTail }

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

// Measured is what was spent after the warm-up, and in how many seconds.
func (r *Result) Measured() (spent sim.Totals, seconds float64) {
	from, last := r.measuredFrom(), len(r.Seconds)-1
	return r.Seconds[last].Since(r.Seconds[from]), float64(max(1, last-from))
}

func (r *Result) tally(records []check.Record) {
	r.Records, r.Classes = records, map[Class]*Replies{}
	for i := range records {
		record := &records[i]
		r.tallyFaults(record)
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

func (r *Result) tallyFaults(record *check.Record) {
	for i := 0; i < len(r.ServerFaults) && record.Reply != nil && record.Reply.Status != api.Answer; i++ {
		if f := &r.ServerFaults[i]; record.Received >= f.At && record.Sent < f.end() {
			if f.Refusals == nil {
				f.Refusals = map[api.Reason]int{}
			}
			f.Refusals[record.Reply.Reason]++
		}
	}
}

// worstSecond is the highest field cost of any second between two.
func (r *Result) worstSecond(from, to int) (worst float64) {
	for s := from; s < min(to, len(r.Seconds)-1); s++ {
		second := r.Seconds[s+1].Since(r.Seconds[s])
		worst = max(worst, second.FieldCost())
	}
	return worst
}

// Print writes the costs per second, the replies and the verdict.
func (r *Result) Print(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', tabwriter.AlignRight)
	r.printCosts(table)
	spent, seconds := r.Measured()
	fmt.Fprintf(table, "A plain stream would carry %.0f bytes a second. With TLS, the links' %.0f messages would take %.0f.\n\n",
		r.StreamBytes, float64(spent.Messages)/seconds, float64(spent.Bytes+sim.RecordBytes*spent.Messages)/seconds)
	r.printReplies(table)
	r.printAged(table)
	r.printServerFaults(table)
	fmt.Fprintf(table, "\n%d double probes; %d queries got no reply from the engine in time\n", r.Seconds[len(r.Seconds)-1].DoubleProbes, r.Unanswered)
	if r.timed {
		r.printCrowds(table)
	}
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
		spent, worst := r.Seconds[to].Since(r.Seconds[from]), r.worstSecond(from, to)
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
		printRefusals(table, replies.Refusals)
	}
}

func (r *Result) printServerFaults(table io.Writer) {
	if len(r.ServerFaults) > 0 {
		fmt.Fprintln(table, "\nserver fault\tfrom\tto\tfirst second's cost\tworst second's\t  refusals")
	}
	for _, f := range r.ServerFaults {
		from, to := int(f.At.Seconds()), int(f.end().Seconds())
		fmt.Fprintf(table, "%s\t%v\t%v\t%.0f\t%.0f\t", f.Kind, f.At, f.end(), r.worstSecond(from, from+1), r.worstSecond(from, to+1))
		printRefusals(table, f.Refusals)
	}
}

func printRefusals(table io.Writer, refusals map[api.Reason]int) {
	for _, reason := range slices.Sorted(maps.Keys(refusals)) {
		fmt.Fprintf(table, "  %d %s", refusals[reason], reason)
	}
	fmt.Fprintln(table)
}
