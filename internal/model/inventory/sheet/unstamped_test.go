package sheet

import (
	"strings"
	"testing"

	"halden.example/bracket/internal/model/inventory"
)

// These show an open bug, and are expected to fail: each damaged file is read, with another meaning than its author's.
// Each also has the very bytes of a sound file, which must be read so. That is why no reader can mend them.
func TestKnownBugFileWithNoStampCanBeMisread(t *testing.T) {
	const head = "id,quantity,min,max\n"
	for name, c := range map[string]struct{ meant, arrived string }{
		"cut between rows":          {head + "a,load,0,500\nb,load,0,500\n", head + "a,load,0,500\n"},
		"cut inside a unique value": {head + "a,load,0,500\n", head + "a,load,0,50"},
	} {
		meant := mustRead(t, c.meant)
		if got, err := Read(strings.NewReader(c.arrived)); err != nil || got.Len() == meant.Len() && got.At(0).Limits == meant.At(0).Limits {
			t.Errorf("%s no longer shows the bug: %v", name, err)
		}
	}
}

func TestKnownBugPatchThatIsCutBetweenRowsApplies(t *testing.T) {
	site := inventory.SiteOf(mustRead(t, "id,quantity,min,max\na,load,0,500\nb,load,0,500\n"))
	const patch = "id,max\na,900\nb,900\n"
	if _, next, err := ReadPatch(site, strings.NewReader(strings.TrimSuffix(patch, "b,900\n"))); err != nil || next.Sensor("b").Limits.Hi == 900 {
		t.Errorf("it no longer shows the bug: %v", err)
	}
}
