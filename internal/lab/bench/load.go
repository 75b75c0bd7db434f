// Package bench sends a workload's queries to a running system, measures what they cost, and reports on the run.
package bench

import (
	"context"
	"fmt"
	"io"
	"runtime"
	"runtime/debug"
	"slices"
	"sort"
	"sync"
	"sync/atomic"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/base/memory"
	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
	"halden.example/bracket/internal/model/clock"
)

const (
	progressEvery = 5 * time.Second
	// senderThreads is capped because, on a busy machine, a sender with a thread for every core falls behind sooner.
	// Plain callers make a system call for each try, and Go reads few sockets while every thread has work.
	senderThreads, plainThreads = 8, 16
	// Queries go to their goroutines ahead of time. One goroutine can wake only 40,000 others a second,
	// and scripts in lockstep ask five times as fast.
	handOutAhead, handOutEvery = 600 * time.Millisecond, 10 * time.Millisecond
	// A query leaves about queryBytes behind, its record included, and refusalBytes more if it is refused in a cold start.
	queryBytes, refusalBytes, coldStart = 3000, 20_000, 10 * time.Second
	// Collection is put off for that much, within these bounds.
	leastGarbage, mostGarbage = 4 << 30, 20 << 30
)

// Caller is the Go client, or a Plain.
type Caller interface {
	Connect(ctx context.Context)
	Ask(ctx context.Context, request api.Request) (*api.Reply, error)
}

// Load is a run to be made.
type Load struct {
	Caller  Caller
	Queries []workload.Query
	Servers int
	// Zero is the workload's time zero.
	Zero time.Time
	// FieldParts are the HOST:PORT addresses at which the simulated field serves its totals.
	FieldParts []string
	// Usage and LabUsage are nil if the servers run on other machines.
	Usage, LabUsage func() []launch.Usage
	// Program is the bracket binary, to run as a witness of freezes.
	Program string
	// Plain says that the Caller has no client library.
	Plain bool
	// Whole keeps the parts of replies that only the audit reads.
	Whole bool
	// Tries notes which servers each late query went to.
	Tries    bool
	Progress io.Writer
}

// Recording is all that was seen during a run.
type Recording struct {
	Records []check.Record `json:"-"`
	// Lags says how long after its time each query was sent.
	Lags []time.Duration `json:"-"`
	// Tries has those of each late query, if the load noted them.
	Tries [][]Try `json:"-"`
	// Length is the time over which queries were sent, in whole seconds.
	Length  time.Duration `json:"length_ns"`
	Field   Meter         `json:"field"`
	Servers int           `json:"servers"`
	// Usage has a reading of each server for each second, from time zero.
	Usage [][]launch.Usage `json:"usage"`
	// LabUsage is the same for the simulated field and the sender.
	LabUsage [][]launch.Usage `json:"lab_usage,omitempty"`
	// Freezes are known only if the run was Witnessed.
	Witnessed bool           `json:"witnessed"`
	Freezes   []check.Freeze `json:"freezes"`
}

// tally is the running count behind the progress line.
type tally struct{ answers, refusals, errors, late atomic.Int64 }

// Run sends each query at its time, whether or not earlier ones have returned.
func (l *Load) Run(ctx context.Context) (*Recording, error) {
	defer debug.SetGCPercent(putOffCollection(l.Queries))
	l.connect(ctx)
	if err := l.skipMissed(); err != nil {
		return nil, err
	}
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(min(runtime.GOMAXPROCS(0), l.threads())))
	last := l.Queries[len(l.Queries)-1].At
	r := &Recording{
		Servers: l.Servers,
		Records: make([]check.Record, len(l.Queries)),
		Lags:    make([]time.Duration, len(l.Queries)),
		Length:  last.Truncate(time.Second) + time.Second,
	}
	if l.Tries {
		r.Tries = make([][]Try, len(l.Queries))
	}
	stopWitness, err := startWitness(l.Program, l.Zero)
	if r.Witnessed = err == nil; !r.Witnessed {
		fmt.Fprintf(l.Progress, "No freeze will be excused, since a witness needs real-time priority: %v\n", err)
	}
	var count tally
	var onlookers, tasks sync.WaitGroup
	replied := make(chan struct{})
	onlookers.Go(func() { r.Field = l.meter(ctx, r.Length, replied) })
	onlookers.Go(func() { r.Usage, r.LabUsage = l.watch(ctx, r.Length, &count) })
	send := func(i int) {
		time.Sleep(l.Queries[i].At - time.Since(l.Zero))
		var tries []Try
		if r.Records[i], tries = l.ask(ctx, l.Queries[i].Request); tries != nil && missed(&r.Records[i]) {
			r.Tries[i] = tries
		}
		r.Lags[i] = r.Records[i].Sent - l.Queries[i].At
		count.add(&r.Records[i])
	}
	// Goroutines are used again, because growing a new one's stack costs a sixth of the sender's time.
	due := make(chan int)
	for i := 0; i < len(l.Queries) && l.sleepUntil(ctx, (l.Queries[i].At-handOutAhead).Truncate(handOutEvery)); i++ {
		select {
		case due <- i:
		default:
			tasks.Go(func() {
				growStack()
				send(i)
				for next := range due {
					send(next)
				}
			})
		}
	}
	close(due)
	tasks.Wait()
	close(replied)
	onlookers.Wait()
	if r.Witnessed {
		if r.Freezes, err = stopWitness(); err != nil && ctx.Err() == nil {
			return nil, fmt.Errorf("the witness of freezes failed: %w", err)
		}
	}
	return r, context.Cause(ctx)
}

func (l *Load) threads() int {
	if l.Plain {
		return plainThreads
	}
	return senderThreads
}

// growStack does ahead of time what a goroutine's first query would do in several steps.
//
//go:noinline
func growStack() byte {
	var room [10 << 10]byte
	return room[time.Now().Nanosecond()%len(room)]
}

// putOffCollection returns the collector's former setting. When thousands of queries wait, as at a cold start,
// each of their goroutines is made to help with a collection, and that stalls the sender for up to 100 ms.
func putOffCollection(queries []workload.Query) int {
	runtime.GC()
	var heap runtime.MemStats
	runtime.ReadMemStats(&heap)
	return debug.SetGCPercent(int(max(100, 100*max(garbageOf(queries), leastGarbage)/heap.HeapAlloc)))
}

func garbageOf(queries []workload.Query) uint64 {
	cold := sort.Search(len(queries), func(i int) bool { return queries[i].At >= coldStart })
	return min(uint64(len(queries))*queryBytes+uint64(cold)*refusalBytes, mostGarbage)
}

// MakeRoom takes the memory for a run ahead of time. On a virtual machine, fresh pages would take half of a busy sender's time.
func MakeRoom(queries []workload.Query) { memory.Reserve(garbageOf(queries)) }

// connect reaches each server ahead of the load, so that the first queries do not all dial at once.
func (l *Load) connect(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Until(l.Zero)/2)
	defer cancel()
	l.Caller.Connect(ctx)
}

// skipMissed lets a run start during its warm-up, without a burst of the queries that were due earlier.
func (l *Load) skipMissed() error {
	now := time.Since(l.Zero)
	missed := sort.Search(len(l.Queries), func(i int) bool { return l.Queries[i].At >= now })
	if missed == 0 {
		return nil
	}
	if now > workload.WarmUp || missed == len(l.Queries) {
		return fmt.Errorf("time zero was %v ago, which is too long to start; choose a later --start-at", now.Round(time.Millisecond))
	}
	fmt.Fprintf(l.Progress, "%6.1f s  starting late: the first %d queries of the warm-up are left out\n", now.Seconds(), missed)
	l.Queries = l.Queries[missed:]
	return nil
}

func (l *Load) ask(ctx context.Context, request api.Request) (check.Record, []Try) {
	if !l.Tries {
		return l.record(ctx, request), nil
	}
	var tries []Try
	r := l.record(noteTries(ctx, &tries), request)
	return r, tries
}

func (l *Load) record(ctx context.Context, request api.Request) check.Record {
	r := check.Record{Request: request, Sent: time.Since(l.Zero)}
	reply, err := l.Caller.Ask(ctx, request)
	r.Received = time.Since(l.Zero)
	if err != nil {
		r.Failure = err.Error()
		return r
	}
	// Millions of these would fill the memory.
	if reply.BlockedStations, reply.ID = nil, ""; !l.Whole {
		// A reachable part is judged by the blockers that it leaves out, and a full list may lack some.
		if reply.Unit = ""; len(reply.Blockers) >= api.MaxBlockers {
			reply.Reachable = nil
		}
		if reply.Reachable == nil && !slices.ContainsFunc(reply.Groups, func(g api.Group) bool { return g.Reachable != nil }) {
			reply.Blockers = nil
		}
	}
	r.Reply = reply
	return r
}

func (t *tally) add(r *check.Record) {
	switch {
	case r.Reply == nil:
		t.errors.Add(1)
	case r.Reply.Status == api.Answer:
		t.answers.Add(1)
	default:
		t.refusals.Add(1)
	}
	if r.Overdue() {
		t.late.Add(1)
	}
}

// watch prints the progress, and returns the usage at each second.
func (l *Load) watch(ctx context.Context, length time.Duration, count *tally) (usage, lab [][]launch.Usage) {
	for now := time.Duration(0); now <= length && l.sleepUntil(ctx, now); now += time.Second {
		if l.Usage != nil {
			usage, lab = append(usage, l.Usage()), append(lab, l.LabUsage())
		}
		if now > 0 && now%progressEvery == 0 {
			fmt.Fprintf(l.Progress, "%6.1f s  of %.0f: %d answers, %d refusals, %d late, %d errors\n",
				now.Seconds(), length.Seconds(), count.answers.Load(), count.refusals.Load(), count.late.Load(), count.errors.Load())
		}
	}
	return usage, lab
}

// sleepUntil reports false if ctx has ended.
func (l *Load) sleepUntil(ctx context.Context, at time.Duration) bool {
	return clock.Sleep(ctx, at-time.Since(l.Zero))
}
