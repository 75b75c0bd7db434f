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

var update = flag.Bool("update", false, "rewrite the reference of commands")

func TestCommandReferenceIsCurrent(t *testing.T) {
	const page = "../../docs/commands.md"
	want := commandReference(newParser(t.Context()).Model)
	if *update {
		testtool.Must(t, os.WriteFile(page, []byte(want), 0o600))
	}
	if string(testtool.MustGet(os.ReadFile(page))) != want {
		t.Error("docs/commands.md differs from the commands' help: run `make docs`")
	}
}

const referenceOpening = "# Commands\n\n" +
	"This page lists every command of `bracket`, with its arguments and flags. `bracket COMMAND --help` prints the same facts.\n" +
	"The page is made from the program by `make docs`, so do not edit it by hand.\n\n" +
	"Write a length of time with its unit, as in `500ms`, `5s` or `12h`. Where a flag has an environment variable, you may set either, and the flag wins.\n\n" +
	"A command exits with 0 if it succeeds, 1 for an error, and 2 for a bad flag or argument.\n" +
	"Status 3 means that a query was [refused](refusals.md), that the cluster is not ready, or that a change has not reached every server.\n"

const tableHead = "\n| argument or flag | meaning | default |\n| --- | --- | --- |\n"

// commandReference lists the commands by group, and then gives each a section.
func commandReference(app *kong.Application) string {
	var contents, sections strings.Builder
	group, connection := "", flagRows(kong.Must(&cli.ConnectionFlags{}, kong.NoDefaultHelp()).Model.Node)
	sections.WriteString("\n## Connection flags\n\nEvery command that talks to a running cluster takes these flags.\n" + tableHead + connection)
	for _, command := range app.Leaves(true) {
		if title := groupTitle(command); title != group {
			group = title
			fmt.Fprintf(&contents, "\n**%s**\n\n| command | what it does |\n| --- | --- |\n", title)
			fmt.Fprintf(&sections, "\n## %s\n", title)
		}
		name := commandName(command)
		summary, _, _ := strings.Cut(command.Help+" ", ". ")
		fmt.Fprintf(&contents, "| [`%s`](#%s) | %s. |\n", name, strings.ReplaceAll(name, " ", "-"), asMarkdown(summary))
		fmt.Fprintf(&sections, "\n### %s\n\n%s\n\n```text\nbracket %s\n```\n", name, asMarkdown(command.Help), command.Summary())
		if command.Detail != "" {
			fmt.Fprintf(&sections, "\n%s\n", asMarkdown(command.Detail))
		}
		before, after, connects := strings.Cut(parameterRows(command), connection)
		if before+after != "" {
			sections.WriteString(tableHead + before + after)
		}
		if connects {
			sections.WriteString("\nIt takes the [connection flags](#connection-flags).\n")
		}
	}
	return referenceOpening + contents.String() + sections.String()
}

func groupTitle(command *kong.Node) string {
	return strings.TrimSuffix(cmp.Or(command.ClosestGroup(), &kong.Group{Title: "Other commands"}).Title, ":")
}

func commandName(command *kong.Node) string {
	if command.Parent == nil {
		return command.Name
	}
	return commandName(command.Parent) + " " + command.Name
}

// parameterRows includes the flags of a command's parents, apart from the program's own --help and --version.
func parameterRows(command *kong.Node) string {
	var rows strings.Builder
	for _, argument := range command.Positional {
		rows.WriteString(parameterRow(argument.ShortSummary(), argument))
	}
	for node := command; node.Parent != nil; node = node.Parent {
		rows.WriteString(flagRows(node))
	}
	return rows.String()
}

func flagRows(node *kong.Node) string {
	var rows strings.Builder
	for _, f := range node.Flags {
		if !f.Hidden {
			rows.WriteString(parameterRow(flagUsage(f), f.Value))
		}
	}
	return rows.String()
}

func parameterRow(usage string, value *kong.Value) string {
	meaning, fallback := asMarkdown(value.Help), ""
	if len(value.Tag.Envs) > 0 {
		meaning += " Its variable is `" + value.Tag.Envs[0] + "`."
	}
	if value.Default != "" {
		fallback = "`" + value.Default + "`"
	}
	return fmt.Sprintf("| `%s` | %s | %s |\n", strings.ReplaceAll(usage, "|", `\|`), meaning, fallback)
}

func flagUsage(f *kong.Flag) string {
	if f.PlaceHolder == "" && f.Default != "" { // kong would repeat the default as the placeholder.
		return "--" + f.Name
	}
	return f.String()
}

var asMarkdown = strings.NewReplacer("|", `\|`, "*", `\*`, "<", `\<`).Replace
