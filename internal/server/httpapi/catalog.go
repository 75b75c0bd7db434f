package httpapi

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"halden.example/bracket/internal/inventory"
	"halden.example/bracket/internal/server/registry"
)

const maxLabelValues = 1000

// Catalog is the result of GET /v1/catalog: what can be asked about.
type Catalog struct {
	InventoryVersion uint64     `json:"inventory_version"`
	Quantities       []Quantity `json:"quantities"`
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
	if catalog == nil || catalog.InventoryVersion != state.InventoryVersion {
		catalog = &Catalog{state.InventoryVersion, quantitiesOf(state.Inventory)}
		h.catalog.Store(catalog)
	}
	writeJSON(w, catalog)
	return nil
}

func quantitiesOf(v *inventory.Inventory) []Quantity {
	quantities := []Quantity{}
	for code, name := range v.Quantities().Values() {
		sensors := v.Quantities().Sensors(int32(code))
		first := &v.Sensors[sensors[0]]
		q := Quantity{Name: name, Unit: first.Unit, Sensors: len(sensors), Min: first.Limits.Lo, Max: first.Limits.Hi, Labels: []Label{}}
		for _, i := range sensors {
			q.Min, q.Max = min(q.Min, v.Sensors[i].Limits.Lo), max(q.Max, v.Sensors[i].Limits.Hi)
		}
		for _, label := range v.LabelNames() {
			if values := valuesAmong(v.Column(label), sensors); len(values) > 0 {
				q.Labels = append(q.Labels, Label{label, len(values), values[:min(len(values), maxLabelValues)]})
			}
		}
		quantities = append(quantities, q)
	}
	slices.SortFunc(quantities, func(a, b Quantity) int { return strings.Compare(a.Name, b.Name) })
	return quantities
}

// valuesAmong sorts shorter values first, which puts 9 before 10.
func valuesAmong(column *inventory.Column, sensors []int32) (values []string) {
	seen := map[int32]bool{}
	for _, i := range sensors {
		if code := column.Code(i); !seen[code] && column.Of(i) != "" {
			seen[code] = true
			values = append(values, column.Of(i))
		}
	}
	slices.SortFunc(values, func(a, b string) int { return cmp.Or(cmp.Compare(len(a), len(b)), strings.Compare(a, b)) })
	return values
}
