package lab

import (
	"errors"
	"time"

	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/workload"
)

// outsideFlags tell what none of a run's own processes can know.
type outsideFlags struct {
	Faults     string        `help:"Faults that were injected from outside, in the form of faults.jsonl. They replace the workload's faults of servers." type:"path" placeholder:"FILE"`
	ClockError time.Duration `help:"The most that a sender's clock differs from any field machine's, or another sender's." default:"0s"`
	Skew       time.Duration `help:"The most that two field machines' clocks differ." default:"0s"`
}

// Validate keeps the allowance for skew within what the clocks' error makes possible.
func (f *outsideFlags) Validate() error {
	if f.Skew.Abs() > 2*f.ClockError.Abs() {
		return errors.New("--skew can be at most twice --clock-error")
	}
	return nil
}

func (f *outsideFlags) outside(w *workload.Workload) (j bench.Judgement, err error) {
	j = bench.Judgement{Workload: w, ClockError: f.ClockError.Abs(), Skew: f.Skew.Abs()}
	if f.Faults != "" {
		j.Struck, err = workload.ReadFaults(f.Faults, w.Inventory)
	}
	return j, err
}

// evidenceFlags tell what happened on other machines. They are read once the run has ended.
type evidenceFlags struct {
	outsideFlags
	Records []string `help:"Files from 'simulate --record', for the check of stale readings." type:"path" placeholder:"FILE"`
	Totals  []string `help:"Files from 'simulate --totals', one for each part of the field, for the costs." type:"path" placeholder:"FILE"`
}

func (f *evidenceFlags) judgement(w *workload.Workload, queries []workload.Query, sender, senders int) (bench.Judgement, error) {
	j, err := f.outside(w)
	j.Records, j.Totals = f.Records, f.Totals
	_, j.Elsewhere = bench.Share(queries, sender, senders)
	return j, err
}
