package operate

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/url"
	"os"
	"strings"
	"time"

	"halden.example/bracket/api"
	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/model/clock"
	"halden.example/bracket/internal/server/trail"
)

const followEvery = time.Second

type auditCommand struct {
	Since    *time.Duration `placeholder:"24h" xor:"since" help:"Look no further back than this. The default is all that is kept."`
	By       string         `placeholder:"NAME" xor:"by" help:"Only the changes that this token made."`
	Sensor   string         `placeholder:"ID" xor:"subject" help:"Only the changes to this sensor."`
	Question string         `placeholder:"NAME" xor:"subject" help:"Only the changes to this standing question, and its acknowledgements."`
	Entry    trail.ID       `placeholder:"ID" xor:"since,by,follow" help:"Show this one entry, with all its changes."`
	Follow   bool           `xor:"follow" help:"Go on showing new entries, until Ctrl-C."`
	JSON     bool           `name:"json" help:"Print JSON, with every change. With --follow, each line is one object with the next entries."`
	cli.ConnectionFlags
}

func (c *auditCommand) Run(ctx context.Context) error {
	cluster, err := c.Connect()
	if err != nil {
		return err
	}
	defer cluster.Close()
	r := &trailReader{
		call: cluster.Call, search: url.Values{"by": {c.By}, "sensor": {c.Sensor}, "question": {c.Question}},
		whole: c.JSON || c.Entry != 0, given: map[trail.ID]bool{},
	}
	var fromMs int64
	if c.Since != nil {
		if *c.Since <= 0 {
			return fmt.Errorf("--since must be a time back from now, such as 24h, not %v", *c.Since)
		}
		r.from = time.Now().Add(-*c.Since)
		fromMs = r.from.UnixMilli()
	}
	out := &trailPrinter{out: bufio.NewWriter(os.Stdout), json: c.JSON, whole: c.Entry != 0}
	if c.Entry != 0 {
		r.search.Set("entry", c.Entry.String())
	}
	if err := r.read(ctx, out.add); err != nil {
		return errors.Join(err, out.out.Flush()) // The JSON is left open, so that it cannot pass for whole.
	}
	if r.forgottenMs > fromMs && c.Entry == 0 {
		fmt.Fprintf(os.Stderr, "Some entries up to %s are no longer kept.\n", timeOf(r.forgottenMs))
	}
	if err := out.end(); err != nil || !c.Follow {
		return err
	}
	return follow(ctx, r, out)
}

// follow waits out the loss of servers, but not that of its token.
func follow(ctx context.Context, r *trailReader, out *trailPrinter) error {
	for failing := false; clock.Sleep(ctx, followEvery); {
		err := r.readNew(ctx, out.add)
		if out.entries > 0 {
			if err := out.end(); err != nil {
				return err
			}
		}
		if _, mistake := errors.AsType[*api.Error](err); mistake {
			return err
		}
		if err != nil && !failing && ctx.Err() == nil {
			fmt.Fprintf(os.Stderr, "No server can tell of new entries, so they will be shown once one can: %v\n", err)
		}
		failing = err != nil
	}
	return nil
}

// trailPrinter prints entries as they come, since there may be hundreds of thousands.
type trailPrinter struct {
	out         *bufio.Writer
	json, whole bool
	entries     int
}

func (p *trailPrinter) add(e *trail.Entry) {
	if p.entries++; !p.json {
		printEntry(p.out, e, p.whole)
		return
	}
	before := ","
	if p.entries == 1 {
		before = `{"entries":[`
	}
	data, _ := json.Marshal(e) // It was read from JSON.
	fmt.Fprintf(p.out, "%s%s", before, data)
}

func (p *trailPrinter) end() error {
	switch {
	case p.json && p.entries > 0:
		fmt.Fprintln(p.out, "]}")
	case p.json:
		fmt.Fprintln(p.out, `{"entries":[]}`)
	case p.entries == 0:
		fmt.Fprintln(p.out, "No such change is recorded.")
	}
	p.entries = 0
	return p.out.Flush()
}

func timeOf(ms int64) string { return time.UnixMilli(ms).Format(time.RFC3339) }

func printEntry(w io.Writer, e *trail.Entry, whole bool) {
	line := func(format string, args ...any) { fmt.Fprintln(w, cli.TerminalSafe(fmt.Sprintf(format, args...))) }
	line("%s  %s from %s  %s  (entry %s)", timeOf(e.AtMs), e.By, cmp.Or(e.Address, "a server"), strings.Replace(e.Operation, "{name}", e.Name, 1), e.ID)
	shown := e.Changes
	if !whole {
		shown = shown[:min(len(shown), cli.ShownRows)]
	}
	for _, c := range shown {
		values := fmt.Sprintf("%q -> %q", c.Old, c.New)
		if c.NoValues {
			values = "changed, but the entry was too large to keep the values"
		}
		if c.Kind == trail.Site {
			line("  site %s: %s", c.Field, values)
		} else {
			line("  %s %s %s: %s", c.Kind, c.Name, c.Field, values)
		}
	}
	if len(shown) < len(e.Changes) || e.NextChange != 0 {
		line("  and more, of %d changes in all: add --entry %s to see them", e.Total, e.ID)
	}
	if e.Unlisted > 0 {
		line("  %d of its changes are too many to be kept by name, and may have been to any sensor", e.Unlisted)
	}
}
