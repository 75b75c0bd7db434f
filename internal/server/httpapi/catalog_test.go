package httpapi

import "testing"

func TestCatalogFollowsAnotherInventoryOfTheSameVersion(t *testing.T) {
	h, _ := newHandler(t, nil)
	other, _ := newHandlerOf(t, nil, "id,quantity,min,max\na,load,0,500\n")
	for _, widest := range []float64{20, 500} {
		var catalog Catalog
		if exchange(t, h, "GET /v1/catalog", "", &catalog); catalog.Quantities[0].Max != widest {
			t.Errorf("got %+v, and want a max of %v", catalog, widest)
		}
		h.Registry.Restore(other.Registry.Snapshot())
	}
}
