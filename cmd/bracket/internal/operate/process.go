package operate

import (
	"context"
	"fmt"
	"net/http"
	"net/url"
	"strings"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/registry"
)

type processCommand struct {
	Assign   processAssignCommand   `cmd:"" help:"Add stations to those that a field process serves. No other may then speak for them, whatever its certificate names."`
	Unassign processUnassignCommand `cmd:"" help:"Take stations from their field processes. A certificate that names one may then speak for it again."`
	Stopped  processStoppedCommand  `cmd:"" help:"State that a field process which is away has been stopped, so that the devices which were moved from it can be read."`
	List     processListCommand     `cmd:"" help:"List the field processes that have been assigned stations."`
}

type stationArguments struct {
	cli.ConnectionFlags
	Stations []string `arg:"" sep:"none" help:"Their names, or patterns such as 'north-*', which stand for the stations that match now."`
}

type processAssignCommand struct {
	Process string `arg:"" help:"The name that it was given by 'bracket credentials'."`
	stationArguments
	Move bool `help:"Also take stations that are assigned to another process."`
}

func (c *processAssignCommand) Run(ctx context.Context) error {
	var done admin.Assigned
	wanted := admin.NewAssignment{Process: c.Process, StationList: admin.StationList{Stations: c.Stations}, Move: c.Move}
	if err := c.CallJSON(ctx, http.MethodPost, "/v1/processes/assign", wanted, &done); err != nil {
		return err
	}
	fmt.Printf("Stations newly assigned to %s: %d.\n", c.Process, done.Stations)
	printNames("No sensor in the inventory is at these yet", done.NotInInventory, "")
	return cli.Confirmed(done.Changed)
}

type processUnassignCommand struct{ stationArguments }

func (c *processUnassignCommand) Run(ctx context.Context) error {
	var done admin.Assigned
	if err := c.CallJSON(ctx, http.MethodPost, "/v1/processes/unassign", admin.StationList{Stations: c.Stations}, &done); err != nil {
		return err
	}
	fmt.Printf("Stations no longer assigned: %d.\n", done.Stations)
	return cli.Confirmed(done.Changed)
}

type processStoppedCommand struct {
	cli.ConnectionFlags
	Process string `arg:"" help:"Its name, as the move or the refusal gave it. If it still runs, it and the new process may take each other's replies."`
}

func (c *processStoppedCommand) Run(ctx context.Context) error {
	var done admin.Assigned
	if err := c.CallJSON(ctx, http.MethodPost, "/v1/processes/"+url.PathEscape(c.Process)+"/stopped", nil, &done); err != nil {
		return err
	}
	fmt.Printf("Stations whose devices %s no longer holds: %d.\n", c.Process, done.Stations)
	return cli.Confirmed(done.Changed)
}

type processListCommand struct {
	cli.ConnectionFlags
	JSON bool `name:"json" help:"Print JSON, with every station."`
}

func (c *processListCommand) Run(ctx context.Context) error {
	const shown = 5
	var list httpapi.ProcessList
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/processes", nil, &list); err != nil {
		return err
	} else if c.JSON {
		return cli.PrintJSON(list)
	}
	fmt.Printf("Field processes with assigned stations: %d.\n", len(list.Processes))
	cli.PrintTable("PROCESS\tSTATIONS\tFIRST", cli.RowsOf(list.Processes, len(list.Processes), func(p registry.Process) []any {
		return []any{p.Name, len(p.Stations), strings.Join(p.Stations[:min(shown, len(p.Stations))], ", ")}
	}))
	for _, w := range list.Waiting[:min(shown, len(list.Waiting))] {
		fmt.Println(cli.Waiting(w.Station, w.Process))
	}
	return nil
}
