package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/record"
)

// sinceFlags is embedded by the commands that add up the record of replies.
type sinceFlags struct {
	cli.ConnectionFlags
	Since time.Duration `default:"12h" help:"How far back to look."`
	JSON  bool          `name:"json" help:"Print JSON."`
}

// report fetches a summary, and prints it as JSON or else by describe.
func (f *sinceFlags) report(ctx context.Context, path string, into any, gaps *httpapi.Gaps, describe func()) error {
	if err := f.CallJSON(ctx, http.MethodGet, path+"?since="+url.QueryEscape(f.Since.String()), nil, into); err != nil {
		return err
	}
	if f.JSON {
		return cli.PrintJSON(into)
	}
	cli.PrintGaps(*gaps, time.Now().Add(-f.Since))
	describe()
	return nil
}

func printUndercount(undercounted bool) {
	if undercounted {
		fmt.Println("There were too many names to count them all, so the figures below may be too low.")
	}
}

type refusalsCommand struct{ sinceFlags }

func (c *refusalsCommand) Run(ctx context.Context) error {
	var report httpapi.Refusals
	return c.report(ctx, "/v1/refusals", &report, &report.Gaps, func() { c.print(&report.Refusals) })
}

func (c *refusalsCommand) print(r *record.Refusals) {
	if r.Refusals == 0 {
		fmt.Printf("No refusals in the last %v.\n", c.Since)
		return
	}
	fmt.Printf("%d refusals, from %s to %s.\n", r.Refusals, cli.DateText(r.FromMs), cli.DateText(r.UntilMs))
	printUndercount(r.Undercounted)
	fmt.Print(repairAdvice(r))
	plain := func(n record.Count) []any { return []any{n.Name, n.Refusals} }
	blocker := func(n record.Count) []any { return []any{n.Name, n.Alone, n.Refusals} }
	cli.PrintTable("CAUSE\tREFUSALS", cli.RowsOf(r.Causes, cli.ShownRows, plain))
	cli.PrintTable("STATION\tBLOCKED ALONE\tBLOCKED IN ALL", cli.RowsOf(r.Stations, cli.ShownRows, blocker))
	cli.PrintTable("SENSOR\tBLOCKED ALONE\tBLOCKED IN ALL", cli.RowsOf(r.Sensors, cli.ShownRows, blocker))
	cli.PrintTable("CLIENT\tREFUSALS", cli.RowsOf(r.Clients, cli.ShownRows, plain))
}

// repairAdvice names a sensor if its repair would do over half the good of any station's.
// The record cannot tell a dead station from one that has several dead sensors.
func repairAdvice(r *record.Refusals) string {
	if len(r.Stations) == 0 || r.Stations[0].Alone == 0 {
		return ""
	}
	station := r.Stations[0]
	if len(r.Sensors) > 0 && 2*r.Sensors[0].Alone > station.Alone {
		return fmt.Sprintf("Repair sensor %q first: it alone blocked %d of them.\n", r.Sensors[0].Name, r.Sensors[0].Alone)
	}
	return fmt.Sprintf("Look at station %q first: its sensors alone blocked %d of them. 'bracket status' shows whether the station itself is down.\n", station.Name, station.Alone)
}
