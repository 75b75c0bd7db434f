package site

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"math"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"golang.org/x/sync/errgroup"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/field/device"
	"halden.example/bracket/internal/field/device/line"
	"halden.example/bracket/internal/field/device/opcua"
	"halden.example/bracket/internal/field/mqtt"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/model/inventory/source"
	"halden.example/bracket/internal/model/wire"
)

const linesAtOnce = 256

// advice is printed below the readings, once for each of these causes among them.
var advice = []struct {
	cause error
	text  string
}{{opcua.ErrStale, `
An OPC UA server's timestamps show a value to be old. If the server refreshes it only so often, lengthen period_ms.
Some servers stamp a value only when it changes. To see if this one does, add stamps=changes to the source, make the
quantity change at the device, and check again. Keep the option if the new value shows at once. A frozen value then goes unnoticed.
`}, {opcua.ErrUndated, `
An OPC UA value's timestamp cannot be compared with its server's clock. Set the clocks of the server and of the devices behind it
alike, in UTC. Or add stamps=changes to the source, which ignores timestamps. A frozen value then goes unnoticed.
`}, {line.ErrFirstConnection, `
An RTU sends data to one master in each redundancy group, so a new master can disconnect the control room's SCADA.
Have the RTU's engineer give this machine's IP address a redundancy group of its own or, for DNP3, a port and a master's
address of its own. Then, while someone watches the SCADA's link,
run this check again with --first-connection HOST:PORT. Until then, no station on this machine connects to it.
`}, {mqtt.ErrNoMessage, `
A broker gave no message for a topic. If it is published less often than --wait, check again with a longer one.
Otherwise check its spelling, in which letter case counts, and that this user may read it. A broker may refuse that silently.
`}, {mqtt.ErrRetained, `
A broker had only a retained message for a topic. A station uses only messages that are published while it listens.
If the topic is published less often than --wait, check again with a longer one.
`}, {mqtt.ErrRenamed, `
A broker delivered a message under a topic that was not asked for. RabbitMQ turns each dot in a topic into a slash,
so give Sparkplug's groups and nodes names without dots. Otherwise check the topic's spelling, and the broker's rules for rewriting topics.
`}, {mqtt.ErrNoBirth, `
A Sparkplug node gave no birth. Check its group and its name, in which letter case counts, and that it is online.
This user must be allowed to read the node's topics, and to publish to its NCMD topic.
`}, {mqtt.ErrOldMetrics, `
A Sparkplug node gives no metric a recent timestamp, so its messages look like a backlog. Some clients stamp every metric with the time
at which they started. Have the node stamp each value when it is measured. If it never queues messages, you can add stamps=ignore instead.
`}, {errBeyondHeartbeat, `
A published value is older than its source allows. Check that its publisher is running, and that its clock and this machine's are right.
If it is published only so often, lengthen heartbeat_ms.
`}}

type checkCommand struct {
	File            string   `arg:"" type:"existingfile" help:"The inventory."`
	Station         []string `placeholder:"NAME" help:"Read only these stations' sensors."`
	FirstConnection []string `placeholder:"HOST:PORT" help:"Connect to this RTU for the first time, and let this machine's stations do so from then on. It can disconnect the RTU's SCADA, unless this machine has a redundancy group of its own."`
	deviceFlags
}

type checked struct {
	device.Reading
	took time.Duration
	// load is the share of its line's time that reading the line's periodic sensors once a period would take.
	load float64
	// quicker ends the note on a slow line, if the source has a way to take less of it.
	quicker string
	// beatsTake is how long a sensor that is not polled waits for its heartbeat after a pause.
	beatsTake time.Duration
}

func (c *checkCommand) Run(ctx context.Context) error {
	devices, err := c.network(device.Options{FirstConnections: c.FirstConnection, Visitor: true})
	if err != nil {
		return err
	}
	specs, err := c.sensors()
	if err != nil {
		return err
	}
	byLine := map[source.Line][]source.Request{}
	for _, request := range source.Group(specs) {
		if source.FedOf(specs[request.Sensors[0]].Source) == nil {
			byLine[request.Line] = append(byLine[request.Line], request)
		}
	}
	for _, address := range c.FirstConnection {
		if byLine[source.Outstation{Address: address}] == nil && byLine[source.Channel{Address: address}] == nil {
			return fmt.Errorf("--first-connection %s: none of these sensors is read from an RTU at that HOST:PORT", address)
		}
	}
	for _, address := range c.FirstConnection {
		fmt.Printf("Connecting to %s. If its SCADA loses the link, delete %s, which lets stations connect.\n", address, line.ApprovalPath(c.DeviceDir, address))
	}
	results := readAll(ctx, devices, byLine, len(specs))
	c.listenToBrokers(ctx, specs, results)
	if ctx.Err() != nil {
		return ctx.Err()
	}
	err = printChecked(os.Stdout, specs, results)
	if lacks := lack.InSpecs(specs); len(lacks) > 0 {
		fmt.Printf("\n%s\n%v", lack.ForATrial, lacks)
	}
	return err
}

func printChecked(out io.Writer, specs []wire.Spec, results []checked) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	failed := 0
	for i, r := range results {
		spec := specs[i]
		text := fmt.Sprint(r.Value, " ", spec.Unit)
		fed := source.FedFor(spec)
		switch _, published := fed.(source.Published); {
		case fed != nil && !published:
			text = "not read: its values are fed to its station"
		case r.Err != nil:
			text = fmt.Sprintf("UNKNOWN: %v", r.Err)
			failed++
		case r.Value < spec.Min || r.Value > spec.Max:
			text = fmt.Sprintf("OUT OF RANGE: %v is not within its limits, %g to %g", r.Value, spec.Min, spec.Max)
			failed++
		case r.beatsTake > 0:
			text += fmt.Sprintf(" (after a pause, a query waits about %.1f s for its heartbeat)", r.beatsTake.Seconds())
		case r.load > 1:
			text += fmt.Sprintf(" (slow: its line needs periods %.1f times as long to give every sample%s)", math.Ceil(10*r.load)/10, r.quicker)
		}
		fmt.Fprintf(table, "%s\t%d ms\t%s\n", cli.TerminalSafe(spec.ID), r.took.Milliseconds(), cli.TerminalSafe(text))
	}
	if err := table.Flush(); err != nil || failed == 0 {
		return err
	}
	for _, a := range advice {
		if slices.ContainsFunc(results, func(r checked) bool { return errors.Is(r.Err, a.cause) }) {
			fmt.Fprint(out, a.text)
		}
	}
	return fmt.Errorf("%d of %d sensors gave no value within their limits", failed, len(specs))
}

func (c *checkCommand) sensors() ([]wire.Spec, error) {
	all, err := sheet.ReadFile(c.File)
	if err != nil {
		return nil, err
	}
	for _, name := range c.Station {
		if _, ok := all.Station(name); !ok {
			return nil, fmt.Errorf("%s has no station %q", c.File, name)
		}
	}
	var specs []wire.Spec
	for _, s := range all.List() {
		if len(c.Station) == 0 || slices.Contains(c.Station, s.Station) {
			specs = append(specs, s.Spec())
		}
	}
	return specs, nil
}

func readAll(ctx context.Context, devices *device.Network, byLine map[source.Line][]source.Request, sensors int) []checked {
	results := make([]checked, sensors)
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

func quickerWay(sources ...source.Source) string {
	for _, s := range sources {
		if r, ok := s.(source.Register); ok && !r.Path.OneMaster && !r.Facts.Has(source.SoleMaster) {
			return "; if no other master reads the unit, add masters=one to halve its requests"
		}
	}
	return ""
}

func readLine(ctx context.Context, devices *device.Network, requests []source.Request, results []checked) {
	load := 0.0
	for _, request := range requests {
		reader := devices.Open(request)
		defer reader.Close() // Open readers keep the line's connection.
		began := time.Now()
		reply := reader.Read(ctx)
		// Some devices fail their first read, and a station would try again. One that was silent has had its time.
		if !reply.HasValue() && reply.Answered.Sub(reply.Asked) < time.Second {
			reply = reader.Read(ctx)
		}
		took := cmp.Or(reply.Readings[0].Takes, reply.Answered.Sub(reply.Asked))
		if reply.HasValue() && request.Kind == wire.Periodic {
			load += took.Seconds() / request.Period.Seconds()
		}
		for i, sensor := range request.Sensors {
			results[sensor] = checked{Reading: reply.Readings[i], took: took, quicker: quickerWay(request.Sources...)}
			if request.Kind != wire.Periodic && reply.Readings[i].BeatAfter != 0 {
				results[sensor].beatsTake = time.Since(began)
			}
		}
	}
	for _, request := range requests {
		for _, sensor := range request.Sensors {
			results[sensor].load = load
		}
	}
}
