package httpapi

import (
	"net/http"
	"slices"
	"strings"

	"halden.example/bracket/api"
	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/query"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

// SensorList is the result of GET /v1/sensors: the first of the Matched sensors, in the inventory's order.
type SensorList struct {
	InventoryVersion uint64        `json:"inventory_version"`
	Matched          int           `json:"matched"`
	Sensors          []FoundSensor `json:"sensors"`
}

// FoundSensor is enough to tell a sensor from the others, and whether the caller may take it out of service or put it back.
type FoundSensor struct {
	ID           string `json:"id"`
	Station      string `json:"station"`
	Quantity     string `json:"quantity"`
	OutOfService string `json:"out_of_service,omitempty"`
	MayChange    bool   `json:"may_change"`
}

type sensorSearch struct {
	// text is in lower case.
	text         string
	outOfService bool
	limit        int
}

// searchSensors must be bulky.
func (h *Handler) searchSensors(w http.ResponseWriter, r *http.Request, who *registry.Token) error {
	search := sensorSearch{limit: api.MaxListed}
	if err := (rpc.Parameters{"find": &search.text, "out_of_service": &search.outOfService, "limit": &search.limit}).Read(r.URL.RawQuery); err != nil {
		return err
	}
	if search.limit < 1 || search.limit > api.MaxListed {
		return rpc.Mistake("bad_parameter", "limit must be from 1 to %d, not %d", api.MaxListed, search.limit)
	}
	if err := h.catchUp(r); err != nil {
		return err
	}
	search.text = strings.ToLower(search.text)
	state := h.Registry.State()
	list, mayChange := SensorList{InventoryVersion: state.InventoryVersion, Sensors: []FoundSensor{}}, changeableBy(who, state.Site)
	// Someone who types a whole id or station must get that, however many others contain it.
	exact := r.URL.Query().Get("find")
	var byID, byStation, others []FoundSensor
	for partition, v := range state.Site.Slices() {
		stations := v.Column(inventory.FieldStation)
		for i := range int32(v.Len()) {
			if i%pauseEvery == 0 && w.(*pacedWriter).pause() != nil {
				return r.Context().Err()
			}
			if !search.matches(v, i) {
				continue
			}
			into := &others
			if list.Matched++; v.ID(i) == exact {
				into = &byID
			} else if strings.EqualFold(stations.Of(i), exact) {
				into = &byStation
			}
			if len(*into) < search.limit {
				s := v.At(i)
				*into = append(*into, FoundSensor{s.ID, s.Station, s.Quantity, s.OutOfService, mayChange(uint64(partition), i)})
			}
		}
	}
	list.Sensors = append(list.Sensors, slices.Concat(byID, byStation, others)[:min(search.limit, list.Matched)]...)
	writeJSON(w, list)
	return nil
}

const pauseEvery = 1 << 14

func (s sensorSearch) matches(v *inventory.Inventory, i int32) bool {
	if s.outOfService && !v.IsOutOfService(i) {
		return false
	}
	has := func(text string) bool { return strings.Contains(strings.ToLower(text), s.text) }
	if s.text == "" || has(v.ID(i)) {
		return true
	}
	sensor := v.At(i)
	return slices.ContainsFunc([]string{sensor.Station, sensor.OutOfService}, has)
}

func changeableBy(who *registry.Token, site *inventory.Site) func(partition uint64, sensor int32) bool {
	if who.Scope == "" {
		return func(uint64, int32) bool { return who.Role.Covers(registry.Operator) }
	}
	var scopes []query.SiteScope
	for _, text := range who.Scopes() {
		scope, _ := query.ParseScope(text) // It was checked when the token was made.
		// One that no longer fits the inventory has no sensors.
		if bound, err := scope.In(site); err == nil {
			scopes = append(scopes, bound)
		}
	}
	return func(partition uint64, sensor int32) bool {
		return slices.ContainsFunc(scopes, func(scope query.SiteScope) bool {
			inside, _ := scope.Keep(partition, []int32{sensor})
			return len(inside) == 1
		})
	}
}
