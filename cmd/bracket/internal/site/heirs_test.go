package site

import (
	"reflect"
	"testing"

	"halden.example/bracket/internal/model/custody"
)

func TestLatestHeirsOutlastTheirProcess(t *testing.T) {
	dir, heirs := t.TempDir(), []custody.Heir{{From: "a", Station: "b", Process: "q", Devices: []custody.Device{1 << 63}}}
	f := newHeirsFile(dir, "p")
	f.keep(nil)
	f.keep(heirs)
	f.saving.Wait()
	if own, others := newHeirsFile(dir, "p").load(), newHeirsFile(dir, "q").load(); !reflect.DeepEqual(own, heirs) || others != nil {
		t.Errorf("it has %v, and another process %v", own, others)
	}
}
