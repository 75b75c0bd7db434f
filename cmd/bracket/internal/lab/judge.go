package lab

import (
	"context"

	"halden.example/bracket/internal/lab/bench"
)

type judgeCommand struct {
	Saved string `arg:"" help:"File from 'load --save'. Name the same workload as then." type:"existingfile"`
	trafficFlags
	reportFlag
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
