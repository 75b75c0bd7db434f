package main

import (
	"cmp"
	"flag"
	"fmt"
	"os"
	"regexp"
	"slices"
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
	"This page lists every command of `bracket`, with its arguments in order, and its flags. `bracket COMMAND --help` prints the same facts.\n" +
	"The page is made from the program by `make docs`, so do not edit it by hand.\n\n" +
	"Write a length of time with its unit, as in `500ms`, `12h` or `7d`. Where a flag has an environment variable, you may set either, and the flag wins.\n\n" +
	"A command exits with 0 if it succeeds, 1 for an error, and 2 for a bad flag or argument.\n" +
	"Status 3 means that a query was [refused](refusals.md), that the cluster is not ready, or that a change has not reached every server.\n"

const tableHead = "\n| argument or flag | meaning |\n| --- | --- |\n"

// commandReference lists the commands by group, and then gives each a section.
func commandReference(app *kong.Application) string {
	var contents, sections strings.Builder
	group, connection := "", flagRows(kong.Must(&cli.ConnectionFlags{}, kong.NoDefaultHelp()).Model.Node)
	sections.WriteString("\n## Connection flags\n\nEvery command that talks to a running cluster takes these flags.\n" + tableHead + strings.Join(connection, ""))
	firstWith := map[string]string{}
	for _, command := range app.Leaves(true) {
		if title := groupTitle(command); title != group {
			group = title
			fmt.Fprintf(&contents, "\n- **%s:** ", title)
			fmt.Fprintf(&sections, "\n## %s\n", title)
		} else {
			contents.WriteString(", ")
		}
		name := commandName(command)
		contents.WriteString(commandLink(name))
		fmt.Fprintf(&sections, "\n### %s\n\n%s\n", name, asMarkdown(command.Help))
		if command.Detail != "" {
			fmt.Fprintf(&sections, "\n%s\n", asMarkdown(command.Detail))
		}
		rows := slices.DeleteFunc(parameterRows(command), func(row string) bool { return slices.Contains(connection, row) })
		sections.WriteString(describeOnce(name, rows, firstWith))
	}
	return referenceOpening + contents.String() + "\n" + sections.String()
}

// describeOnce only names the flags that an earlier command has described. firstWith has the command of each row.
func describeOnce(command string, rows []string, firstWith map[string]string) (text string) {
	var earlier []string
	shared := map[string][]string{}
	for _, row := range rows {
		if first := firstWith[row]; first != "" && strings.HasPrefix(row, "| `--") {
			if shared[first] == nil {
				earlier = append(earlier, first)
			}
			shared[first] = append(shared[first], "`"+flagName.FindString(row)+"`")
		} else {
			firstWith[row], text = command, cmp.Or(text, tableHead)+row
		}
	}
	for _, first := range earlier {
		text += fmt.Sprintf("\nIt also takes %s, as %s does.\n", strings.Join(shared[first], ", "), commandLink(first))
	}
	return text
}

var flagName = regexp.MustCompile(`--[\w[\]-]+`)

func commandLink(name string) string {
	return fmt.Sprintf("[`%s`](#%s)", strings.TrimPrefix(name, "bracket "), strings.ReplaceAll(name, " ", "-"))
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
func parameterRows(command *kong.Node) (rows []string) {
	for _, argument := range command.Positional {
		rows = append(rows, parameterRow(argument.Summary(), argument))
	}
	for node := command; node.Parent != nil; node = node.Parent {
		rows = append(rows, flagRows(node)...)
	}
	return rows
}

func flagRows(node *kong.Node) (rows []string) {
	for _, f := range node.Flags {
		if !f.Hidden {
			rows = append(rows, parameterRow(flagUsage(f), f.Value))
		}
	}
	return rows
}

func parameterRow(usage string, value *kong.Value) string {
	meaning := asMarkdown(value.Help)
	if value.Flag != nil && value.Required {
		meaning += " It is required."
	}
	if len(value.Tag.Envs) > 0 {
		meaning += " Its variable is `" + value.Tag.Envs[0] + "`."
	}
	if value.Default != "" {
		meaning += " Default: `" + value.Default + "`."
	}
	return fmt.Sprintf("| `%s` | %s |\n", strings.ReplaceAll(usage, "|", `\|`), meaning)
}

func flagUsage(f *kong.Flag) string {
	if f.PlaceHolder == "" && f.Default != "" { // kong would repeat the default as the placeholder.
		return "--" + f.Name
	}
	return f.String()
}

var asMarkdown = strings.NewReplacer("|", `\|`, "*", `\*`, "<", `\<`).Replace
