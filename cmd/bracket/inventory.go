package main

import (
	"context"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/server/httpapi"
)

func init() { register("inventory", "Apply or export the list of sensors.", &inventoryCommand{}) }

type inventoryCommand struct {
	Apply  inventoryApplyCommand  `cmd:"" help:"Make the inventory match a CSV file, in one step. Sensors that the file lacks are retired."`
	Export inventoryExportCommand `cmd:"" help:"Print the inventory as CSV."`
}

// replaceFlags is embedded by the commands that replace the whole inventory.
type replaceFlags struct {
	connectionFlags
	File      string `arg:"" type:"existingfile"`
	DryRun    bool   `help:"Show what would change, and change nothing."`
	IfVersion *uint  `placeholder:"N" help:"Refuse unless the inventory is still at this version, so that nobody's later change is undone."`
	JSON      bool   `name:"json" help:"Print JSON, with every change."`
}

func (f *replaceFlags) replace(ctx context.Context, path string) error {
	body, err := os.ReadFile(f.File)
	if err != nil {
		return err
	}
	path += fmt.Sprint("?dry_run=", f.DryRun)
	if f.IfVersion != nil {
		path += fmt.Sprint("&if_version=", *f.IfVersion)
	}
	var applied httpapi.Applied
	if err := f.callJSON(ctx, http.MethodPut, path, body, &applied); err != nil {
		return fmt.Errorf("%s: %w", f.File, err)
	}
	if !f.JSON {
		printApplied(&applied)
	} else if err := printIndented(applied); err != nil {
		return err
	}
	return confirmed(applied.Changed)
}

func printApplied(a *httpapi.Applied) {
	if a.DryRun {
		fmt.Printf("Dry run against version %d, nothing was changed: %v, leaving %d sensors.\n", a.InventoryVersion, a.Changes, a.Sensors)
	} else {
		fmt.Printf("Inventory version %d: %v, leaving %d sensors.\n", a.InventoryVersion, a.Changes, a.Sensors)
	}
	if a.TokensKept {
		fmt.Println("The cluster keeps its own tokens. Only one that has never had any takes the backup's.")
	}
	printTable("CHANGE\tSENSOR\tDETAIL", slices.Concat(
		rowsOf(a.Changes.Added, shownRows, func(id string) []any { return []any{"added", id} }),
		rowsOf(a.Changes.Edited, shownRows, func(e inventory.Edit) []any { return []any{"edited", e.ID, strings.Join(e.Columns, ", ")} }),
		rowsOf(a.Changes.Moved, shownRows, func(m inventory.Move) []any { return []any{"moved", m.ID, "from " + m.From + " to " + m.To} }),
		rowsOf(a.Changes.Retired, shownRows, func(id string) []any { return []any{"retired", id} })))
}

type inventoryApplyCommand struct{ replaceFlags }

func (c *inventoryApplyCommand) Run(ctx context.Context) error {
	return c.replace(ctx, "/v1/inventory")
}

type inventoryExportCommand struct {
	connectionFlags
	staleFlag
}

func (c *inventoryExportCommand) Run(ctx context.Context) error {
	csv, err := c.call(ctx, http.MethodGet, "/v1/inventory"+c.query(), nil)
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(csv)
	return err
}
