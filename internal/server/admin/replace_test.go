package admin

import (
	"io"
	"net/http"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/server/registry"
	"halden.example/bracket/internal/server/rpc"
)

func TestOneFileOfEachKindIsReadAtATime(t *testing.T) {
	a, _ := newAdmin(t)
	const first = 0
	// isRead sends a file, and runs meanwhile if the server goes on to read it.
	isRead := func(ifVersion int, meanwhile func()) (read bool) {
		r := replacement{ifVersion: ifVersion, csv: strings.NewReader(oneSensor), read: func(csv io.Reader) (*inventory.Inventory, error) {
			read = true
			meanwhile()
			return sheet.Read(csv)
		}}
		_, err := a.replaceInventory(t.Context(), &rpc.Call{}, &r, func(*registry.State, *inventory.Inventory) (*registry.Change, error) {
			return &registry.Change{}, nil
		})
		if status := rpc.OutcomeOf(nil, err).Status; !read && status != http.StatusConflict {
			t.Errorf("a file that was not read got status %d", status)
		}
		return read
	}
	for _, earlier := range []int{first, anyVersion} {
		for _, later := range []int{first, anyVersion} {
			var both bool
			if !isRead(earlier, func() { both = isRead(later, func() {}) }) || both == (earlier == later) {
				t.Errorf("with if_version %d and then %d, both read: %v", earlier, later, both)
			}
		}
	}
}
