package registry

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func open(t *testing.T, fail func(error)) *Registry {
	t.Helper()
	r, err := New(func(*inventory.Site, uint64) {}, fail)
	testtool.Must(t, err)
	return r
}

func apply(t *testing.T, r *Registry, c *Change) {
	t.Helper()
	data, err := c.Encode()
	testtool.Must(t, err)
	r.Apply(data)
}

func TestSnapshotKeepsEverything(t *testing.T) {
	sensors, err := sheet.Read(strings.NewReader("id,quantity,min,max\na,load,0,10\n"))
	testtool.Must(t, err)
	binary, err := sensors.MarshalBinary()
	testtool.Must(t, err)
	secret, hash := NewSecret()
	fail := func(err error) { t.Fatal(err) }
	r := open(t, fail)
	apply(t, r, &Change{Inventory: binary})
	apply(t, r, &Change{Base: 1, Mark: &Mark{"a", "flooded"}})
	apply(t, r, &Change{Base: 2, SetTokens: true, Tokens: []Token{{Name: "scada", Hash: hash}}})

	copied := open(t, fail)
	copied.Restore(r.Snapshot())
	s := copied.State()
	if s.Revision != 3 || s.InventoryVersion != 2 || s.Site.Slices()[0].List()[0].OutOfService != "flooded" {
		t.Errorf("restored %+v", s)
	}
	if token, ok := s.Authenticate(secret); !ok || token.Name != "scada" {
		t.Errorf("the secret gave %v", token)
	}
	copied.Restore(nil)
	if _, ok := copied.State().Authenticate(secret); ok || copied.State().Site.Slices()[0].Len() > 0 {
		t.Error("an empty snapshot left something behind")
	}
}

func TestChangeFromAnOldRevisionIsIgnored(t *testing.T) {
	r := open(t, func(err error) { t.Fatal(err) })
	apply(t, r, &Change{ID: 1, SetTokens: true, Tokens: []Token{{Name: "first"}}})
	apply(t, r, &Change{ID: 2, SetTokens: true, Tokens: []Token{{Name: "second"}}})
	if s := r.State(); s.LastChange != 1 || s.Tokens[0].Name != "first" {
		t.Errorf("got %+v", s)
	}
}

func TestNewerFormatStopsTheServer(t *testing.T) {
	var failure error
	open(t, func(err error) { failure = err }).Apply([]byte{splitFormat + 1, 0})
	if failure == nil || !strings.Contains(failure.Error(), "upgrade") {
		t.Errorf("got %v", failure)
	}
}
