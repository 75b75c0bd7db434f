package operate

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"time"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/engine/placement"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
	"halden.example/bracket/internal/server/registry"
)

type healingCommand struct {
	Hold   healingHoldCommand   `cmd:"" help:"Move no partition off a server that is down, and rebuild none that is lost. The hold ends by itself."`
	Resume healingResumeCommand `cmd:"" help:"End the hold now."`
}

type healingHoldCommand struct {
	cli.ConnectionFlags
	For    time.Duration `default:"1h" help:"How long from now, up to 24h. It replaces any earlier hold."`
	Reason string        `required:"" help:"Why, for whoever looks next."`
}

func (c *healingHoldCommand) Run(ctx context.Context) error {
	var held admin.Held
	if err := c.CallJSON(ctx, http.MethodPut, "/v1/healing/hold", admin.NewHold{ForMs: c.For.Milliseconds(), Reason: c.Reason}, &held); err != nil {
		return err
	}
	fmt.Printf("Healing is held until %s. `bracket healing resume` ends that sooner.\n", shownTime(held.UntilMs))
	return cli.Confirmed(held.Changed)
}

type healingResumeCommand struct{ cli.ConnectionFlags }

func (c *healingResumeCommand) Run(ctx context.Context) error {
	var changed admin.Changed
	if err := c.CallJSON(ctx, http.MethodDelete, "/v1/healing/hold", nil, &changed); err != nil {
		return err
	}
	fmt.Println("Healing is not held.")
	return cli.Confirmed(changed)
}

func shownTime(unixMs int64) string { return time.UnixMilli(unixMs).Format("2006-01-02 15:04:05 MST") }

func printHealing(h *httpapi.Healing) {
	switch {
	case h == nil:
		return
	case !h.Enabled:
		fmt.Println("The site does not heal until it is raised to level 2.")
	case h.Hold != nil:
		fmt.Printf("HEALING IS HELD until %s, by %s: %s\n", shownTime(h.Hold.UntilMs), h.Hold.By, h.Hold.Reason)
	}
	for _, a := range h.Absent {
		switch {
		case a.ReturnsInMs > 0:
			fmt.Printf("Server %d is back. It gets its share of the partitions in %v, if it stays well.\n", a.Server, (time.Duration(a.ReturnsInMs) * time.Millisecond).Round(time.Second))
		case a.Partitions > 0:
			fmt.Printf("Server %d is ABSENT. %d of its partitions have yet to move, to servers that stay under %.0f%% load.\n", a.Server, a.Partitions, 100*placement.MostLoad)
		default:
			fmt.Printf("Server %d is ABSENT. Its partitions have moved to the others.\n", a.Server)
		}
	}
}

// printMoves has the latest first.
func printMoves(h *httpapi.Healing) {
	if h == nil {
		return
	}
	moves := slices.Concat(h.Moves, h.Moving)
	slices.Reverse(moves)
	cli.PrintTable("MOVED PARTITION\tFROM\tTO\tHOW\tFINISHED", cli.RowsOf(moves, cli.ShownRows, func(m placement.Move) []any {
		how, finished := "copied", "NOT YET"
		if m.Rebuilt {
			how = "rebuilt from the field"
		}
		if m.AtMs != 0 {
			finished = shownTime(m.AtMs)
		}
		return []any{m.Partition, registry.ListServers(m.From), registry.ListServers(m.To), how, finished}
	}))
}
