package cli

import (
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"unicode"
)

// ShownRows keeps a table on one screen. --json gives all the rows.
const ShownRows = 20

// TerminalSafe keeps an inventory's text from acting as terminal commands.
func TerminalSafe(text string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return unicode.ReplacementChar
		}
		return r
	}, text)
}

// Table is a blank line and then aligned rows, or nothing if there are none.
func Table(indent, header string, rows [][]any) string {
	if len(rows) == 0 {
		return ""
	}
	var text strings.Builder
	columns := tabwriter.NewWriter(&text, 0, 0, 2, ' ', 0)
	fmt.Fprintf(columns, "\n%s%s\n", indent, header)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = TerminalSafe(fmt.Sprint(cell))
		}
		fmt.Fprintf(columns, "%s%s\n", indent, strings.Join(cells, "\t"))
	}
	_ = columns.Flush() // A Builder cannot fail.
	return text.String()
}

// PrintTable prints a Table with no indent.
func PrintTable(header string, rows [][]any) { fmt.Print(Table("", header, rows)) }

// RowsOf makes at most limit rows, and a last one that counts the rest.
func RowsOf[T any](items []T, limit int, row func(T) []any) (rows [][]any) {
	for _, item := range items[:min(len(items), limit)] {
		rows = append(rows, row(item))
	}
	if len(items) > limit {
		rows = append(rows, []any{fmt.Sprintf("and %d more", len(items)-limit)})
	}
	return rows
}

// PrintJSON prints a value, indented.
func PrintJSON(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}
