package operate

import (
	"context"
	"fmt"
	"net/http"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/server/census"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/registry"
)

type statusCommand struct {
	cli.ConnectionFlags
	JSON bool `name:"json" help:"Print JSON."`
}

func (c *statusCommand) Run(ctx context.Context) error {
	var status httpapi.Status
	err := c.CallJSON(ctx, http.MethodGet, "/v1/status", nil, &status)
	if err != nil {
		return err
	}
	if c.JSON {
		err = cli.PrintJSON(status)
	} else {
		printStatus(&status)
	}
	if err == nil && (status.Leader == 0 || !status.Ready) {
		return cli.FellShort
	}
	return err
}

func printStatus(s *httpapi.Status) {
	fmt.Printf("Inventory version %d: %d sensors, %d out of service.\n", s.InventoryVersion, s.Sensors, s.OutOfService)
	if s.Phase == cluster.PhaseEmpty {
		fmt.Printf("NO CLUSTER YET: %s.\n", s.Conflict)
	} else if s.Conflict != "" {
		fmt.Printf("DISKS IN CONFLICT: %s.\n", s.Conflict)
	}
	for _, m := range s.Servers {
		if m.DiskFault != "" {
			fmt.Printf("Server %d CANNOT WRITE its log, and stores no change: %s.\n", m.Server, m.DiskFault)
		}
	}
	if s.Field == nil || !s.Ready && s.Leader == 0 {
		fmt.Printf("Server %d is NOT READY (%s). It refuses queries until it has caught up with a majority.\n", s.Server, s.Phase)
		cli.PrintTable("SERVER\tADDRESS", cli.RowsOf(s.Servers, len(s.Servers), func(m httpapi.Member) []any { return []any{m.Server, m.Address} }))
		return
	}
	if s.Leader == 0 {
		fmt.Println("NO LEADER is known for the registry. Queries are answered, but changes must wait.")
	} else {
		fmt.Printf("Server %d leads the registry, in epoch %d. The policy is %s.\n", s.Leader, s.Epoch, s.Policy)
	}
	fmt.Printf("%d of %d stations are in step, and %d sensors are unreachable.\n", s.Field.StationsSynced, s.Field.Stations, s.Field.Unreachable)
	fmt.Printf("Field links carry %.0f bytes a second; a plain stream would carry %.0f.\n", s.Field.BytesPerS, s.Field.StreamBytesPerS)
	if s.Field.DeviceRequests > 0 {
		fmt.Printf("Stations have sent their devices %d requests, and exchanged %d bytes with them.\n", s.Field.DeviceRequests, s.Field.DeviceBytes)
	}
	printHealing(s.Healing)
	cli.PrintTable("SERVER\tADDRESS\tROLE\tLAG\tSTATIONS\tSTATE", cli.RowsOf(s.Servers, len(s.Servers), func(m httpapi.Member) []any {
		state := "UNREACHABLE"
		if m.DiskFault != "" {
			state = "CANNOT WRITE"
		} else if m.Reachable {
			state = "up"
		}
		if m.Centre != "" {
			state += ", in " + m.Centre
		}
		return []any{m.Server, m.Address, m.Role, m.Lag, m.Stations, state}
	}))
	cli.PrintTable("PARTITION\tSENSORS\tSTATIONS\tSERVERS\tSTATE", cli.RowsOf(s.Field.Partitions, len(s.Field.Partitions), func(p census.Partition) []any {
		state := "ready"
		if len(p.Ready) == 0 {
			state = "LOST: its sensors stand at their limits"
		} else if !p.Whole() {
			state = "READY ONLY on " + registry.ListServers(p.Ready)
		}
		return []any{p.Partition, p.Sensors, p.Stations, registry.ListServers(p.Servers), state}
	}))
	printMoves(s.Healing)
	cli.PrintTable("UNREACHABLE SENSOR\tSTATION\tSILENT FOR", cli.RowsOf(s.Field.UnreachableSensors, cli.ShownRows, func(u httpapi.SilentSensor) []any {
		return []any{u.Sensor, u.Station, (time.Duration(u.SilentMs) * time.Millisecond).Round(time.Second)}
	}))
	cli.PrintTable("SENSOR OUTSIDE ITS LIMITS", cli.RowsOf(s.Field.OutOfRangeSensors, cli.ShownRows, func(id string) []any { return []any{id} }))
	cli.PrintTable("SENSOR FASTER THAN ITS MAX_RATE", cli.RowsOf(s.Field.BrokenRateSensors, cli.ShownRows, func(id string) []any { return []any{id} }))
}
