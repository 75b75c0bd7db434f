package httpapi

import (
	"cmp"
	"math"
	"net/http"
	"slices"
	"weak"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/registry"
)

const maxLabelValues = 1000

// Catalog is the result of GET /v1/catalog: what can be asked about.
type Catalog struct {
	InventoryVersion uint64     `json:"inventory_version"`
	Quantities       []Quantity `json:"quantities"`
	// of is what it describes. Two logs that have diverged use the same versions.
	of weak.Pointer[inventory.Site]
}

// Quantity has, in Min and Max, the widest physical limits of its sensors.
type Quantity struct {
	Name    string  `json:"name"`
	Unit    string  `json:"unit"`
	Sensors int     `json:"sensors"`
	Min     float64 `json:"min"`
	Max     float64 `json:"max"`
	Labels  []Label `json:"labels"`
}

// Label lists the first of the Distinct values that a quantity's sensors have.
type Label struct {
	Name     string   `json:"name"`
	Distinct int      `json:"distinct"`
	Values   []string `json:"values"`
}

func (h *Handler) describeCatalog(w http.ResponseWriter, _ *http.Request, _ *registry.Token) error {
	if err := h.unready(); err != nil {
		return err
	}
	state, catalog := h.Registry.State(), h.catalog.Load()
	if catalog == nil || catalog.InventoryVersion != state.InventoryVersion || catalog.of.Value() != state.Site {
		catalog = &Catalog{state.InventoryVersion, quantitiesOf(state.Site), weak.Make(state.Site)}
		h.catalog.Store(catalog)
	}
	writeJSON(w, catalog)
	return nil
}

func quantitiesOf(site *inventory.Site) []Quantity {
	quantities := []Quantity{}
	for _, name := range slices.Sorted(slices.Values(site.Quantities().Values(math.MaxInt))) {
		quantities = append(quantities, quantityOf(site, name))
	}
	return quantities
}

func quantityOf(site *inventory.Site, name string) Quantity {
	q := Quantity{Name: name, Unit: site.UnitOf(name), Min: math.Inf(1), Max: math.Inf(-1), Labels: []Label{}}
	valuesOf := map[string][]string{}
	for _, v := range site.Slices() {
		code, found := v.Quantities().Lookup(name)
		if !found {
			continue
		}
		sensors := v.Quantities().Sensors(code)
		q.Sensors += len(sensors)
		for _, i := range sensors {
			q.Min, q.Max = min(q.Min, v.Numbers(i).Limits.Lo), max(q.Max, v.Numbers(i).Limits.Hi)
		}
		for _, column := range v.Labels() {
			valuesOf[column.Name()] = append(valuesOf[column.Name()], valuesAmong(column, sensors)...)
		}
	}
	for _, label := range site.LabelNames() {
		slices.SortFunc(valuesOf[label], shorterFirst)
		if values := slices.Compact(valuesOf[label]); len(values) > 0 {
			q.Labels = append(q.Labels, Label{label, len(values), values[:min(len(values), maxLabelValues)]})
		}
	}
	return q
}

// shorterFirst puts 9 before 10.
func shorterFirst(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), cmp.Compare(a, b)) }

func valuesAmong(column *inventory.Column, sensors []int32) (values []string) {
	seen := map[int32]bool{}
	for _, i := range sensors {
		if code := column.Code(i); !seen[code] && column.Of(i) != "" {
			seen[code] = true
			values = append(values, column.Of(i))
		}
	}
	return values
}
