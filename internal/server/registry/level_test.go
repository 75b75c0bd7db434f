package registry

import (
	"fmt"
	"strings"
	"testing"

	"halden.example/bracket/internal/base/gobs"
	"halden.example/bracket/internal/model/wire"
	"halden.example/bracket/internal/testkit/testtool"
)

func TestLevelIsEnforcedFromAnEntryOrASnapshot(t *testing.T) {
	level := wire.Supported().Highest
	var enforced []uint32
	testtool.MustGet(Read(func(r *Registry) error {
		r.OnLevel(func(level uint32) { enforced = append(enforced, level) })
		r.Apply(testtool.MustGet((&Change{Level: level}).Encode()))
		r.Apply(testtool.MustGet((&Change{Base: 1, RemoveQuestion: "any"}).Encode()))
		saved := r.Snapshot()
		r.Restore(nil)
		r.Restore(saved)
		return nil
	}))
	if want := []uint32{level, 0, level}; fmt.Sprint(enforced) != fmt.Sprint(want) {
		t.Errorf("got %v, want %v", enforced, want)
	}
}

func TestServerStopsAtALevelThatItLacks(t *testing.T) {
	later := wire.Supported().Highest + 1
	for name, meet := range map[string]func(*Registry){
		"an entry": func(r *Registry) { r.Apply(testtool.MustGet((&Change{Level: later}).Encode())) },
		"a snapshot": func(r *Registry) {
			saved := snapshot{Inventory: testtool.MustGet(r.State().Site.Slices()[0].MarshalBinary()), Level: later}
			r.Restore(testtool.MustGet(gobs.Encode(format, saved, 0)))
		},
	} {
		if _, err := Read(func(r *Registry) error { meet(r); return nil }); !strings.Contains(fmt.Sprint(err), fmt.Sprint("the site is at level ", later)) {
			t.Errorf("%s gave %v", name, err)
		}
	}
}
