// Tsdb puts a workload to a time-series database, for comparison: it streams every sample to it, asks it a share of
// the queries, and checks its values. The database must take Prometheus's remote writes and instant queries.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"halden.example/bracket/internal/lab/check"
	"halden.example/bracket/internal/lab/workload"
)

func main() {
	dir := flag.String("workload", "", "workload folder")
	url := flag.String("url", "http://127.0.0.1:8428", "the database, which must be empty")
	pid := flag.Int("pid", 0, "its process, for CPU and memory")
	every := flag.Int("every", 100, "ask every Nth query of those after the warm-up")
	skip := flag.String("skip", "", "leave out the queries of this aggregate, such as count")
	flag.Parse()
	if *dir == "" || *pid == 0 || *every < 1 {
		log.Fatal("-workload and -pid are required, and -every is 1 or more")
	}
	if err := compare(*dir, *url, *pid, *every, *skip); err != nil {
		log.Fatal(err)
	}
}

func compare(dir, url string, pid, every int, skip string) error {
	w, err := workload.Open(dir)
	if err != nil {
		return err
	}
	truth, errTruth := w.Truth(nil)
	all, errQueries := w.Queries()
	process, errProcess := procfs.NewProc(pid)
	if err := errors.Join(errTruth, errQueries, errProcess); err != nil {
		return err
	}
	queries := pick(all, every, skip)
	if len(queries) == 0 {
		return errors.New("no query is left to ask")
	}
	end := queries[len(queries)-1].At

	db := &database{url: url, zero: time.Now().Add(time.Second)}
	run := check.Run{Inventory: w.Inventory, Truth: truth}
	var ages []time.Duration
	var before, after procfs.ProcStat
	tasks, ctx := errgroup.WithContext(context.Background())
	tasks.Go(func() error { return db.feed(ctx, w.Inventory, truth, end+patience) })
	tasks.Go(func() error { run.Records = db.askAll(ctx, queries, check.Sizer(w.Inventory)); return nil })
	tasks.Go(func() (err error) {
		db.sleepUntil(ctx, workload.WarmUp)
		if before, err = process.Stat(); err != nil {
			return err
		}
		ages = db.ages(ctx, end)
		after, err = process.Stat()
		return err
	})
	if err := tasks.Wait(); err != nil {
		return err
	}
	seconds := (end - workload.WarmUp).Seconds()
	fmt.Printf("%.0f queries/s; %.2f cores, %d MB\n", float64(len(queries))/seconds, (after.CPUTime()-before.CPUTime())/seconds, after.ResidentMemory()/1e6)
	report(os.Stdout, run, ages)
	return nil
}

// pick leaves out decisions too. They have no accuracy to judge a value by.
func pick(all []workload.Query, every int, skip string) (picked []workload.Query) {
	for i, q := range all {
		if i%every == 0 && q.At >= workload.WarmUp && q.Accuracy.Given && !strings.HasPrefix(q.Query, skip+"(") {
			picked = append(picked, q)
		}
	}
	return picked
}
