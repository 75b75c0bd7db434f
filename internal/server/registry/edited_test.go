package registry

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
)

func TestEditedSensorsAreKnownOnlyWhereTheHistoryListsThem(t *testing.T) {
	h := History{
		{Version: 3, Cells: []inventory.Edit{{ID: "a"}}},
		{Version: 4, Everything: true},
		{Version: 5, Cells: []inventory.Edit{inventory.MarkOf("b")}},
		{Version: 6, Cells: []inventory.Edit{{ID: "c", Columns: []string{"feeder"}}}},
	}
	for _, c := range []struct {
		after, upTo uint64
		marks       bool
		want        string
	}{{2, 3, false, "a"}, {1, 3, false, "?"}, {3, 5, false, "?"}, {4, 6, false, "c"}, {4, 6, true, "bc"}, {4, 7, true, "?"}} {
		got := "?"
		if ids, known := h.EditedBetween(c.after, c.upTo, c.marks); known {
			got = strings.Join(slices.Sorted(maps.Keys(ids)), "")
		}
		if got != c.want {
			t.Errorf("%+v: got %q", c, got)
		}
	}
}
