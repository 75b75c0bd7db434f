package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"unicode/utf8"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/lack"
	"halden.example/bracket/internal/server/admin"
)

type inventoryCommand struct {
	Apply  inventoryApplyCommand  `cmd:"" help:"Make the inventory match a CSV file, in one step. Sensors that the file lacks are retired, if --retire gives their number. A file that would undo an edit that it has not seen is refused."`
	Patch  inventoryPatchCommand  `cmd:"" help:"Change only the rows and columns of a CSV file, in one step. It needs an id column."`
	Set    inventorySetCommand    `cmd:"" help:"Give the same cells to every sensor that a selector finds, in one step."`
	Export inventoryExportCommand `cmd:"" help:"Print the inventory as CSV."`
}

// changeFlags is embedded by the commands that change the inventory.
type changeFlags struct {
	cli.ConnectionFlags
	DryRun    bool  `help:"Show what would change, and change nothing."`
	IfVersion *uint `placeholder:"N" help:"Overwrite any edit up to this version, and refuse unless the inventory is still at it."`
	JSON      bool  `name:"json" help:"Print JSON, with every change."`
	// ofGroups says that the command changes no sensor.
	ofGroups bool
}

// newValueFlag is for the commands in which a typing mistake could make a group.
type newValueFlag struct {
	NewValue bool `help:"Allow a value of a label that the site does not have yet, such as a new feeder."`
}

// parameters leaves out what an older leader would refuse, unless it is needed.
func (f newValueFlag) parameters() url.Values {
	if f.NewValue {
		return url.Values{"new_value": {"true"}}
	}
	return url.Values{}
}

// replaceFlags is for those that do so from a file.
type replaceFlags struct {
	changeFlags
	File string `arg:"" type:"existingfile" help:"The file to read."`
}

func (f *replaceFlags) send(ctx context.Context, method, path string, parameters url.Values) error {
	body, err := os.ReadFile(f.File)
	if err != nil {
		return err
	}
	return f.change(ctx, f.File, method, path, parameters, body)
}

// change names its subject in any error.
func (f *changeFlags) change(ctx context.Context, subject, method, path string, parameters url.Values, body []byte) (err error) {
	parameters.Set("dry_run", fmt.Sprint(f.DryRun))
	if f.IfVersion != nil {
		parameters.Set("if_version", fmt.Sprint(*f.IfVersion))
	}
	var applied admin.Applied
	if err := f.CallJSON(ctx, method, path+"?"+parameters.Encode(), body, &applied); err != nil {
		return fmt.Errorf("%s: %w", subject, err)
	}
	if f.JSON {
		err = cli.PrintJSON(applied)
	} else {
		f.printApplied(&applied)
		err = printRestored(&applied)
	}
	if err != nil {
		return err
	}
	return cli.Confirmed(applied.Changed)
}

func (f *changeFlags) printApplied(a *admin.Applied) {
	summary := fmt.Sprintf("%v, leaving %d sensors", a.Changes, a.Sensors)
	if f.ofGroups {
		summary = fmt.Sprintf("%d of the groups' numbers changed", len(a.Groups))
	}
	if a.DryRun {
		fmt.Printf("Dry run against version %d, nothing was changed: %s.\n", a.InventoryVersion, summary)
	} else {
		fmt.Printf("Inventory version %d: %s.\n", a.InventoryVersion, summary)
	}
	cli.PrintTable("CHANGE\tSENSOR\tDETAIL", slices.Concat(
		cli.RowsOf(a.Changes.Added, cli.ShownRows, func(id string) []any { return []any{"added", id} }),
		cli.RowsOf(a.Changes.Edited, cli.ShownRows, func(e inventory.Edit) []any { return []any{"edited", e.ID, strings.Join(e.Columns, ", ")} }),
		cli.RowsOf(a.Changes.Moved, cli.ShownRows, func(m inventory.Move) []any { return []any{"moved", m.ID, "from " + m.From + " to " + m.To} }),
		cli.RowsOf(a.Changes.Retired, cli.ShownRows, func(id string) []any { return []any{"retired", id} })))
	printGroupChanges(a.Groups)
	if len(a.Lacks) > 0 {
		fmt.Printf("\n%s\n%v", lack.ForATrial, a.Lacks)
	}
	if len(a.NewValues) > 0 {
		fmt.Printf("No sensor had these values before, so check their spelling: %s.\n", cli.TerminalSafe(strings.Join(a.NewValues, ", ")))
	}
	if len(a.NewNumericLabels) > 0 {
		fmt.Printf("New labels that hold only numbers: %s. A label changes no reading, so put a factor or an offset in the source, as scale= or offset=.\n",
			strings.Join(a.NewNumericLabels, ", "))
	}
}

type inventoryApplyCommand struct {
	replaceFlags
	Retire *uint `placeholder:"N" help:"Confirm that exactly this many sensors are to be retired. Needed whenever the file retires any."`
}

func (c *inventoryApplyCommand) Run(ctx context.Context) error {
	parameters := url.Values{}
	if c.Retire != nil {
		parameters.Set("retire", fmt.Sprint(*c.Retire))
	}
	return c.send(ctx, http.MethodPut, "/v1/inventory", parameters)
}

type inventoryPatchCommand struct{ replaceFlags }

func (c *inventoryPatchCommand) Run(ctx context.Context) error {
	return c.send(ctx, http.MethodPatch, "/v1/inventory", url.Values{})
}

type inventorySetCommand struct {
	changeFlags
	newValueFlag
	Selector string   `arg:"" help:"The sensors to change, such as '{section=\"17c\"}' or '{source=~\"modbus://.*\"}'."`
	Cells    []string `arg:"" name:"column=value" sep:"none" help:"Their new cells, such as feeder=18. An empty value removes a label, or restores a default. assume+=WORD adds a fact to the sources that it suits."`
}

func (c *inventorySetCommand) Run(ctx context.Context) error {
	assignment := admin.Assignment{Where: c.Selector, Set: map[string]string{}}
	for _, cell := range c.Cells {
		column, value, found := strings.Cut(cell, "=")
		if !found || !utf8.ValidString(cell) {
			return fmt.Errorf("%q must be COLUMN=VALUE in UTF-8, as in feeder=18", cell)
		}
		if _, repeated := assignment.Set[column]; repeated {
			return fmt.Errorf("%s is given more than once", column)
		}
		switch {
		case column == inventory.FieldAssume+"+":
			assignment.Assume += " " + value
		case strings.HasSuffix(column, "+"):
			return fmt.Errorf("%q: only %s takes +=", cell, inventory.FieldAssume)
		default:
			assignment.Set[column] = value
		}
	}
	body, err := json.Marshal(assignment)
	if err != nil {
		return err
	}
	return c.change(ctx, c.Selector, http.MethodPost, "/v1/inventory/set", c.parameters(), body)
}

type inventoryExportCommand struct {
	cli.ConnectionFlags
	staleFlag
}

func (c *inventoryExportCommand) Run(ctx context.Context) error {
	csv, err := c.download(ctx, &c.ConnectionFlags, "/v1/inventory")
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(csv)
	return err
}
