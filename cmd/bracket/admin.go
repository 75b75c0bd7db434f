package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"strings"
	"text/tabwriter"
	"unicode"

	"halden.example/bracket/internal/httpapi"
)

// exitUnconfirmed means that a change is in force, but that some server does not have it yet.
const exitUnconfirmed exitStatus = 3

// call makes one request of whichever server can take it.
func (f *connectionFlags) call(ctx context.Context, method, path string, body []byte) ([]byte, error) {
	cluster, err := f.connect()
	if err != nil {
		return nil, err
	}
	defer cluster.Close()
	return cluster.Call(ctx, method, path, body)
}

// callJSON sends a request that is nil, bytes or a value for JSON, and decodes the result.
func (f *connectionFlags) callJSON(ctx context.Context, method, path string, request, result any) (err error) {
	body, raw := request.([]byte)
	if !raw && request != nil {
		if body, err = json.Marshal(request); err != nil {
			return err
		}
	}
	response, err := f.call(ctx, method, path, body)
	if err != nil {
		return err
	}
	return json.Unmarshal(response, result)
}

// staleFlag is embedded by the commands that save the replicated state.
type staleFlag struct {
	AllowStale bool `help:"Take a server's copy even if it may be behind, as when the cluster has lost its majority."`
}

func (f staleFlag) query() string { return fmt.Sprint("?allow_stale=", f.AllowStale) }

func confirmed(c httpapi.Changed) error {
	if len(c.Unconfirmed) == 0 {
		return nil
	}
	fmt.Fprintf(os.Stderr, "Not confirmed: the change is in force, but servers %v do not have it yet. They get it when they return.\n", c.Unconfirmed)
	return exitUnconfirmed
}

func printIndented(value any) error {
	encoder := json.NewEncoder(os.Stdout)
	encoder.SetIndent("", "  ")
	return encoder.Encode(value)
}

// printTable prints a blank line and then aligned rows. Control characters in a cell never reach the terminal.
func printTable(header string, rows [][]any) {
	if len(rows) == 0 {
		return
	}
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	fmt.Fprintf(table, "\n%s\n", header)
	for _, row := range rows {
		cells := make([]string, len(row))
		for i, cell := range row {
			cells[i] = strings.Map(func(r rune) rune {
				if unicode.IsControl(r) {
					return unicode.ReplacementChar
				}
				return r
			}, fmt.Sprint(cell))
		}
		fmt.Fprintln(table, strings.Join(cells, "\t"))
	}
	_ = table.Flush() // It fails only as fmt.Print does.
}

// rowsOf makes at most limit rows, and a last one that counts the rest.
func rowsOf[T any](items []T, limit int, row func(T) []any) (rows [][]any) {
	for _, item := range items[:min(len(items), limit)] {
		rows = append(rows, row(item))
	}
	if len(items) > limit {
		rows = append(rows, []any{fmt.Sprintf("and %d more", len(items)-limit)})
	}
	return rows
}

// shownRows keeps a table on one screen. --json gives all the rows.
const shownRows = 20
