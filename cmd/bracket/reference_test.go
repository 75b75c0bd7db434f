package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/alecthomas/kong"

	"halden.example/bracket/cmd/bracket/internal/cli"
	"halden.example/bracket/internal/testkit/testtool"
)

var update = flag.Bool("update", false, "rewrite the index of commands")

func TestCommandReferenceIsCurrent(t *testing.T) {
	const page = "../../docs/commands.md"
	want := commandIndex(newParser(t.Context()).Model)
	if *update {
		testtool.Must(t, os.WriteFile(page, []byte(want), 0o600))
	}
	if string(testtool.MustGet(os.ReadFile(page))) != want {
		t.Error("docs/commands.md differs from the commands' help: run `make docs`")
	}
}

func TestManualHasEachConnectionSetting(t *testing.T) {
	page := string(testtool.MustGet(os.ReadFile("../../docs/clients.md")))
	for _, f := range kong.Must(&cli.ConnectionFlags{}, kong.NoDefaultHelp()).Model.Flags {
		// Only load and bench use a stream, so that flag is left to their help.
		if f.Name != "no-stream" && !strings.Contains(page, "| `"+strings.Join(f.Envs, "`, `")+"` |") {
			t.Errorf("docs/clients.md has no row for %s", f)
		}
	}
}

const indexOpening = "# Commands\n\n" +
	"`bracket --help` says what each of these commands does, and `bracket COMMAND --help` gives its arguments, flags and defaults.\n" +
	"This page is made from the program by `make docs`, so do not edit it by hand.\n"

const conventions = "\nWrite a length of time with its unit, as in `500ms`, `12h` or `7d`. Where a flag has an environment variable, you may set either, and the flag wins.\n\n" +
	"A command exits with 0 if it succeeds, 1 for an error, and 2 for a bad flag or argument.\n" +
	"Status 3 means that a query was [refused](refusals.md), that the cluster is not ready, or that a change has not reached every server.\n" +
	"\nEvery command that talks to a running cluster takes the same [connection settings](clients.md#connect-to-a-site), as flags or as variables.\n"

// commandIndex lists the commands by group.
func commandIndex(app *kong.Application) string {
	var page strings.Builder
	page.WriteString(indexOpening)
	group := ""
	for _, command := range app.Leaves(true) {
		if title := groupTitle(command); title != group {
			group = title
			fmt.Fprintf(&page, "\n- **%s:** ", title)
		} else {
			page.WriteString(", ")
		}
		fmt.Fprintf(&page, "`%s`", commandName(command))
		for _, alias := range command.Aliases {
			fmt.Fprintf(&page, " (or `%s`)", alias)
		}
	}
	page.WriteString("\n" + conventions)
	return page.String()
}

func groupTitle(command *kong.Node) string {
	return strings.TrimSuffix(cmp.Or(command.ClosestGroup(), &kong.Group{Title: "Other commands"}).Title, ":")
}

// commandName leaves out the program's own name.
func commandName(command *kong.Node) string {
	if command.Parent.Parent == nil {
		return command.Name
	}
	return commandName(command.Parent) + " " + command.Name
}
