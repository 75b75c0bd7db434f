package lab

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"halden.example/bracket/internal/lab/launch"
)

type upCommand struct {
	gridFlags
	systemFlags
	Record bool `help:"Note every acknowledged report in field-1.record, in the --data folder."`
}

func (c *upCommand) Run(ctx context.Context) error {
	w, err := c.choose(0, 0)
	if err != nil {
		return err
	}
	system, err := c.start(ctx, c.gridFlags, w, distanceFlags{}, c.Record)
	if errors.Is(err, context.Canceled) {
		return nil
	} else if err != nil {
		return err
	}
	if system.AwaitFirstContacts(ctx); ctx.Err() == nil {
		c.printGuide(system)
	}
	for {
		select {
		case err := <-system.Exits():
			// The rest runs on, so that anyone may kill a process and watch what happens.
			fmt.Fprintln(os.Stderr, err)
		case <-ctx.Done():
			return system.Stop()
		}
	}
}

func (c *upCommand) printGuide(system *launch.System) {
	urls := system.URLs()
	fmt.Printf("Bracket is ready.\n  console  %s/\n  servers  %s\n  field    %s/field\n  logs     %s\n  time 0   %d (Unix ms)\n",
		urls[0], strings.Join(urls, " "), system.ControlsURL(), system.Data(), system.Zero().UnixMilli())
	if c.Workload == "" {
		servers := ""
		if c.Port != 7400 {
			servers = " --server " + strings.Join(urls, ",")
		}
		fmt.Printf("Try:\n  bracket query 'count(temperature > 95)' --accuracy 25 --deadline 500ms%s\n", servers)
	}
	fmt.Println("Ctrl-C stops everything.")
}
