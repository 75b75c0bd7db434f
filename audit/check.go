package main

import (
	"cmp"
	"errors"
	"flag"
	"fmt"
	"io"
	"maps"
	"math"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"time"
)

type offence string

const (
	wrong       offence = "wrong"
	tooWide     offence = "too_wide"
	late        offence = "late"
	lateStalled offence = "late_while_recorder_stalled"
	noReply     offence = "no_reply"
	stale       offence = "stale"
	backwards   offence = "backwards"
	dropped     offence = "dropped"
	malformed   offence = "malformed"
	loose       offence = "loose_reachable_part"
	badRefusals offence = "bad_refusals"
	outage      offence = "outage"
	slowAcks    offence = "slow_acknowledgements"
	unproved    offence = "not_tested"
)

type audit struct {
	grid                      *grid
	exchanges, stalls         []*exchange
	unrecorded                []*exchange // sent by another program; they only make queries familiar
	serverFaults, fieldFaults []*fault
	acks                      map[*sensor][]ack
	marks                     map[*sensor]spell
	clockError                float64 // milliseconds
	skew                      int64   // milliseconds

	mutex    sync.Mutex
	offences map[offence][]string
	notes    []string
}

func newAudit(g *grid, clockError float64) *audit {
	return &audit{grid: g, clockError: clockError, acks: map[*sensor][]ack{}, marks: map[*sensor]spell{}, offences: map[offence][]string{}}
}

// convict notes an offence, with the exchange that shows it if there is one.
func (a *audit) convict(kind offence, e *exchange, format string, args ...any) {
	text := fmt.Sprintf(format, args...)
	if e != nil {
		text += "; " + e.String()
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.offences[kind] = append(a.offences[kind], text)
}

func (a *audit) note(format string, args ...any) {
	a.notes = append(a.notes, fmt.Sprintf(format, args...))
}

func bySending(x, y *exchange) int { return cmp.Compare(x.Sent, y.Sent) }

func (a *audit) run() {
	slices.SortStableFunc(a.exchanges, bySending)
	a.findLeaders()
	a.checkDeadlines()
	replies := filter(a.exchanges, func(e *exchange) bool { return e.reply != nil && a.checkSkipped(e) && a.checkShape(e) })
	a.countKinds(replies)
	a.countMarks(replies)
	a.checkTruth(replies)
	a.checkOrder(replies)
	a.checkAcknowledged(replies)
	a.checkRefusals(replies)
	a.checkOutages(replies)
}

func (a *audit) countKinds(replies []*exchange) {
	outcomes, kinds := map[string]int{}, map[string]int{}
	for _, e := range replies {
		outcomes[cmp.Or(e.reply.Reason, e.reply.Status)]++
		_, relative := e.Request.Accuracy.(string)
		for kind, is := range map[string]bool{
			"explain": e.Request.Explain, "list": e.Request.List, "sampled_after": e.Request.SampledAfter != "",
			"by": e.question.by != "", "decision": e.question.decision.operator != "", "relative": relative,
		} {
			if is {
				kinds[kind]++
			}
		}
	}
	a.note("%d queries, %d replies: %v, of which %v", len(a.exchanges), len(replies), outcomes, kinds)
	if outcomes["answer"] == 0 {
		a.convict(unproved, nil, "the recording holds no answer")
	}
}

func inParallel[T any](items []T, work func(T)) {
	queue := make(chan T, len(items))
	for _, item := range items {
		queue <- item
	}
	close(queue)
	var workers sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		workers.Go(func() {
			for item := range queue {
				work(item)
			}
		})
	}
	workers.Wait()
}

func checkCommand(args []string) error {
	flags := flag.NewFlagSet("check", flag.ExitOnError)
	workload := flags.String("workload", "", "folder with sensors.csv and values.csv")
	recordings := flags.String("recordings", "", "files of 'audit record', separated by commas")
	acks := flags.String("acks", "", "files of 'bracket simulate --record', separated by commas")
	inventory := flags.String("inventory", "", "the workload's sensors as 'bracket inventory export' orders them; -acks counts in that order")
	faults := flags.String("faults", "", "files of the faults that were played, in the form of faults.jsonl, separated by commas")
	clockError := flags.Duration("clock-error", time.Millisecond, "the most that any two machines' clocks differed during the run")
	skew := flags.Duration("skew", 0, "the most that two field machines' clocks differed; at most -clock-error")
	unrecorded := flags.String("unrecorded", "", "i/N: the share of the workload's queries that another program sent")
	examples := flags.Int("examples", 3, "offences of each kind to print")
	if err := flags.Parse(args); err != nil {
		return err
	}
	if *workload == "" || *recordings == "" || *acks == "" || *inventory == "" {
		return errors.New("-workload, -recordings, -acks and -inventory are required")
	}
	if *skew < 0 || *skew > *clockError {
		return errors.New("-skew must be from zero to -clock-error")
	}
	g, err := openSensors(*workload)
	if err != nil {
		return err
	}
	a := newAudit(g, clockError.Seconds()*1000)
	a.skew = int64(math.Ceil(skew.Seconds() * 1000))
	if *unrecorded != "" {
		var part, parts int
		if _, err := fmt.Sscanf(*unrecorded, "%d/%d", &part, &parts); err != nil || part < 1 || part > parts {
			return errors.New("-unrecorded must be i/N, with i from 1 to N")
		}
		if a.unrecorded, err = readPlan(*workload, part, parts); err != nil {
			return err
		}
	}
	err = errors.Join(withFile(filepath.Join(*workload, "values.csv"), g.readValues), a.openAcks(*inventory, splitList(*acks)))
	for _, path := range splitList(*faults) {
		err = errors.Join(err, withFile(path, func(r io.Reader) error { return eachJSON(r, a.addFault) }))
	}
	for i, path := range splitList(*recordings) {
		err = errors.Join(err, withFile(path, func(r io.Reader) error { return a.readRecording(i, r) }))
	}
	if err != nil {
		return err
	}
	a.run()
	return a.report(os.Stdout, *examples)
}

func (a *audit) report(w io.Writer, examples int) error {
	for _, note := range a.notes {
		fmt.Fprintln(w, note)
	}
	counts := map[offence]int{}
	for _, kind := range slices.Sorted(maps.Keys(a.offences)) {
		all := a.offences[kind]
		counts[kind] = len(all)
		fmt.Fprintf(w, "\n%s: %d\n", kind, len(all))
		for i, shown := 0, min(examples, len(all)); i < shown; i++ {
			fmt.Fprintln(w, "  "+all[i*len(all)/shown])
		}
	}
	if len(counts) > 0 {
		return fmt.Errorf("failed: %v", counts)
	}
	fmt.Fprintln(w, "passed")
	return nil
}
