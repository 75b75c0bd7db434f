package registry

import (
	"bytes"
	"strings"
	"testing"

	"halden.example/bracket/internal/cluster"
	"halden.example/bracket/internal/model/inventory/sheet"
	"halden.example/bracket/internal/testkit/testtool"
)

// A log is a snapshot and then entries.
func replayOf(log ...[]byte) func(cluster.LogReader) {
	return func(r cluster.LogReader) {
		r.Restore(bytes.Clone(log[0]))
		for _, entry := range log[1:] {
			r.Apply(bytes.Clone(entry))
		}
	}
}

func TestPreviewSparesTheWorkOnItsOwnLogAndChangesNoOther(t *testing.T) {
	fail := func(err error) { t.Fatal(err) }
	entry := func(c Change) []byte { return testtool.MustGet(c.Encode()) }
	sensors := func(csv string) []byte {
		return testtool.MustGet(testtool.MustGet(sheet.Read(strings.NewReader("id,quantity,min,max\n" + csv))).MarshalBinary())
	}
	first, other := entry(Change{Inventory: sensors("a,load,0,10\n")}), entry(Change{Inventory: sensors("a,load,0,20\n")})
	mark, token := entry(Change{Base: 1, Mark: &Mark{"a", "flooded"}}), entry(Change{Base: 2, SetTokens: true, Tokens: []Token{{Name: "scada"}}})
	snapshotOf := func(r *Registry, log ...[]byte) []byte {
		scratch := r.Scratch()
		replayOf(log...)(scratch)
		return scratch.Snapshot()
	}
	for name, c := range map[string]struct {
		log               [][]byte
		sameLog, sameSite bool
	}{
		"the same log":      {[][]byte{nil, first, mark}, true, true},
		"a longer log":      {[][]byte{nil, first, mark, token}, false, true},
		"a shorter log":     {[][]byte{nil, first}, false, false},
		"an empty log":      {[][]byte{nil}, false, false},
		"another inventory": {[][]byte{nil, other, mark}, false, false},
		"another snapshot":  {[][]byte{snapshotOf(open(t, fail), nil, other), mark}, false, false},
	} {
		r, plain := open(t, fail), open(t, fail)
		logged, _ := r.Preview(replayOf(nil, first, mark))
		if r.State().Revision != 0 {
			t.Fatal("readers were shown the preview")
		}
		snapshot := snapshotOf(r, c.log...)
		if spared := &snapshot[0] == &r.previewed.Load().snapshot()[0]; spared != c.sameLog {
			t.Errorf("with %s, the preview's snapshot was used: %v", name, spared)
		}
		r.Restore(snapshot)
		plain.Restore(snapshotOf(plain, c.log...))
		if got, want := r.State(), plain.State(); got.Revision != want.Revision || got.Site.Digest() != want.Site.Digest() || len(got.Tokens) != len(want.Tokens) {
			t.Errorf("%s gave %+v, and not %+v", name, got, want)
		}
		if spared := r.State().Site.Slices()[0] == logged.Site.Slices()[0]; spared != c.sameSite {
			t.Errorf("with %s, the preview's inventory was used: %v", name, spared)
		}
		if r.State().Site.Size() > 0 && r.previewed.Load() != nil {
			t.Errorf("with %s, the preview is kept", name)
		}
	}
}
