package check

import (
	"cmp"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
)

// stretch is the length of time that one class covers.
const stretch = 10 * time.Second

// trial is one record and what has been found out about it.
type trial struct {
	*Record
	question *question
	familiar bool
	// excused says that a blackout frees the reply from having to be good.
	excused bool
	// needsSkew says that the reply is true only if the field machines' clocks differed.
	needsSkew bool
	// lateAtSender says that the reply was late by less than a freeze of the sender's machine.
	lateAtSender bool
	// newsUntil is zero, or else the end of the last acknowledged sample that its explanation leaves out.
	newsUntil time.Duration
	guilty    charges
}

type judge struct {
	*Run
	// edition is the one whose replies are being judged, if the run has any.
	edition int
	// trials are in order of sending.
	trials []trial
	faults *faults
	index  *index
	// spells has those of each sensor.
	spells   [][]spell
	offences *offences
}

// Judge applies the whole rule for a valid run. It leaves the run unchanged.
func Judge(run Run) *Result {
	j := &judge{
		Run:      &run,
		trials:   inOrderOfSending(run.Records),
		faults:   newFaults(&run),
		index:    newIndex(run.Inventory),
		offences: &offences{},
	}
	j.judgeAlone()
	j.markFamiliar()
	for _, v := range j.views() {
		j.judgeVersions(v)
		j.judgeReadings(v)
	}
	if run.Editions == nil {
		j.judgeAgainstTruth()
	} else {
		j.judgeEditions()
	}
	return j.result()
}

func (j *judge) judgeAgainstTruth() {
	j.findSpells()
	j.holdUnread()
	j.judgeTruth()
}

func inOrderOfSending(records []Record) []trial {
	trials := make([]trial, len(records))
	for i := range records {
		trials[i].Record = &records[i]
	}
	slices.SortFunc(trials, func(a, b trial) int { return cmp.Compare(a.Sent, b.Sent) })
	return trials
}

// judgeAlone parses each query, and finds what can be seen without the truth or another reply.
func (j *judge) judgeAlone() {
	questions := map[string]*question{}
	for i := range j.trials {
		t := &j.trials[i]
		t.excused = j.faults.excuses(t.Sent, t.Received)
		if t.Reply == nil {
			j.offences.add(t, failed, "%s", t.Failure)
			continue
		}
		if t.question = questions[t.Request.Query]; t.question == nil {
			var err error
			if t.question, err = parse(t.Request.Query); err != nil {
				j.offences.add(t, failed, "the checker cannot read the query: %v", err)
				continue
			}
			questions[t.Request.Query] = t.question
		}
		j.judgeUnbounded(t)
		j.judgeAge(t)
		switch {
		case t.Reply.Reason == api.NoServer && !t.excused:
			j.offences.add(t, late, "no server replied, and no blackout excuses that")
		case !t.Overdue():
		case slices.ContainsFunc(j.Freezes, t.lateByLessThan):
			t.lateAtSender = true
		default:
			j.offences.add(t, late, "took %v", t.Received-t.Sent)
		}
	}
}

// judgeUnbounded is for the refusals of a server that cannot confirm its inventory. All other bounds are held to the truth.
func (j *judge) judgeUnbounded(t *trial) {
	switch r := t.Reply; {
	case !r.Unbounded() || r.Reason == api.NoServer:
	case r.Status != api.Refusal || r.Reason != api.NoQuorum && r.Reason != api.Overloaded || r.Version != 0 ||
		r.Verdict != "" && r.Verdict != api.Unknown || len(r.Groups)+len(r.Certain)+len(r.Possible)+len(r.Explain) > 0:
		j.offences.add(t, wrong, "it is unbounded, and yet speaks of the sensors")
	case !t.excused && t.Sent >= j.WarmUp:
		j.offences.add(t, badRefusal, "it is unbounded, and no blackout excuses that")
	}
}

// lateByLessThan counts only the part of the freeze that lies in the query's window.
func (r *Record) lateByLessThan(f Freeze) bool {
	return f.Sender == r.Sender && r.Received-r.Sent-r.deadline() < min(f.Until, r.Received)-max(f.From, r.Sent)
}

// inParallel calls do for every item, on all cores.
func inParallel[T any](items []T, do func(T)) {
	var taken atomic.Int64
	var workers sync.WaitGroup
	for range min(runtime.GOMAXPROCS(0), len(items)) {
		workers.Go(func() {
			for n := taken.Add(1); n <= int64(len(items)); n = taken.Add(1) {
				do(items[n-1])
			}
		})
	}
	workers.Wait()
}
