package operate

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"math"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/httpapi"
)

type groupCommand struct {
	Set    groupSetCommand    `cmd:"" help:"Give a group numbers of its own, such as a feeder's capacity."`
	Patch  groupPatchCommand  `cmd:"" help:"Set many groups' numbers from a CSV file, in one step. One column is the label, and an empty cell removes a number."`
	Remove groupRemoveCommand `cmd:"" help:"Remove some or all of a group's numbers."`
	List   groupListCommand   `cmd:"" help:"List the groups' numbers."`
	Export groupExportCommand `cmd:"" help:"Print the numbers of one label's groups as CSV."`
}

// groupFlags is for the commands that change one group.
type groupFlags struct {
	changeFlags
	Group string `arg:"" name:"label=value" help:"The group, such as feeder=17."`
}

func (f *groupFlags) group() (inventory.Group, error) {
	label, value, _ := strings.Cut(f.Group, "=")
	if label == "" || value == "" || !utf8.ValidString(f.Group) {
		return inventory.Group{}, fmt.Errorf("%q must be LABEL=VALUE in UTF-8, as in feeder=17", f.Group)
	}
	return inventory.Group{Label: label, Value: value}, nil
}

func (f *groupFlags) post(ctx context.Context, path string, parameters url.Values, request any) error {
	body, err := json.Marshal(request)
	if err != nil {
		return err
	}
	f.ofGroups = true
	return f.change(ctx, f.Group, http.MethodPost, path, parameters, body)
}

type groupSetCommand struct {
	groupFlags
	newValueFlag
	Numbers []string `arg:"" name:"name=number" sep:"none" help:"Its numbers, such as capacity=4500."`
}

func (c *groupSetCommand) Run(ctx context.Context) error {
	group, err := c.group()
	if err != nil {
		return err
	}
	wanted := admin.GroupNumbers{Group: group, Numbers: map[string]*float64{}}
	for _, cell := range c.Numbers {
		name, text, _ := strings.Cut(cell, "=")
		if text == "" {
			return fmt.Errorf("%q must be NAME=NUMBER, as in capacity=4500; to remove a number, use `bracket group remove`", cell)
		}
		if wanted.Numbers[name] != nil {
			return fmt.Errorf("%s is given more than once", name)
		}
		if wanted.Numbers[name], err = sheet.ReadNumber(name, text); err != nil {
			return err
		}
	}
	return c.post(ctx, "/v1/groups/set", c.parameters(), wanted)
}

type groupPatchCommand struct {
	replaceFlags
	newValueFlag
}

func (c *groupPatchCommand) Run(ctx context.Context) error {
	c.ofGroups = true
	return c.send(ctx, http.MethodPatch, "/v1/groups", c.parameters())
}

type groupRemoveCommand struct {
	groupFlags
	Names []string `arg:"" optional:"" name:"name" sep:"none" help:"The numbers to remove. The default is all of them."`
}

func (c *groupRemoveCommand) Run(ctx context.Context) error {
	group, err := c.group()
	if err != nil {
		return err
	}
	return c.post(ctx, "/v1/groups/remove", url.Values{}, admin.GroupRemoval{Group: group, Names: c.Names})
}

// groupSource is for the commands that read the groups.
type groupSource struct {
	cli.ConnectionFlags
	staleFlag
}

// fetch keeps only the groups of a label, unless that is empty.
func (s *groupSource) fetch(ctx context.Context, label string) (list httpapi.GroupList, _ error) {
	body, err := s.download(ctx, &s.ConnectionFlags, "/v1/groups")
	if err == nil {
		err = json.Unmarshal(body, &list)
	}
	list.Groups = slices.DeleteFunc(list.Groups, func(g admin.GroupNumbers) bool { return label != "" && g.Label != inventory.ColumnName(label) })
	return list, err
}

func numbersIn(list httpapi.GroupList) (all []inventory.GroupNumber) {
	for _, g := range list.Groups {
		for _, name := range slices.Sorted(maps.Keys(g.Numbers)) {
			all = append(all, inventory.GroupNumber{Group: g.Group, Name: name, Cell: numberText(g.Numbers[name])})
		}
	}
	return all
}

func numberText(v *float64) string {
	if v == nil {
		return "none"
	}
	return strconv.FormatFloat(*v, 'f', -1, 64)
}

type groupListCommand struct {
	groupSource
	Label string `arg:"" optional:"" help:"List only the groups of this label."`
	JSON  bool   `name:"json" help:"Print JSON."`
}

func (c *groupListCommand) Run(ctx context.Context) error {
	list, err := c.fetch(ctx, c.Label)
	if err != nil {
		return err
	}
	if c.JSON {
		return cli.PrintJSON(list)
	}
	fmt.Printf("Inventory version %d: %d groups have numbers.\n", list.InventoryVersion, len(list.Groups))
	cli.PrintTable("GROUP\tNAME\tNUMBER", cli.RowsOf(numbersIn(list), math.MaxInt, func(n inventory.GroupNumber) []any { return []any{n.Group, n.Name, n.Cell} }))
	return nil
}

type groupExportCommand struct {
	groupSource
	Label string `arg:"" help:"The label, such as feeder."`
}

func (c *groupExportCommand) Run(ctx context.Context) error {
	list, err := c.fetch(ctx, c.Label)
	if err != nil {
		return err
	}
	if len(list.Groups) == 0 || c.Label == "" {
		return fmt.Errorf("no group of the label %q has a number", c.Label)
	}
	return sheet.WriteGroups(os.Stdout, list.Groups[0].Label, numbersIn(list))
}

func printGroupChanges(changes []admin.GroupChange) {
	cli.PrintTable("GROUP\tNAME\tWAS\tNOW", cli.RowsOf(changes, cli.ShownRows, func(c admin.GroupChange) []any {
		return []any{c.Group, c.Name, numberText(c.Old), numberText(c.New)}
	}))
}
