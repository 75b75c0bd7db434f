package operate

import (
	"context"
	"fmt"
	"net/http"
	"strings"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/server/admin"
)

type levelCommand struct {
	Show  levelShowCommand  `cmd:"" default:"withargs" help:"Show the level in force, and the highest that each server and its field processes support. List the stored sources that lack a fact."`
	Raise levelRaiseCommand `cmd:"" help:"Turn on what needs a level. Releases that lack it can then never run here again."`
}

type levelShowCommand struct{ cli.ConnectionFlags }

func (c *levelShowCommand) Run(ctx context.Context) error {
	var site admin.SiteLevels
	if err := c.CallJSON(ctx, http.MethodGet, "/v1/level", nil, &site); err != nil {
		return err
	}
	fmt.Printf("The site is at level %d.\n", site.Level)
	absent := 0
	for _, s := range site.Servers {
		if s.Highest == 0 {
			fmt.Printf("Server %d did not tell its levels.\n", s.Server)
			continue
		}
		fmt.Printf("Server %d works up to level %d.\n", s.Server, s.Highest)
		for _, links := range s.Field {
			fmt.Printf("  Field links up to level %d: %d, such as from %s\n", links.Highest, links.Links, strings.Join(links.From, ", "))
		}
		absent = max(absent, s.AbsentStations)
	}
	if absent > 0 {
		fmt.Printf("Absent stations, whose levels are unknown: %d\n", absent)
	}
	if len(site.Lacks) > 0 {
		fmt.Printf("\nSome stored sources prove too little. They work, but replies could be wrong. At level 1, a site with credentials cannot be raised until they have what they need.\n%v%s", site.Lacks, site.Lacks.Command())
	}
	return nil
}

type levelRaiseCommand struct {
	cli.ConnectionFlags
	Level         uint32 `arg:"" help:"The level that the changelog names."`
	DespiteAbsent bool   `help:"Raise it although some stations are absent. Those of an older release are shut out until they are upgraded."`
}

func (c *levelRaiseCommand) Run(ctx context.Context) error {
	var changed admin.Changed
	if err := c.CallJSON(ctx, http.MethodPut, "/v1/level", admin.NewLevel{Level: c.Level, DespiteAbsent: c.DespiteAbsent}, &changed); err != nil {
		return err
	}
	fmt.Printf("The site is at level %d.\n", c.Level)
	return cli.Confirmed(changed)
}
