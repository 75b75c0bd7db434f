package registry

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

func openThirdRelease(t *testing.T) *Registry {
	t.Helper()
	data, err := os.ReadFile("testdata/third-release.snapshot")
	testtool.Must(t, err)
	r := open(t, func(err error) { t.Fatal(err) })
	r.Restore(data)
	return r
}

func TestSnapshotWithoutHistoryOpensWhole(t *testing.T) {
	s := openThirdRelease(t).State()
	var csv strings.Builder
	testtool.Must(t, sheet.Export(&csv, s.Site, s.Point("c")))
	// This also pins the digest, which exports and logs keep.
	if want := ",feeder,exported_from_d54213dfbdde1f8b_v2\na,default,load,,0,10,1000,,1,50,,,flooded,17,end\n"; !strings.HasSuffix(csv.String(), want) {
		t.Errorf("got\n%s", &csv)
	}
	if token, ok := s.Authenticate("secret"); !ok || token.Priority != High || s.InventoryVersion != 2 || s.NoneRevoked {
		t.Errorf("got %+v", s)
	}
}

func TestChangeFromAnOlderLeaderLeavesNoGap(t *testing.T) {
	r := openThirdRelease(t)
	apply(t, r, &Change{Base: 3, Mark: &Mark{"a", ""}, Edit: r.State().NewEdit("bob", []inventory.Edit{inventory.MarkOf("a")})})
	if h := r.State().History; len(h) != 1 || h[0].Version != 3 {
		t.Fatalf("got %+v", h)
	}
	apply(t, r, &Change{Base: 4, Mark: &Mark{"a", "burnt"}})
	if h := r.State().History; len(h) != 0 {
		t.Errorf("got %+v", h)
	}
}

func TestForgottenEditsAreStillKept(t *testing.T) {
	s := openThirdRelease(t).State()
	many := make([]inventory.Edit, maxNamesInEdit+1)
	for i := range many {
		many[i].ID = fmt.Sprint(i)
	}
	first := []inventory.Edit{{ID: "first"}}
	if s.History.with(*s.NewEdit("bob", many)).CheckKeptBy(many[:1], s.Site) == nil {
		t.Error("an edit too large to list was not kept")
	}
	h := s.History.with(*s.NewEdit("bob", first))
	for range 20 {
		h = h.with(*s.NewEdit("bob", many[1:]))
	}
	if err := h.CheckKeptBy(first, s.Site); err == nil || len(h) != maxNames/maxNamesInEdit+1 {
		t.Errorf("%d edits gave %v", len(h), err)
	}
}

func TestEditsFromBeforeTheHistoryCountAsEverything(t *testing.T) {
	s := openThirdRelease(t).State()
	unmarked := testtool.MustGet(s.Site.WithOutOfService("a", ""))
	if err := s.CheckRestorable(s.Site.ChangesTo(unmarked)); err == nil || !strings.Contains(err.Error(), "may undo") || len(s.History) > 0 {
		t.Errorf("undoing the mark that made version 2 gave %v, with the history %+v", err, s.History)
	}
	remarked := testtool.MustGet(unmarked.WithOutOfService("a", "flooded"))
	if err := s.CheckRestorable(s.Site.ChangesTo(remarked)); err != nil {
		t.Errorf("a restore that keeps the mark gave %v", err)
	}
}
