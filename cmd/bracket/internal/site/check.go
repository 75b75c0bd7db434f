package site

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/inventory/source"
	"halden.example/bracket/internal/wire"
)

const linesAtOnce = 256

const staleAdvice = `
An OPC UA server's timestamps show a value to be old. If the server refreshes it only so often, lengthen period_ms.
Some servers stamp a value only when it changes. To see if this one does, make the quantity change at the device and
check again. If the new value shows at once, add stamps=changes to the source. A frozen value then goes unnoticed.
`

type checkCommand struct {
	File    string   `arg:"" type:"existingfile" help:"The inventory."`
	Station []string `placeholder:"NAME" help:"Read only these stations' sensors."`
	deviceFlags
}

type checked struct {
	device.Reading
	took time.Duration
	// load is the share of its line's time that reading all the line's sensors once a period would take.
	load float64
}

func (c *checkCommand) Run(ctx context.Context) error {
	devices, err := c.network()
	if err != nil {
		return err
	}
	specs, err := c.sensors()
	if err != nil {
		return err
	}
	results := readAll(ctx, devices, specs)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	return printChecked(os.Stdout, specs, results)
}

func printChecked(out io.Writer, specs []wire.Spec, results []checked) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	failed := 0
	for i, r := range results {
		spec := specs[i]
		text := fmt.Sprint(r.Value, " ", spec.Unit)
		switch {
		case r.Err != nil:
			text = fmt.Sprintf("UNKNOWN: %v", r.Err)
			failed++
		case r.Value < spec.Min || r.Value > spec.Max:
			text = fmt.Sprintf("OUT OF RANGE: %v is not within its limits, %g to %g", r.Value, spec.Min, spec.Max)
			failed++
		case r.load > 1:
			text += fmt.Sprintf(" (slow: its line needs periods %.1f times as long to give every sample)", r.load)
		}
		fmt.Fprintf(table, "%s\t%d ms\t%s\n", cli.TerminalSafe(spec.ID), r.took.Milliseconds(), cli.TerminalSafe(text))
	}
	if err := table.Flush(); err != nil || failed == 0 {
		return err
	}
	if slices.ContainsFunc(results, func(r checked) bool { return errors.Is(r.Err, device.ErrStale) }) {
		fmt.Fprint(out, staleAdvice)
	}
	return fmt.Errorf("%d of %d sensors gave no value within their limits", failed, len(specs))
}

func (c *checkCommand) sensors() ([]wire.Spec, error) {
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

func readAll(ctx context.Context, devices *device.Network, specs []wire.Spec) []checked {
	byLine := map[source.Line][]source.Request{}
	for _, request := range source.Group(specs) {
		byLine[request.Line] = append(byLine[request.Line], request)
	}
	results := make([]checked, len(specs))
	var lines errgroup.Group
	lines.SetLimit(linesAtOnce)
	for _, requests := range byLine {
		lines.Go(func() error {
			readLine(ctx, devices, requests, results)
			return nil
		})
	}
	_ = lines.Wait() // Failures are readings.
	return results
}

func readLine(ctx context.Context, devices *device.Network, requests []source.Request, results []checked) {
	load := 0.0
	for _, request := range requests {
		reader := devices.Open(request)
		defer reader.Close() // Open readers keep the line's connection.
		reply := reader.Read(ctx)
		// Some devices fail their first read, and a station would try again.
		if !reply.HasValue() {
			reply = reader.Read(ctx)
		}
		took := reply.Answered.Sub(reply.Asked)
		if reply.HasValue() {
			load += took.Seconds() / request.Period.Seconds()
		}
		for i, sensor := range request.Sensors {
			results[sensor] = checked{Reading: reply.Readings[i], took: took}
		}
	}
	for _, request := range requests {
		for _, sensor := range request.Sensors {
			results[sensor].load = load
		}
	}
}
