package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/refusals"
)

type refusalsCommand struct {
	cli.ConnectionFlags
	Since time.Duration `default:"12h" help:"How far back to look."`
	JSON  bool          `name:"json" help:"Print JSON."`
}

func (c *refusalsCommand) Run(ctx context.Context) error {
	report := httpapi.Refusals{Summary: new(refusals.Summary)}
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/refusals?since="+url.QueryEscape(c.Since.String()), nil, &report); err != nil {
		return err
	}
	if c.JSON {
		return cli.PrintJSON(report)
	}
	if len(report.MissingServers) > 0 {
		fmt.Printf("Servers %v did not answer, so their refusals are not counted.\n", report.MissingServers)
	}
	if report.Refusals == 0 {
		fmt.Printf("No refusals in the last %v.\n", c.Since)
		return nil
	}
	fmt.Printf("%d refusals, from %s to %s.\n", report.Refusals,
		time.UnixMilli(report.FromMs).Format(time.DateTime), time.UnixMilli(report.UntilMs).Format(time.DateTime))
	if len(report.Stations) > 0 && report.Stations[0].Alone > 0 {
		fmt.Printf("Repair station %q first: it alone blocked %d of them.\n", report.Stations[0].Name, report.Stations[0].Alone)
	}
	plain := func(n refusals.Count) []any { return []any{n.Name, n.Refusals} }
	cli.PrintTable("CAUSE\tREFUSALS", cli.RowsOf(report.Causes, cli.ShownRows, plain))
	cli.PrintTable("STATION\tBLOCKED ALONE\tBLOCKED IN ALL", cli.RowsOf(report.Stations, cli.ShownRows, func(n refusals.Count) []any {
		return []any{n.Name, n.Alone, n.Refusals}
	}))
	cli.PrintTable("CLIENT\tREFUSALS", cli.RowsOf(report.Clients, cli.ShownRows, plain))
	return nil
}
