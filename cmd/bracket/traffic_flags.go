package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/workload"
)

// trafficFlags choose a workload with its queries, and say where its report goes.
type trafficFlags struct {
	gridFlags
	QPS      float64       `name:"qps" help:"Queries a second on the built-in grid." default:"3000"`
	Duration time.Duration `help:"Length of the built-in traffic, of which the first 30 s are warm-up." default:"2m"`
	Report   string        `help:"File for the JSON report." type:"path" placeholder:"FILE"`
}

// explainFlag is embedded by the commands that send queries.
type explainFlag struct {
	ExplainRate int `help:"Sensors a second to have explained, for the check of stale and backward readings." default:"6000"`
}

// open also tries the report's file, so that a wrong path does not cost a whole run.
func (f *trafficFlags) open() (*workload.Workload, []workload.Query, error) {
	w, err := f.choose(f.QPS, f.Duration)
	if err != nil {
		return nil, nil, err
	}
	queries, err := w.Queries()
	if err != nil {
		return nil, nil, err
	}
	if len(queries) == 0 {
		return nil, nil, errors.New("the workload has no queries")
	}
	if f.Report != "" {
		err = os.WriteFile(f.Report, nil, 0o600)
	}
	return w, queries, err
}

func (f *trafficFlags) conclude(recording *bench.Recording, j bench.Judgement) error {
	fmt.Fprintf(os.Stderr, "Judging %d replies.\n", len(recording.Records))
	report, err := bench.NewReport(recording, j)
	if err != nil {
		return err
	}
	fmt.Print(report)
	if f.Report != "" {
		text, err := json.MarshalIndent(report, "", "  ")
		if err := errors.Join(err, os.WriteFile(f.Report, append(text, '\n'), 0o600)); err != nil {
			return err
		}
	}
	if !report.Valid {
		return exitStatus(1)
	}
	return nil
}

// evidenceFlags tell what happened on other machines. They are read once the run has ended.
type evidenceFlags struct {
	Faults     string        `help:"Faults that were injected from outside, in the form of faults.jsonl. They replace the workload's faults of servers." type:"path" placeholder:"FILE"`
	Records    []string      `help:"Files from 'simulate --record', for the check of stale readings." type:"path" placeholder:"FILE"`
	Totals     []string      `help:"Files from 'simulate --totals', one for each part of the field, for the costs." type:"path" placeholder:"FILE"`
	ClockError time.Duration `help:"The most that the sender's clock differs from any field machine's." default:"0s"`
	Skew       time.Duration `help:"The most that two field machines' clocks differ." default:"0s"`
}

// Validate keeps the allowance for skew within what the clocks' error makes possible.
func (f *evidenceFlags) Validate() error {
	if f.Skew.Abs() > 2*f.ClockError.Abs() {
		return errors.New("--skew can be at most twice --clock-error")
	}
	return nil
}

func (f *evidenceFlags) judgement(w *workload.Workload, queries []workload.Query, sender, senders int) (j bench.Judgement, err error) {
	j = bench.Judgement{Workload: w, Records: f.Records, Totals: f.Totals, ClockError: f.ClockError.Abs(), Skew: f.Skew.Abs()}
	_, j.Elsewhere = bench.Share(queries, sender, senders)
	if f.Faults != "" {
		j.Struck, err = workload.ReadFaults(f.Faults, w.Inventory)
	}
	return j, err
}
