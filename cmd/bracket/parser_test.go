package main

import (
	"slices"
	"strings"
	"testing"

	"github.com/alecthomas/kong"
)

func TestQueryPreparesFewCommandsAndKeepsEveryFlag(t *testing.T) {
	help := func(parser *kong.Kong) string {
		var out strings.Builder
		parser.Stdout, parser.Exit = &out, func(int) {}
		_, _ = parser.Parse([]string{"query", "--help"}) // It goes on to miss the question.
		return out.String()
	}
	short, whole := help(newParser(t.Context(), "query")), help(newParser(t.Context()))
	if short != whole || !strings.Contains(short, "--accuracy") {
		t.Errorf("a query's own parser offers\n%s\nand that of all commands\n%s", short, whole)
	}
	few, all := newParser(t.Context(), "query").Model.Leaves(false), newParser(t.Context()).Model.Leaves(false)
	if 4*len(few) > len(all) {
		t.Errorf("a query prepares %d of the %d commands", len(few), len(all))
	}
}

func TestEveryServiceAndLauncherIsACommand(t *testing.T) {
	var all []string
	for _, leaf := range newParser(t.Context()).Model.Leaves(false) {
		all = append(all, leaf.Path())
	}
	for _, name := range slices.Concat(services, launchers) {
		if !slices.Contains(all, name) {
			t.Errorf("there is no command %q among %q", name, all)
		}
	}
}
