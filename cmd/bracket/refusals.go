package main

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"time"

	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/refusals"
)

func init() {
	register("refusals", "Show recent refusals by cause, station and client, and which repair would help most.", &refusalsCommand{})
}

type refusalsCommand struct {
	connectionFlags
	Since time.Duration `default:"12h" help:"How far back to look."`
	JSON  bool          `name:"json" help:"Print JSON."`
}

func (c *refusalsCommand) Run(ctx context.Context) error {
	report := httpapi.Refusals{Summary: new(refusals.Summary)}
	if err := c.callJSON(ctx, http.MethodGet, "/v1/refusals?since="+url.QueryEscape(c.Since.String()), nil, &report); err != nil {
		return err
	}
	if c.JSON {
		return printIndented(report)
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
	printTable("CAUSE\tREFUSALS", rowsOf(report.Causes, shownRows, plain))
	printTable("STATION\tBLOCKED ALONE\tBLOCKED IN ALL", rowsOf(report.Stations, shownRows, func(n refusals.Count) []any {
		return []any{n.Name, n.Alone, n.Refusals}
	}))
	printTable("CLIENT\tREFUSALS", rowsOf(report.Clients, shownRows, plain))
	return nil
}
