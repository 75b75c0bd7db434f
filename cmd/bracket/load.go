package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"halden.example/bracket/internal/lab/bench"
	"halden.example/bracket/internal/lab/launch"
	"halden.example/bracket/internal/lab/workload"
)

func init() {
	register("load", "Send a workload's queries to a running cluster, and check every reply.", &loadCommand{})
	register("judge", "Check again the replies that 'load --save' kept.", &judgeCommand{})
}

// evidenceFlags tell what happened on other machines. They are read once the run has ended.
type evidenceFlags struct {
	Faults     string        `help:"Faults that were injected from outside, in the form of faults.jsonl. They replace the workload's faults of servers." type:"path" placeholder:"FILE"`
	Records    []string      `help:"Files from 'simulate --record', for the check of stale readings." type:"path" placeholder:"FILE"`
	ClockError time.Duration `help:"The most that the sender's clock differs from any field machine's." default:"0s"`
}

func (f *evidenceFlags) judgement(w *workload.Workload, queries []workload.Query, sender, senders int) (j bench.Judgement, err error) {
	j = bench.Judgement{Workload: w, Records: f.Records, ClockError: f.ClockError.Abs()}
	_, j.Elsewhere = bench.Share(queries, sender, senders)
	if f.Faults != "" {
		j.Struck, err = workload.ReadFaults(f.Faults, w.Inventory)
	}
	return j, err
}

type loadCommand struct {
	connectionFlags
	trafficFlags
	evidenceFlags
	explainFlag
	StartAt int64     `help:"The workload's time zero, as the field was given it." required:"" placeholder:"UNIX_MS"`
	Field   []string  `help:"The --listen address of every part of the field, for the costs. Give them to one sender only." placeholder:"HOST:PORT"`
	Share   fieldPart `help:"Send every Nth query, starting with the ith." default:"1/1" placeholder:"i/N"`
	Save    string    `help:"File in which to keep every reply, for 'bracket judge'." type:"path" placeholder:"FILE"`
}

func (c *loadCommand) Run(ctx context.Context) error {
	zero := launch.Zero(c.StartAt)
	w, queries, err := c.open()
	if err != nil {
		return err
	}
	own, _ := bench.Share(queries, c.Share.index, c.Share.of)
	if len(own) == 0 {
		return errors.New("this share of the workload has no queries")
	}
	bench.Explain(own, w.Inventory, c.ExplainRate)
	sender, err := c.connect()
	if err != nil {
		return err
	}
	defer sender.Close()
	load := bench.Load{Client: sender, Queries: own, Zero: zero, FieldParts: c.Field, Progress: os.Stderr}
	recording, err := load.Run(ctx)
	if err != nil {
		return err
	}
	if c.Save != "" {
		if err := (bench.Saved{Recording: *recording, Sender: c.Share.index, Senders: c.Share.of}).Write(c.Save); err != nil {
			return fmt.Errorf("--save: %w", err)
		}
	}
	j, err := c.judgement(w, queries, c.Share.index, c.Share.of)
	if err != nil {
		return err
	}
	return c.conclude(recording, j)
}

type judgeCommand struct {
	Saved string `arg:"" help:"File from 'load --save'. Name the same workload as then." type:"existingfile"`
	trafficFlags
	evidenceFlags
}

func (c *judgeCommand) Run(context.Context) error {
	saved, err := bench.ReadSaved(c.Saved)
	if err != nil {
		return err
	}
	w, queries, err := c.open()
	if err != nil {
		return err
	}
	j, err := c.judgement(w, queries, saved.Sender, saved.Senders)
	if err != nil {
		return err
	}
	return c.conclude(&saved.Recording, j)
}
