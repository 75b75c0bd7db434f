package registry

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"halden.example/bracket/internal/model/interval"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

const mostLabels = 64

// Each text needs a guard, quotes, a note or an escape. The long ones use up what is allowed for a cell as a whole.
var (
	awkwardTexts = append([]string{"", "a", "007", "true", "no", "#1", "a b", "a,b", `"""`, "<&>", `a\b`, `\.`, "a\n\tb", "a\u2028\u2028\u2028b", "Mar-1", "=\u00a0x", "=,\u00a0x", inventory.OnDemand},
		runsOf("a ,\"\\<>&'\n\té\u00a0\u2028\u2029\U0001F50C")...)
	awkwardNumbers = []float64{
		0, math.Copysign(0, -1), 1, 9.875, -9.875, 50, 50.125, 3599999.999999, 3600000, 1e9, 1e15, -1e15,
		1.2345678901234567e-20, -1.2345678901234567e-20, -1.2345678901234567e-300, 1e-300, 1.0 / 3, 4.0 / 3, math.Inf(1),
	}
)

func runsOf(characters string) (texts []string) {
	for _, c := range characters {
		texts = append(texts, "="+strings.Repeat(string(c), 45)+"x")
	}
	return texts
}

// pattern is a row that a site repeats under different ids.
type pattern struct {
	inventory.Sensor
	labels []string
}

// tightest has a guard in every text and notes on plain cells, so the bound has next to nothing to spare that could hide a shortfall.
var tightest = pattern{Sensor: inventory.Sensor{
	ID: "#", Station: "=", Quantity: "=", Unit: "=", Source: "=", OutOfService: "no", Limits: interval.Interval{Lo: -9.875, Hi: 9.875},
	Period: 50125 * time.Microsecond, MaxRate: 9.875, Cost: 9.875, Latency: 9875 * time.Microsecond,
}}

func (p pattern) site(rows int) (*inventory.Site, error) {
	sensors, labels := make([]inventory.Sensor, rows), map[string][]string{}
	for i := range sensors {
		sensors[i] = p.Sensor
		sensors[i].ID += fmt.Sprint(i)
		sensors[i].Station += strings.Repeat("x", i/inventory.MaxStationSensors)
	}
	for i, cell := range p.labels {
		labels[fmt.Sprint("note", i)] = slices.Repeat([]string{cell}, rows)
	}
	v, err := inventory.New(sensors, labels)
	if err != nil {
		return nil, err
	}
	return inventory.SiteOf(v), nil
}

// varied gives the row with each awkward cell that the column takes.
func (p pattern) varied(f *inventory.Field) (rows []pattern) {
	keep := func() {
		if _, err := p.site(1); err == nil {
			rows = append(rows, p)
		}
	}
	if f.Text != nil {
		for _, text := range awkwardTexts {
			*f.Text(&p.Sensor) = text
			keep()
		}
		return rows
	}
	for _, number := range awkwardNumbers {
		if f.Set(&p.Sensor, number) == nil {
			keep()
		}
	}
	return rows
}

func (p pattern) checkBulk(t *testing.T) {
	t.Helper()
	// The difference between two sizes leaves out all but the rows.
	sizes := func(rows int) (bulk, export, backup int) {
		state, text := State{Site: testtool.MustGet(p.site(rows))}, new(strings.Builder)
		testtool.Must(t, sheet.Export(text, state.Site, 0))
		return state.Site.Bulk().File, text.Len(), len(testtool.MustGet(state.Backup(nil)))
	}
	bulk, export, backup := sizes(9)
	oneBulk, oneExport, oneBackup := sizes(1)
	if allowed, taken := bulk-oneBulk, max(export-oneExport, backup-oneBackup); taken > allowed {
		t.Fatalf("rows like %+v take %d bytes, but %d are allowed for", p, taken, allowed)
	}
}

func TestBulkCoversExportsAndBackups(t *testing.T) {
	for _, f := range inventory.Fields {
		t.Run(f.Name, func(t *testing.T) {
			rows := tightest.varied(f)
			if len(rows) < 2 {
				t.Fatal("no awkward cell fits this column")
			}
			for _, row := range rows {
				row.checkBulk(t)
			}
		})
	}
	t.Run("labels", func(t *testing.T) {
		for _, text := range awkwardTexts {
			pattern{tightest.Sensor, slices.Repeat([]string{text}, mostLabels)}.checkBulk(t)
		}
	})
	t.Run("all at once", func(t *testing.T) {
		for seed := range uint64(300) {
			r, row := rand.New(rand.NewPCG(seed, 0)), tightest
			for _, i := range r.Perm(len(inventory.Fields)) {
				rows := row.varied(inventory.Fields[i])
				row = rows[r.IntN(len(rows))]
			}
			for range r.IntN(4) {
				row.labels = append(row.labels, awkwardTexts[r.IntN(len(awkwardTexts))])
			}
			row.checkBulk(t)
		}
	})
}

func TestSiteWhoseBackupCouldNotComeBackIsRefused(t *testing.T) {
	row := pattern{tightest.Sensor, slices.Repeat([]string{strings.Repeat("<", 1000)}, mostLabels)}
	state := State{Site: testtool.MustGet(row.site(1))}
	const leastRowBytes = mostLabels * 1000 * len(`\u003c`)
	testtool.Must(t, state.CheckSize(testtool.MustGet(row.site(2))))
	if err := state.CheckSize(testtool.MustGet(row.site(MaxRows/leastRowBytes + 1))); !strings.Contains(fmt.Sprint(err), "in a backup") {
		t.Errorf("got %v", err)
	}
}
