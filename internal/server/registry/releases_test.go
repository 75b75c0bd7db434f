package registry

import (
	"bytes"
	"compress/gzip"
	"encoding/gob"
	"os"
	"reflect"
	"testing"

	"halden.example/bracket/internal/model/inventory"
	"halden.example/bracket/internal/testkit/testtool"
)

// The last release applied this log, and took a snapshot after each entry. Never record it again to make the test pass:
// servers of both releases share one log, and name its states by their revisions alone.
func TestLogAtLevel1GivesTheStatesOfTheLastRelease(t *testing.T) {
	var steps []struct{ Entry, Snapshot []byte }
	recorded := testtool.MustGet(gzip.NewReader(bytes.NewReader(testtool.MustGet(os.ReadFile("testdata/level1/log.gob.gz")))))
	testtool.Must(t, gob.NewDecoder(recorded).Decode(&steps))
	for _, restores := range []bool{false, true} {
		r := testtool.MustGet(New(func(*inventory.Site, uint64) {}, func(err error) { t.Fatal(err) }))
		for i, step := range steps {
			r.Apply(step.Entry)
			got, want := reflect.ValueOf(comparableSnapshot(t, r.Snapshot())), reflect.ValueOf(comparableSnapshot(t, step.Snapshot))
			for field, value := range got.Fields() {
				if was := want.FieldByIndex(field.Index); !reflect.DeepEqual(value.Interface(), was.Interface()) {
					t.Fatalf("after entry %d (from its snapshot: %v), %s is\n%+v, and not\n%+v", i, restores, field.Name, value, was)
				}
			}
			if restores {
				r.Restore(step.Snapshot)
			}
		}
	}
}

// comparableSnapshot encodes the sensors again, since gob numbers its types anew in each process.
func comparableSnapshot(t *testing.T, data []byte) (s snapshot) {
	testtool.Must(t, decode(data, &s))
	s.Stranded = nil // No entry's effect depends on it.
	var err error
	s.Inventory, s.Slices, err = marshalSite(testtool.MustGet(restore(data, inventory.SiteOf(testtool.MustGet(inventory.New(nil, nil))))).Site, nil)
	testtool.Must(t, err)
	return s
}
