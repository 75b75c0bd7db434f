package registry

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/inventory/sheet"
	"halden.example/bracket/internal/lab/testtool"
)

func TestBulkCoversExportsAndBackups(t *testing.T) {
	cells := []string{"a", "007", "true", "no", "#1", "a b", "a,b", `"""`, "<&>", `a\b`, "a\n\tb", "a\u2028\u2028\u2028b", "Mar-1", "=\u00a0x"}
	numbers := []float64{0, math.Copysign(0, -1), 9.875, 1e15, 1.2345678901234567e-20, 1e-300, 1.0 / 3}
	for seed := range uint64(300) {
		r := rand.New(rand.NewPCG(seed, 0))
		cell, number := cells[r.IntN(len(cells))], numbers[r.IntN(len(numbers))]
		orNone := func() string { return cell[:r.IntN(2)*len(cell)] }
		s := inventory.Defaults
		s.Station, s.Quantity, s.Unit, s.Source, s.OutOfService = cell, cell, orNone(), orNone(), orNone()
		s.Limits.Lo, s.Limits.Hi, s.MaxRate = -number, number, number
		if strings.Contains(cell, "\n") {
			s.Station, s.Quantity, s.Unit, s.Source = "a", "a", "", ""
		}
		// The difference between two sizes leaves out all but the rows.
		sizes := func(rows int) (bulk, export, backup int) {
			sensors, labels := make([]inventory.Sensor, rows), map[string][]string{}
			for i := range sensors {
				sensors[i], labels["note"] = s, append(labels["note"], cell)
				sensors[i].ID = fmt.Sprint(s.Station, i)
			}
			state, text := State{Site: inventory.SiteOf(testtool.MustGet(inventory.New(sensors, labels)))}, new(strings.Builder)
			testtool.Must(t, sheet.Export(text, state.Site, 0))
			return state.Site.Bulk().File, text.Len(), len(testtool.MustGet(state.Backup(nil)))
		}
		bulk, export, backup := sizes(9)
		oneBulk, oneExport, oneBackup := sizes(1)
		if allowed, taken := bulk-oneBulk, max(export-oneExport, backup-oneBackup); taken > allowed {
			t.Errorf("rows like %+v take %d bytes, but %d are allowed for", s, taken, allowed)
		}
	}
}
