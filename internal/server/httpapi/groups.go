package httpapi

import (
	"cmp"
	"net/http"
	"slices"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/server/admin"
	"halden.example/bracket/internal/server/registry"
)

// GroupList is the result of GET /v1/groups.
type GroupList struct {
	InventoryVersion uint64               `json:"inventory_version"`
	Groups           []admin.GroupNumbers `json:"groups"`
}

func (h *Handler) listGroups(w http.ResponseWriter, r *http.Request, _ *registry.Token) error {
	state, err := h.currentState(r)
	if err != nil {
		return err
	}
	list, numbersOf := GroupList{state.InventoryVersion, []admin.GroupNumbers{}}, map[inventory.Group]map[string]*float64{}
	for _, n := range state.Site.Groups() {
		if numbersOf[n.Group] == nil {
			numbersOf[n.Group] = map[string]*float64{}
			list.Groups = append(list.Groups, admin.GroupNumbers{Group: n.Group, Numbers: numbersOf[n.Group]})
		}
		numbersOf[n.Group][n.Name] = new(inventory.NumberIn(n.Cell))
	}
	slices.SortFunc(list.Groups, func(a, b admin.GroupNumbers) int {
		return cmp.Or(cmp.Compare(a.Label, b.Label), shorterFirst(a.Value, b.Value))
	})
	writeJSON(w, list)
	return nil
}
