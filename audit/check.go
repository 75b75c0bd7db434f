package main

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"runtime"
	"slices"
	"sync"
)

type offence string

const (
	wrong       offence = "wrong"
	tooWide     offence = "too_wide"
	late        offence = "late"
	stale       offence = "stale"
	backwards   offence = "backwards"
	dropped     offence = "dropped"
	malformed   offence = "malformed"
	loose       offence = "loose_reachable_part"
	badRefusals offence = "bad_refusals"
	slowAcks    offence = "slow_acknowledgements"
	unproved    offence = "not_tested"
)

type audit struct {
	grid                      *grid
	exchanges                 []*exchange
	serverFaults, fieldFaults []*fault
	acks                      map[*sensor][]ack
	freezes                   map[int][]freeze // by sender
	clockError                float64          // milliseconds
	skew                      int64            // milliseconds

	mutex    sync.Mutex
	offences map[offence][]string
	notes    []string
}

func newAudit(g *grid, clockError float64) *audit {
	return &audit{grid: g, clockError: clockError, acks: map[*sensor][]ack{}, freezes: map[int][]freeze{}, offences: map[offence][]string{}}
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
	a.checkDeadlines()
	replies := filter(a.exchanges, func(e *exchange) bool { return e.served() && a.checkShape(e) })
	answers := filter(replies, func(e *exchange) bool { return e.reply.Status == "answer" })
	if a.note("%d queries, %d replies, %d answers", len(a.exchanges), len(replies), len(answers)); answers == nil {
		a.convict(unproved, nil, "the recording holds no answer")
	}
	a.checkTruth(replies)
	a.checkOutOfRange(replies)
	a.checkOrder(replies)
	a.checkAcknowledged(replies)
	a.checkRefusals()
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

func (a *audit) report(w io.Writer) error {
	const examples = 3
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
