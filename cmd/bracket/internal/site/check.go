package site

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/wire"
)

const devicesAtOnce = 256

type checkCommand struct {
	File    string        `arg:"" type:"existingfile" help:"The inventory."`
	Station []string      `placeholder:"NAME" help:"Read only these stations' sensors."`
	Wait    time.Duration `default:"5s" help:"How long to wait for each device."`
	deviceFlags
}

type checked struct {
	device.Reading
	took time.Duration
}

func (c *checkCommand) Run(ctx context.Context) error {
	specs, err := c.sensors()
	if err != nil {
		return err
	}
	results := c.read(ctx, specs)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	unknown := 0
	for i, r := range results {
		text := fmt.Sprintf("%.9g %s", r.Value, specs[i].Unit)
		if r.Err != nil {
			text = fmt.Sprintf("UNKNOWN: %v", r.Err)
			unknown++
		} else if wait := device.WaitFor(specs[i].Period); r.took > wait {
			text += fmt.Sprintf(" (slow: connecting included, but a station waits only %v for a read)", wait)
		}
		fmt.Fprintf(table, "%s\t%d ms\t%s\n", cli.TerminalSafe(specs[i].ID), r.took.Milliseconds(), cli.TerminalSafe(text))
	}
	if err := table.Flush(); err != nil || unknown == 0 {
		return err
	}
	return fmt.Errorf("%d of %d sensors gave no value", unknown, len(specs))
}

func (c *checkCommand) sensors() ([]wire.Spec, error) {
	if c.Wait <= 0 {
		return nil, errors.New("--wait must be more than 0")
	}
	all, err := inventory.ReadFile(c.File)
	if err != nil {
		return nil, err
	}
	for _, name := range c.Station {
		if _, ok := all.Station(name); !ok {
			return nil, fmt.Errorf("%s has no station %q", c.File, name)
		}
	}
	var specs []wire.Spec
	for _, s := range all.Sensors {
		if len(c.Station) == 0 || slices.Contains(c.Station, s.Station) {
			specs = append(specs, s.Spec())
		}
	}
	return specs, nil
}

func (c *checkCommand) read(ctx context.Context, specs []wire.Spec) []checked {
	results := make([]checked, len(specs))
	var reads errgroup.Group
	reads.SetLimit(devicesAtOnce)
	for _, d := range device.Group(specs, device.Options{OPCUADir: c.OPCUADir, Wait: c.Wait}) {
		reads.Go(func() error {
			defer d.Close()
			start := time.Now()
			for i, r := range d.Read(ctx) {
				results[d.Sensors[i]] = checked{r, time.Since(start)}
			}
			return nil
		})
	}
	_ = reads.Wait() // Failures are readings.
	return results
}
