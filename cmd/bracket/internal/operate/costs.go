package operate

import (
	"context"
	"fmt"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/record"
)

type costsCommand struct{ sinceFlags }

func (c *costsCommand) Run(ctx context.Context) error {
	var report httpapi.Costs
	return c.report(ctx, "/v1/costs", &report, &report.Gaps, func() { c.print(&report.Costs) })
}

func (c *costsCommand) print(costs *record.Costs) {
	if costs.All.Replies == 0 {
		fmt.Printf("No replies in the last %v.\n", c.Since)
		return
	}
	seconds := max(1, float64(costs.UntilMs-costs.FromMs)/1000)
	rate := func(total float64) string { return fmt.Sprintf("%.1f", total/seconds) }
	fmt.Printf("%d replies, from %s to %s, caused a field cost of %s a second.\n",
		costs.All.Replies, cli.DateText(costs.FromMs), cli.DateText(costs.UntilMs), rate(costs.All.Total()))
	printUndercount(costs.Undercounted)
	row := func(c record.Cost) []any {
		return []any{rate(c.Total()), rate(c.Probes), rate(c.Shared), c.Replies, c.Name}
	}
	const figures = "COST/S\tPROBES\tPUSHES, VOUCHES\tREPLIES\t"
	cli.PrintTable(figures+"QUESTION", cli.RowsOf(costs.Questions, cli.ShownRows, row))
	cli.PrintTable(figures+"CLIENT", cli.RowsOf(costs.Clients, cli.ShownRows, row))
}
