package layers

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/source"
)

func TestEachRefusalReasonHasItsSection(t *testing.T) {
	sections := anchors(read("docs/refusals.md"))
	eachMention(t, []string{"api/*.go"}, `\sReason = "(\w+)"`, func(_, reason string) {
		if !slices.Contains(sections, reason) {
			t.Errorf("docs/refusals.md has no section for %s", reason)
		}
	})
}

func TestTableOfColumnsMatchesTheInventory(t *testing.T) {
	_, table, _ := strings.Cut(read("docs/inventory.md"), "## Columns\n\n")
	table, _, _ = strings.Cut(table, "\n\n")
	listed, quoted := 0, regexp.MustCompile("`(\\w+)`")
	for row := range strings.SplitSeq(table, "\n") {
		required := strings.HasSuffix(row, "| required |")
		for _, name := range quoted.FindAllStringSubmatch(strings.Split(row, "|")[1], -1) {
			listed++
			if field := inventory.FieldNamed(name[1]); field == nil || field.Required != required {
				t.Errorf("docs/inventory.md lists %s with required=%t, and the inventory has no such column", name[1], required)
			}
		}
	}
	if listed != len(inventory.Fields) {
		t.Errorf("docs/inventory.md lists %d of the %d columns", listed, len(inventory.Fields))
	}
}

func TestTableOfFactsHasEachWordWithItsMeaning(t *testing.T) {
	page := read("docs/inventory.md")
	for _, w := range source.Words {
		if row := fmt.Sprintf("| `%s` | `%s` | %s |", w.Name, strings.Join(w.Schemes, "`, `"), w.Meaning); !strings.Contains(page, row) {
			t.Errorf("docs/inventory.md lacks the row\n%s", row)
		}
	}
}

func TestDescriptionOfTheAPIListsEveryErrorCode(t *testing.T) {
	description := read("api/openapi.json")
	sources := []string{"internal/server/*.go", "internal/server/*/*.go", "internal/model/query/errors.go"}
	eachMention(t, sources, `(?:\bFail\(http\.\w+, |\bMistake\(|\bCode\w* += )"(\w+)"`, func(file, code string) {
		if !strings.HasSuffix(file, "_test.go") && !strings.Contains(description, "`"+code+"`") {
			t.Errorf("api/openapi.json does not list %s, which %s gives", code, file)
		}
	})
}
